package policy

import (
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
)

// standing is all that a gate's policies say of a client and a group, whatever the request.
type standing struct {
	client ident.Client
	group  string

	listed     bool           // by the party's own policy
	against    ident.PartySet // the operators who do not let it use the group
	supervised bool           // some policy names an approver
	byKey      bool           // some policy disables keys

	againstReading ident.PartySet // those who do not even let it look
}

// standings is those that one gate has lately worked out. A new one displaces
// whichever has its slot, so no caller can make it grow (rule 33).
type standings [1024]atomic.Pointer[standing]

var unlisted = new(standing)

func (g *Gate) standing(client ident.Client, group string) *standing {
	if g.tagKeys[client] == nil {
		return unlisted
	}
	slot := g.recent.slot(client, group)
	if st := slot.Load(); st != nil && st.client == client && st.group == group {
		return st
	}
	supervised := g.some(func(s *Signed) bool {
		_, needed := s.clients[client].ApproverFor(group)
		return needed
	})
	st := &standing{
		client: client, group: group, listed: true,
		against:    g.whose(func(s *Signed) bool { return !s.clients[client].Uses(group) }),
		supervised: supervised,
		byKey:      g.DisablesAny(),

		againstReading: g.whose(func(s *Signed) bool { return !s.clients[client].reads(group) }),
	}
	slot.Store(st)
	return st
}

// slot needs no good hash: a client's ID is one already, and a clash costs only a search.
func (t *standings) slot(client ident.Client, group string) *atomic.Pointer[standing] {
	hash := uint(client[0])<<8 | uint(client[1])
	for i := range len(group) {
		hash = hash*31 + uint(group[i])
	}
	return &t[hash%uint(len(t))]
}

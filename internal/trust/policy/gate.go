package policy

import (
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Cause is why a request is refused, or [Allowed].
type Cause uint8

// The causes. The last two are told only to a client that may use the key's group.
const (
	Allowed Cause = iota
	Unlisted
	BadTag
	NoGroup
	Disabled
	Unapproved
)

func (c Cause) String() string {
	return [...]string{
		Allowed:    "allowed",
		Unlisted:   "this party's policy does not list the client",
		BadTag:     "the client's tag does not fit the request",
		NoGroup:    "the client may not use the key's group",
		Disabled:   "the key is disabled",
		Unapproved: "the approver's tag is missing or does not fit the request",
	}[c]
}

// Gate applies rules 16 and 28 for one party: it refuses what the party's own policy
// forbids, and what [Revokers] of the policies that the party holds forbid.
// It never changes, allocates nothing, and is safe for concurrent use.
type Gate struct {
	self *secret.Party
	own  *Signed
	// tagKeys, of the own policy's clients, outlast a change to another operator's.
	tagKeys map[ident.Client]tagKey

	revokers  int
	clients   map[ident.Client]*grant
	disabled  map[ident.Key]ident.PartySet // by whom
	observers map[ident.Client]tagKey
}

// tagKey is agreed on first use, so that a policy of thousands of clients is taken up without a pause.
type tagKey func() (*approval.Key, error)

func (k tagKey) verifies(d ident.Digest, tag ident.Tag) bool {
	key, err := k()
	return err == nil && key.Verify(d, tag)
}

// grant is what all the policies say of one client.
type grant struct {
	key         tagKey
	use, create groups // by the party's own policy
	named       map[string]*terms
	others      *terms
}

// terms is what all the policies say of one client and one group.
type terms struct {
	deniers   ident.PartySet
	approvers []demand
}

// demand is one approver, and the operators who name it.
type demand struct {
	public secret.ClientKey
	key    tagKey
	by     ident.PartySet
}

type groups struct {
	all    bool
	sorted []string
}

func newGroups(sorted []string) groups {
	_, all := slices.BinarySearch(sorted, AnyGroup)
	return groups{all, sorted}
}

func (g groups) has(group string) bool {
	if g.all {
		return true
	}
	_, found := slices.BinarySearch(g.sorted, group)
	return found
}

// Revokers is how many operators it takes to leave no lane that signs.
func Revokers(c ident.Cluster) int { return c.Parties - c.Threshold + 1 }

// NewGate applies one policy. If it is not of the party and cluster that self is
// pinned to, the gate denies everything.
func NewGate(s *Signed, self *secret.Party) *Gate {
	if s.party != self.Number || s.cluster != self.Cluster() {
		return &Gate{}
	}
	g := &Gate{self: self, own: s, tagKeys: make(map[ident.Client]tagKey, len(s.clients)), revokers: ident.MaxParties}
	for id, c := range s.clients {
		g.tagKeys[id] = g.agree(c.Key)
	}
	g.compile([]*Signed{s})
	return g
}

func (g *Gate) agree(client secret.ClientKey) tagKey {
	self := g.self
	return sync.OnceValues(func() (*approval.Key, error) { return approval.Accept(self.Cluster(), self.Approval(), client) })
}

// Among returns the gate with what its party knows of the others: their operators,
// who may look keys up, and the policies that it holds, its own included.
func (g Gate) Among(m *manifest.Manifest, held []*Signed) *Gate {
	if g.self == nil {
		return &g
	}
	g.observers, g.revokers = map[ident.Client]tagKey{}, Revokers(m.Cluster())
	for p := range m.Cluster().Everyone().All() {
		if key, err := secret.ObserverKey(m.Party(p).Admin); err == nil {
			g.observers[key.ID()] = g.agree(key)
		}
	}
	g.compile(held)
	return &g
}

func (g *Gate) compile(held []*Signed) {
	g.clients, g.disabled = make(map[ident.Client]*grant, len(g.own.clients)), make(map[ident.Key]ident.PartySet, len(g.own.rules.Disabled))
	var done ident.PartySet
	for _, s := range held {
		if done.Has(s.party) {
			continue
		}
		var alike ident.PartySet // operators mostly disable the same keys
		for _, other := range held {
			if slices.Equal(other.rules.Disabled, s.rules.Disabled) {
				alike = alike.With(other.party)
			}
		}
		for _, key := range s.rules.Disabled {
			g.disabled[key] |= alike
		}
		done |= alike
	}
	approvers := map[secret.ClientKey]tagKey{}
	for id, own := range g.own.clients {
		c := &grant{key: g.tagKeys[id], use: newGroups(own.Use), create: newGroups(own.Create), others: g.gather(held, id, AnyGroup, approvers)}
		for _, s := range held {
			for _, group := range s.clients[id].named() {
				if c.named[group] != nil || group == AnyGroup {
					continue
				}
				if c.named == nil {
					c.named = map[string]*terms{}
				}
				c.named[group] = g.gather(held, id, group, approvers)
			}
		}
		g.clients[id] = c
	}
}

// gather takes [AnyGroup] for the groups that no policy names.
func (g *Gate) gather(held []*Signed, client ident.Client, group string, approvers map[secret.ClientKey]tagKey) *terms {
	t := new(terms)
	for _, s := range held {
		entry := s.clients[client]
		if !entry.Uses(group) {
			t.deniers = t.deniers.With(s.party)
			continue
		}
		public, needed := entry.ApproverFor(group)
		if !needed {
			continue
		}
		if approvers[public] == nil {
			approvers[public] = g.agree(public)
		}
		i := slices.IndexFunc(t.approvers, func(d demand) bool { return d.public == public })
		if i < 0 {
			i, t.approvers = len(t.approvers), append(t.approvers, demand{public: public, key: approvers[public]})
		}
		t.approvers[i].by = t.approvers[i].by.With(s.party)
	}
	return t
}

// binds reports whether the party must refuse what these operators forbid.
func (g *Gate) binds(against ident.PartySet) bool {
	return against != 0 && (against.Has(g.self.Number) || against.Len() >= g.revokers)
}

// MayRead judges a client's request to see or cancel a signature. The child is
// the key that signs, which is key itself unless the request has a path.
func (g *Gate) MayRead(client ident.Client, key, child ident.Key, group string) Cause {
	_, _, cause := g.judge(client, &key, &child, group)
	return cause
}

// MaySign judges a spend or a takeover: as [Gate.MayRead], and by the approver's tag
// on the request's digest, which is nil if none came.
func (g *Gate) MaySign(client ident.Client, key, child ident.Key, group string, request ident.Digest, second *ident.Tag) Cause {
	t, against, cause := g.judge(client, &key, &child, group)
	if cause != Allowed || len(t.approvers) == 0 {
		return cause
	}
	digest := approval.Second(client, request)
	for _, approver := range t.approvers {
		if second == nil || !approver.key.verifies(digest, *second) {
			against |= approver.by
		}
	}
	if g.binds(against) {
		return Unapproved
	}
	return Allowed
}

// judge also returns the operators who are against a request that it allows.
func (g *Gate) judge(client ident.Client, key, child *ident.Key, group string) (t *terms, against ident.PartySet, _ Cause) {
	c := g.clients[client]
	if c == nil {
		return nil, 0, Unlisted
	}
	if t = c.named[group]; t == nil {
		t = c.others
	}
	if against = t.deniers; g.binds(against) {
		return nil, 0, NoGroup
	}
	if len(g.disabled) > 0 {
		if against |= g.disabled[*key] | g.disabled[*child]; g.binds(against) {
			return nil, 0, Disabled
		}
	}
	return t, against, Allowed
}

// Approved reports whether the policy lists the client and tag is its tag of d.
func (g *Gate) Approved(client ident.Client, d ident.Digest, tag ident.Tag) bool {
	if c := g.clients[client]; c != nil {
		return c.key.verifies(d, tag)
	}
	key := g.observers[client]
	return key != nil && key.verifies(d, tag)
}

// Untagged is the cause when [Gate.Approved] is false.
func (g *Gate) Untagged(client ident.Client) Cause {
	if g.clients[client] == nil {
		return Unlisted
	}
	return BadTag
}

// Stopped reports whether enough operators have disabled a key that nobody can sign with it.
func (g *Gate) Stopped(key ident.Key) bool {
	by := g.disabled[key]
	return by != 0 && by.Len() >= g.revokers
}

// DisablesAny reports whether any policy that the party holds disables a key.
// If none does, a request can be judged without deriving its child.
func (g *Gate) DisablesAny() bool { return len(g.disabled) > 0 }

// MayCreate reports whether the client may make keys in the group.
func (g *Gate) MayCreate(client ident.Client, group string) bool {
	c := g.clients[client]
	return c != nil && c.create.has(group)
}

// MaySee reports whether the client may list the group's keys, disabled or not.
func (g *Gate) MaySee(client ident.Client, group string) bool {
	c := g.clients[client]
	return c != nil && (c.use.has(group) || c.create.has(group)) || g.observers[client] != nil
}

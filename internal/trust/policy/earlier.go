package policy

import (
	"crypto/ed25519"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
)

// Earlier is what a successor's party knows of the epoch that it took its keys from, until that is retired.
// An epoch that has forgotten its successor can still confirm a revocation, which must hold here too (rule 41).
type Earlier struct {
	// Held is that epoch's latest policies, of which it takes Revokers to forbid something.
	Held     []*Signed
	Revokers int
	// Carried, unless nil, is what the party's own policy has allowed ever since the handover, or since a time when that
	// epoch allowed it too. What it forbids has not been revoked, so the new operators may grant that by themselves.
	Carried *Signed
}

func (e *Earlier) revokes(forbids func(*Signed) bool) bool {
	against := 0
	for _, s := range e.Held {
		if forbids(s) {
			against++
		}
	}
	return against > 0 && against >= e.Revokers && (e.Carried == nil || !forbids(e.Carried))
}

// Follow returns Carried after a change of any policy, right by right. It takes t of the earlier epoch's to allow
// something, or a twin that has carried it and is not behind, since that may have seen them do so. It is slow.
func (e Earlier) Follow(own *Signed, t int, twins ...*Signed) *Signed {
	carried := append(slices.DeleteFunc(twins, func(s *Signed) bool { return s.version < own.version }), e.Carried)
	next := own.within(slices.Concat(slices.Repeat(carried, t), e.Held), t)
	if next == nil {
		return e.Carried
	}
	return next
}

// Exceeds reports whether the policy allows something that another forbids. It is slow.
func (s *Signed) Exceeds(other *Signed) bool {
	return Earlier{Held: []*Signed{other}, Revokers: 1}.Upheld(s) != nil
}

// Narrow returns Carried less the rights that so many of some others' lack, or nil if there are none. It is slow.
func (e Earlier) Narrow(others []*Signed, lacking int) *Signed {
	if len(others) < lacking {
		return nil
	}
	next := e.Carried.within(slices.Clone(others), len(others)-lacking+1)
	if next == nil || !e.Carried.Exceeds(next) {
		return nil
	}
	return next
}

// within is the policy, less what fewer than t of some others allow, and with zeros for a signature. It is nil if there is no such thing.
func (s *Signed) within(others []*Signed, t int) *Signed {
	rules, err := carry(s.Rules(), others, t)
	if err != nil || s.unreadable != nil || len(rules.Disabled) > MaxBytes/len(ident.Key{}) {
		return nil
	}
	next := &Signed{cluster: s.cluster, party: s.party, version: s.version, rules: rules}
	next.encoded = append(next.encode(), make([]byte, ed25519.SignatureSize)...)
	return next.indexed()
}

// Upheld is an error if a policy of the successor allows something that the earlier epoch has revoked. It is slow.
func (e Earlier) Upheld(by *Signed) error { return (&Gate{earlier: e}).Upheld(by) }

// After returns a gate that also refuses what an earlier epoch has revoked.
func (g Gate) After(e Earlier) *Gate {
	g.earlier, g.recent, g.entries = e, new(standings), new(sync.Map)
	return &g
}

// Entry is a client's in the party's own policy, or nil, with any limit that the earlier epoch has lowered since. It is the same at each call.
func (g *Gate) Entry(client ident.Client) *Client {
	own, e := g.Own().Client(client), &g.earlier
	if own == nil || len(e.Held) == 0 {
		return own
	}
	entry := *own
	for _, l := range limits {
		if !e.revokes(func(s *Signed) bool { return l.allowed(s.clients[client]) < l.allowed(own) }) {
			continue
		}
		var allowed []int
		for _, s := range e.Held {
			allowed = append(allowed, l.allowed(s.clients[client]))
		}
		if slices.Sort(allowed); allowed[e.Revokers-1] > 0 { // or else the right itself is revoked
			l.lower(&entry, allowed[e.Revokers-1])
		}
	}
	first, _ := g.entries.LoadOrStore(client, &entry)
	return first.(*Client)
}

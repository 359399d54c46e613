package policy

import (
	"crypto/subtle"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Cause is why a request is refused, or [Allowed].
type Cause uint8

// The causes. The last three are told only to a client that may use the key's group.
const (
	Allowed Cause = iota
	Unlisted
	BadTag
	NoGroup
	Disabled
	Unapproved
	Withdrawn
	Frozen
)

func (c Cause) String() string {
	return [...]string{
		Allowed:    "allowed",
		Unlisted:   "this party's policy does not list the client",
		BadTag:     "the client's tag does not fit the request",
		NoGroup:    "the client may not use the key's group",
		Disabled:   "the key is disabled",
		Unapproved: "the approver's tag is missing or does not fit the request",
		Withdrawn:  "the key's import was withdrawn before it was confirmed; to use it, allow the import again",
		Frozen:     "the group's owner has frozen the key",
	}[c]
}

// Gate applies rules 16 and 28 for one party: it refuses what the party's own policy
// forbids, and what [Revokers] of the policies that the party holds forbid.
// Its answers never change, and it is safe for concurrent use.
//
// It searches the policies' sorted lists as requests come, and builds no table from them.
// So taking up a peer's policy costs the same whatever that operator has put in it (rule 33).
type Gate struct {
	self *secret.Party
	// tagKeys, of the own policy's clients, outlast a change to another operator's.
	tagKeys map[ident.Client]tagKey

	revokers  int
	held      []*Signed
	earlier   Earlier
	entries   *sync.Map // of *Client, by ident.Client, while there is an earlier epoch
	recent    *standings
	approvers *sync.Map // of tagKey, by secret.ClientKey
	observers map[ident.Client]tagKey
}

// tagKey is agreed on first use, so that a policy of thousands of clients is taken up without a pause.
type tagKey func() (*approval.Key, error)

func (k tagKey) verifies(d ident.Digest, tag ident.Tag) bool {
	key, err := k()
	return err == nil && key.Verify(d, tag)
}

// Revokers is how many operators it takes to leave no lane that signs.
func Revokers(c ident.Cluster) int { return c.Parties - c.Threshold + 1 }

// NewGate applies one policy. If it is not of the party and cluster that self is
// pinned to, the gate denies everything.
func NewGate(s *Signed, self *secret.Party) *Gate {
	if s.party != self.Number || s.cluster != self.Cluster() {
		return &Gate{}
	}
	g := &Gate{
		self: self, tagKeys: make(map[ident.Client]tagKey, len(s.clients)),
		revokers: ident.MaxParties, held: []*Signed{s}, recent: new(standings), approvers: new(sync.Map),
	}
	for id, c := range s.clients {
		if !c.Revoked() {
			g.tagKeys[id] = g.agree(c.Key)
		}
	}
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
	g.held, g.approvers = slices.Clone(held), new(sync.Map)
	g.recent = new(standings)
	return &g
}

func (g *Gate) approver(public secret.ClientKey) tagKey {
	key, known := g.approvers.Load(public)
	if !known {
		key, _ = g.approvers.LoadOrStore(public, g.agree(public))
	}
	return key.(tagKey)
}

// whose returns the operators whose policies forbid something. What the last epoch has revoked, they all do.
func (g *Gate) whose(forbids func(*Signed) bool) (operators ident.PartySet) {
	if g.earlier.revokes(forbids) {
		return ^operators
	}
	for _, s := range g.held {
		if forbids(s) {
			operators = operators.With(s.party)
		}
	}
	return operators
}

// some reports whether any policy that the party holds, of either epoch, passes a test.
func (g *Gate) some(test func(*Signed) bool) bool {
	return slices.ContainsFunc(g.held, test) || slices.ContainsFunc(g.earlier.Held, test)
}

func (g *Gate) disablers(key ident.Key) ident.PartySet {
	return g.whose(func(s *Signed) bool { return s.Disables(key) })
}

// binds reports whether the party must refuse what these operators forbid.
func (g *Gate) binds(against ident.PartySet) bool {
	return against != 0 && (against.Has(g.self.Number) || against.Len() >= g.revokers)
}

// MayRead judges a client's request to see, store or cancel a signature. The child is
// the key that signs, which is key itself unless the request has a path. That may lead by way of other keys.
func (g *Gate) MayRead(client ident.Client, key, child ident.Key, group string, via ...curve.Encoded) Cause {
	_, cause := g.judge(g.standing(client, group), key, child, via)
	return cause
}

// MaySign judges a spend or a takeover: as [Gate.MayRead], and by the approver's tag
// on the request's digest, which is nil if none came.
func (g *Gate) MaySign(client ident.Client, key, child ident.Key, group string, request ident.Digest, second *ident.Tag, via ...curve.Encoded) Cause {
	st := g.standing(client, group)
	against, cause := g.judge(st, key, child, via)
	if cause != Allowed || !st.supervised {
		return cause
	}
	var last secret.ClientKey // operators mostly name the same one
	var checked, approved bool
	against |= g.whose(func(s *Signed) bool {
		approver, needed := s.clients[client].ApproverFor(group)
		if needed && (!checked || approver != last) {
			last, checked = approver, true
			approved = second != nil && g.approver(approver).verifies(approval.Second(client, request), *second)
		}
		return needed && !approved
	})
	if g.binds(against) {
		return Unapproved
	}
	return Allowed
}

// Supervised reports whether any policy that the party holds names an approver for the client and group.
func (g *Gate) Supervised(client ident.Client, group string) bool {
	return g.standing(client, group).supervised
}

// judge also returns the operators who are against a request that it allows.
func (g *Gate) judge(st *standing, key, child ident.Key, via []curve.Encoded) (against ident.PartySet, _ Cause) {
	if !st.listed {
		return 0, Unlisted
	}
	against = st.against
	if g.binds(against) {
		return 0, NoGroup
	}
	if st.byKey {
		against |= g.disablers(key) | g.disablers(child)
		for _, between := range via {
			against |= g.disablers(ident.Key(between))
		}
	}
	if g.binds(against) {
		return 0, Disabled
	}
	return against, Allowed
}

// Approved reports whether the policy lists the client and tag is its tag of d.
func (g *Gate) Approved(client ident.Client, d ident.Digest, tag ident.Tag) bool {
	if key := g.tagKeys[client]; key != nil {
		return key.verifies(d, tag)
	}
	key := g.observers[client]
	return key != nil && key.verifies(d, tag)
}

// Ordered reports whether a stub, which must not be empty, is the start of a listed client's tag on a digest.
func (g *Gate) Ordered(client ident.Client, d ident.Digest, stub []byte) bool {
	if g.tagKeys[client] == nil {
		return false
	}
	key, err := g.tagKeys[client]()
	if err != nil {
		return false
	}
	tag := key.Tag(d)
	return subtle.ConstantTimeCompare(tag[:len(stub)], stub) == 1
}

// Untagged is the cause when [Gate.Approved] is false.
func (g *Gate) Untagged(client ident.Client) Cause {
	if g.tagKeys[client] == nil {
		return Unlisted
	}
	return BadTag
}

// Stopped reports whether enough operators have disabled a key that nobody can sign with it.
func (g *Gate) Stopped(key ident.Key) bool {
	by := g.disablers(key)
	return by != 0 && by.Len() >= g.revokers
}

// DisablesAny reports whether any policy that the party holds disables a key.
// If none does, a request can be judged without deriving its child.
func (g *Gate) DisablesAny() bool {
	return g.some(func(s *Signed) bool { return len(s.rules.Disabled) > 0 })
}

// MayCreate reports whether the client may make keys in the group.
func (g *Gate) MayCreate(client ident.Client, group string) bool {
	return g.grants(client, func(c *Client) bool { return c.Creates(group) })
}

// UsesAny reports whether the client may use the keys of some group.
func (g *Gate) UsesAny(client ident.Client) bool {
	return g.grants(client, func(c *Client) bool { return c != nil && len(c.Use) > 0 })
}

// HasAny reports whether the client has any right in any group.
func (g *Gate) HasAny(client ident.Client) bool {
	return g.grants(client, func(c *Client) bool { return c != nil && c.HasAny() })
}

// MaySee reports whether the client may list the group's keys, disabled or not.
func (g *Gate) MaySee(client ident.Client, group string) bool {
	return g.grants(client, func(c *Client) bool { return c.Has(group) }) || g.observers[client] != nil
}

// grants reports whether the party gives the client a right, which has finds in a policy's entry.
func (g *Gate) grants(client ident.Client, has func(*Client) bool) bool {
	return g.tagKeys[client] != nil && !g.binds(g.whose(func(s *Signed) bool { return !has(s.clients[client]) }))
}

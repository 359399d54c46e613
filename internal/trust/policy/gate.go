package policy

import (
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Gate answers for one version of a party's policy. It never changes, and is
// safe for concurrent use.
type Gate struct {
	clients  map[ident.Client]*grant
	disabled map[ident.Key]bool

	self      *secret.Party
	observers map[ident.Client]*grant
	held      []*Signed
	revokers  int
}

type grant struct {
	// key is agreed on first use, so that a policy of thousands of clients is
	// taken up without a pause.
	key         func() (*approval.Key, error)
	use, create groups
}

type groups struct {
	all    bool
	sorted []string
}

func newGroups(sorted []string) groups { return groups{slices.Contains(sorted, AnyGroup), sorted} }

func (g groups) has(group string) bool {
	if g.all {
		return true
	}
	_, found := slices.BinarySearch(g.sorted, group)
	return found
}

// NewGate applies a policy. If it is not of the party and cluster that self is
// pinned to, the gate denies everything.
func NewGate(s *Signed, self *secret.Party) *Gate {
	if s.party != self.Number || s.cluster != self.Cluster() {
		return &Gate{}
	}
	g := &Gate{clients: map[ident.Client]*grant{}, disabled: map[ident.Key]bool{}, self: self}
	for _, c := range s.rules.Clients {
		g.clients[c.Key.ID()] = g.newGrant(c)
	}
	for _, key := range s.rules.Disabled {
		g.disabled[key] = true
	}
	return g
}

func (g *Gate) newGrant(c Client) *grant {
	cluster, own := g.self.Cluster(), g.self.Approval
	return &grant{
		key: sync.OnceValues(func() (*approval.Key, error) { return approval.Accept(cluster, own(), c.Key) }),
		use: newGroups(c.Use), create: newGroups(c.Create),
	}
}

// Among returns the gate with what its party knows of the others: their operators,
// who may look keys up, and the policies that it holds, its own included.
func (g Gate) Among(m *manifest.Manifest, held []*Signed) *Gate {
	g.observers, g.held, g.revokers = map[ident.Client]*grant{}, held, Revokers(m.Cluster())
	for p := range m.Cluster().Everyone().All() {
		if key, err := secret.ObserverKey(m.Party(p).Admin); err == nil && g.self != nil {
			g.observers[key.ID()] = g.newGrant(Client{Key: key})
		}
	}
	return &g
}

// Revokers is how many operators it takes to leave no lane that signs.
func Revokers(c ident.Cluster) int { return c.Parties - c.Threshold + 1 }

// Stopped reports whether enough operators have disabled a key that nobody can sign with it.
func (g *Gate) Stopped(key ident.Key) bool {
	return g.outvoted(func(s *Signed) bool { return s.Disables(key) })
}

// Revoked reports whether enough operators' policies deny a client a key, or its
// child, that no lane signs for it. One party can serve a stored result, so it must ask this too.
func (g *Gate) Revoked(client ident.Client, key, child ident.Key, group string) bool {
	return g.outvoted(func(s *Signed) bool { return !s.uses[client].has(group) || s.Disables(key) || s.Disables(child) })
}

func (g *Gate) outvoted(denies func(*Signed) bool) bool {
	against := 0
	for _, s := range g.held {
		if denies(s) {
			against++
		}
	}
	return against > 0 && against >= g.revokers
}

// Approved reports whether the policy lists the client and tag is its tag of d.
func (g *Gate) Approved(client ident.Client, d ident.Digest, tag ident.Tag) bool {
	c := g.clients[client]
	if c == nil {
		if c = g.observers[client]; c == nil {
			return false
		}
	}
	key, err := c.key()
	return err == nil && key.Verify(d, tag)
}

// MayUse reports whether the client may sign with a key of that group, or see
// its results. Nobody may use a disabled key.
func (g *Gate) MayUse(client ident.Client, key ident.Key, group string) bool {
	c := g.clients[client]
	return c != nil && c.use.has(group) && !g.disabled[key]
}

// Disables reports whether the policy disables a key, which may be a derived one.
func (g *Gate) Disables(key ident.Key) bool { return g.disabled[key] }

// DisablesAny reports whether any policy that the party holds disables a key.
func (g *Gate) DisablesAny() bool {
	return len(g.disabled) > 0 || slices.ContainsFunc(g.held, func(s *Signed) bool { return len(s.rules.Disabled) > 0 })
}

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

package policy

import (
	"slices"
	"sync"

	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/secret"
)

// Gate answers for one version of a party's policy. It never changes, and is
// safe for concurrent use.
type Gate struct {
	clients  map[ident.Client]*grant
	disabled map[ident.Key]bool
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
	g := &Gate{clients: map[ident.Client]*grant{}, disabled: map[ident.Key]bool{}}
	for _, c := range s.rules.Clients {
		g.clients[c.Key.ID()] = &grant{
			key: sync.OnceValues(func() (*approval.Key, error) { return approval.Accept(s.cluster, self.Approval(), c.Key) }),
			use: newGroups(c.Use), create: newGroups(c.Create),
		}
	}
	for _, key := range s.rules.Disabled {
		g.disabled[key] = true
	}
	return g
}

// Approved reports whether the policy lists the client and tag is its tag of d.
func (g *Gate) Approved(client ident.Client, d ident.Digest, tag ident.Tag) bool {
	c := g.clients[client]
	if c == nil {
		return false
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

// DisablesAny reports whether the policy disables any key.
func (g *Gate) DisablesAny() bool { return len(g.disabled) > 0 }

// MayCreate reports whether the client may make keys in the group.
func (g *Gate) MayCreate(client ident.Client, group string) bool {
	c := g.clients[client]
	return c != nil && c.create.has(group)
}

// MaySee reports whether the client may list the group's keys, disabled or not.
func (g *Gate) MaySee(client ident.Client, group string) bool {
	c := g.clients[client]
	return c != nil && (c.use.has(group) || c.create.has(group))
}

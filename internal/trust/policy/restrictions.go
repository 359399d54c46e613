package policy

import (
	"cmp"
	"math"
	"slices"
)

// A client's entry has rights, which are its groups, and restrictions on them, which are its
// approvers and limits. Restrictions outlast a revocation, a lost working copy and a succession.

// limit bounds how much a client may do with one of its rights.
type limit struct {
	counts string
	field  func(*Client) *int
	unset  int // what zero stands for
	groups func(*Client) []string
}

var limits = []limit{
	{"keys", func(c *Client) *int { return &c.MaxKeys }, math.MaxInt, func(c *Client) []string { return c.Create }},
	{"freezes", func(c *Client) *int { return &c.MaxFreezes }, DefaultMaxFreezes, func(c *Client) []string { return c.Own }},
}

// allowed is zero for a client that is not listed, or lacks the right.
func (l limit) allowed(c *Client) int {
	if c == nil || len(l.groups(c)) == 0 {
		return 0
	}
	return l.value(c)
}

func (l limit) value(c *Client) int { return cmp.Or(*l.field(c), l.unset) }

func (l limit) lower(c *Client, to int) {
	if to < l.value(c) {
		*l.field(c) = to
	}
}

// restrictions returns the entry without its rights. A limit that was raised is a right.
func (c *Client) restrictions() Client {
	kept := Client{Name: c.Name, Key: c.Key, Approvers: slices.Clone(c.Approvers)}
	for _, l := range limits {
		l.lower(&kept, l.value(c))
	}
	return kept
}

func (c *Client) restricted() bool {
	return len(c.Approvers) > 0 || slices.ContainsFunc(limits, func(l limit) bool { return l.value(c) < l.unset })
}

// Guards returns all that the rules forbid, and nothing that they allow.
// That much is safe to take from a copy that may be an old one.
func (r Rules) Guards() Rules {
	guards := Rules{Disabled: r.Disabled, Quarantined: r.Quarantined}
	for _, c := range r.Clients {
		if c.restricted() {
			guards.Clients = append(guards.Clients, c.restrictions())
		}
	}
	return guards
}

// Restrict changes the restrictions of one of the rules' clients. A revoked client goes with its last one.
func (r *Rules) Restrict(c *Client, change func() error) error {
	revoked := c.Revoked()
	if err := change(); err != nil {
		return err
	}
	if revoked && !c.restricted() {
		r.remove(c.Key)
	}
	return nil
}

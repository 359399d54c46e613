package policy

import (
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/secret"
)

// Carry returns the rules that an operator of a successor starts with: what the latest
// policy of like allows, if t of the old operators do. An operator whose policy is not
// given counts as denying, since a revocation may have rested on it (rule 16).
func Carry(old ident.Cluster, like ident.Party, policies ...*Signed) (Rules, error) {
	latest := Latest(policies)
	own := slices.IndexFunc(latest, func(s *Signed) bool { return s.party == like })
	switch {
	case len(latest) < old.Threshold:
		return Rules{}, fmt.Errorf("it takes the policies of at least %d old operators, not %d, so that no revocation is undone", old.Threshold, len(latest))
	case own < 0:
		return Rules{}, fmt.Errorf("no policy of old party %d is known; start from another's", like)
	case latest[own].unreadable != nil:
		return Rules{}, fmt.Errorf("old party %d's: %w", like, latest[own].unreadable)
	}
	return carry(latest[own].Rules(), slices.Concat(latest[own:own+1], latest[:own], latest[own+1:]), old.Threshold)
}

// carry returns what a model allows, if t of some policies do. It changes both arguments.
func carry(model Rules, latest []*Signed, t int) (Rules, error) {
	latest = slices.DeleteFunc(latest, func(s *Signed) bool { return s.unreadable != nil })
	rules := Rules{Disabled: model.Disabled}
	entries, disablers := map[secret.ClientKey][]Client{}, map[ident.Key]int{}
	for _, s := range latest {
		for _, c := range s.rules.Clients {
			if !c.Revoked() {
				entries[c.Key] = append(entries[c.Key], c)
			}
		}
		for _, key := range s.rules.Disabled {
			if disablers[key]++; len(latest)-disablers[key] < t {
				rules.Disabled = append(rules.Disabled, key)
			}
		}
	}
	for _, c := range model.Clients {
		if all := entries[c.Key]; len(all) >= t {
			c.Read = agreed(c, all, t, func(c Client) []string { return sortedSet(slices.Concat(c.Read, c.Use), strings.Compare) })
			c.Own = agreed(c, all, t, func(c Client) []string { return c.Own })
			c.Use = agreed(c, all, t, func(c Client) []string { return c.Use })
			c.Create = agreed(c, all, t, func(c Client) []string { return c.Create })
			c.Read = slices.DeleteFunc(c.Read, c.Uses)
			c.carryLimits(all, t)
			if err := c.carryApprovers(all, t); err != nil {
				return Rules{}, err
			}
			rules.Clients = append(rules.Clients, c)
		} else if c.restricted() {
			model.ban(&c)
			rules.Clients = append(rules.Clients, c)
		}
	}
	return rules.canonical(), nil
}

// agreed lists the groups that own has, and at least t of all.
func agreed(own Client, all []Client, t int, list func(Client) []string) (kept []string) {
	stands := func(group string) bool {
		holders := 0
		for _, c := range all {
			if covers(list(c), group) {
				holders++
			}
		}
		return holders >= t
	}
	named := slices.Clone(list(own))
	if slices.Contains(named, AnyGroup) && !stands(AnyGroup) {
		for _, c := range all {
			named = append(named, list(c)...)
		}
	}
	return sortedSet(slices.DeleteFunc(named, func(group string) bool { return !stands(group) }), strings.Compare)
}

// carryLimits lowers each of the client's limits to what t of all allow.
func (c *Client) carryLimits(all []Client, t int) {
	for _, l := range limits {
		if l.allowed(c) == 0 {
			continue
		}
		var allowed []int
		for i := range all {
			allowed = append(allowed, l.allowed(&all[i]))
		}
		slices.Sort(allowed)
		l.lower(c, allowed[len(allowed)-t])
	}
}

// carryApprovers leaves each of the client's groups with an approver, or with none,
// only if t of all would sign with just that one's approval (rule 28).
func (c *Client) carryApprovers(all []Client, t int) error {
	groups := []string{AnyGroup} // first, since it is the others' default
	for i := range all {
		groups = append(groups, all[i].named()...)
	}
	slices.Sort(groups[1:])
	for _, group := range slices.Compact(groups) {
		if !c.Uses(group) || c.suffices(group, all, t) {
			continue
		}
		i := slices.IndexFunc(all, func(other Client) bool { return other.suffices(group, all, t) && other.needsApprover(group) })
		if i < 0 {
			return fmt.Errorf("the old operators name different approvers for client %q and group %q, so that it can sign with none; they must first agree", c.Name, group)
		}
		approver, _ := all[i].ApproverFor(group)
		c.Guard([]string{group}, approver)
	}
	return nil
}

func (c *Client) needsApprover(group string) bool {
	_, needed := c.ApproverFor(group)
	return needed
}

// suffices reports whether t of all would sign with no more approval than c asks for.
func (c *Client) suffices(group string, all []Client, t int) bool {
	content := 0
	for i := range all {
		if c.contents(&all[i], group) {
			content++
		}
	}
	return content >= t
}

// contents reports whether another policy's entry would sign with no more approval than c asks for.
func (c *Client) contents(other *Client, group string) bool {
	given, approved := c.ApproverFor(group)
	wanted, needed := other.ApproverFor(group)
	return other.Uses(group) && (!needed || approved && wanted == given)
}

// Own is the policy of the gate's party, or nil.
func (g *Gate) Own() *Signed {
	if g.self == nil {
		return nil
	}
	for _, s := range g.held {
		if s.party == g.self.Number {
			return s
		}
	}
	return nil
}

// Upheld is an error if a successor's policy allows something that [Revokers] of the gate's
// policies forbid. What [Carry] makes of those policies passes. Its cost grows with their size.
func (g *Gate) Upheld(by *Signed) error {
	if by.unreadable != nil {
		return by.unreadable
	}
	for _, c := range by.rules.Clients {
		if err := g.upheldFor(&c); err != nil {
			return fmt.Errorf("it lets client %q %w", c.Name, err)
		}
	}
	for _, s := range slices.Concat(g.held, g.earlier.Held) {
		for _, key := range s.rules.Disabled {
			if len(by.rules.Clients) > 0 && !by.Disables(key) && g.Stopped(key) {
				return fmt.Errorf("it does not disable key %v", key)
			}
		}
	}
	return nil
}

func (g *Gate) upheldFor(c *Client) error {
	id, groups := c.Key.ID(), c.named()
	revoked := func(forbids func(old *Client) bool) bool {
		against := g.whose(func(s *Signed) bool { return forbids(s.clients[id]) })
		return against != 0 && against.Len() >= g.revokers
	}
	for _, s := range slices.Concat(g.held, g.earlier.Held) {
		groups = append(groups, s.clients[id].named()...)
	}
	for _, group := range sortedSet(groups, strings.Compare) {
		switch {
		case !c.Uses(group):
		case revoked(func(old *Client) bool { return !old.Uses(group) }):
			return fmt.Errorf("use group %q", group)
		case revoked(func(old *Client) bool { return !c.contents(old, group) }):
			return fmt.Errorf("sign in group %q without its approver", group)
		}
	}
	for _, group := range c.Create {
		if revoked(func(old *Client) bool { return !old.Creates(group) }) {
			return fmt.Errorf("make keys in group %q", group)
		}
	}
	for _, group := range c.Read {
		if revoked(func(old *Client) bool { return !old.reads(group) }) {
			return fmt.Errorf("read group %q", group)
		}
	}
	for _, group := range c.Own {
		if revoked(func(old *Client) bool { return !old.owns(group) }) {
			return fmt.Errorf("own group %q", group)
		}
	}
	for _, l := range limits {
		if revoked(func(old *Client) bool { return l.allowed(old) < l.allowed(c) }) {
			return fmt.Errorf("have more %s than the old policies' limit (see `oncesig policy limit`)", l.counts)
		}
	}
	return nil
}

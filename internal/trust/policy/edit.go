package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/trust/secret"
)

// Reasons why a change is refused. Taking away what was never given is an
// error, since a misspelt name would otherwise look like a revocation.
var (
	ErrNoClient = errors.New("the policy has no such client")
	ErrNoGroup  = errors.New("the group cannot be denied")
)

// Find returns the client with that name or ID.
func (r *Rules) Find(nameOrID string) (*Client, error) {
	nameOrID = strings.TrimSpace(nameOrID)
	i := slices.IndexFunc(r.Clients, func(c Client) bool { return strings.EqualFold(c.Key.ID().String(), nameOrID) })
	if i < 0 {
		i = slices.IndexFunc(r.Clients, func(c Client) bool { return c.Name == nameOrID })
	}
	if i < 0 {
		i = slices.IndexFunc(r.Clients, func(c Client) bool { return c.ListedAs() == nameOrID })
	}
	if i < 0 {
		return nil, fmt.Errorf("%w as %.140q; `oncesig policy show` lists names and IDs", ErrNoClient, nameOrID)
	}
	return &r.Clients[i], nil
}

// Revoke removes the client with that name or ID. Its restrictions stay, so that [Rules.Add] finds them.
func (r *Rules) Revoke(nameOrID string) error {
	found, err := r.Find(nameOrID)
	if err != nil {
		return err
	}
	r.ban(found)
	if !found.restricted() {
		r.remove(found.Key)
	}
	return nil
}

func (r *Rules) remove(key secret.ClientKey) {
	r.Clients = slices.DeleteFunc(r.Clients, func(c Client) bool { return c.Key == key })
}

// Add lists a client that has no groups yet, and returns its entry. It takes over the restrictions of a revoked client with its key,
// or else of one with its name. That one then stays under its ID, since its own key may come back too.
func (r *Rules) Add(name string, key secret.ClientKey) *Client {
	var added Client
	for i := range r.Clients {
		c := &r.Clients[i]
		if c.Revoked() && c.ListedAs() == name {
			added = c.restrictions()
			c.Name = c.Key.ID().String() + bannedSuffix
		}
	}
	own := slices.IndexFunc(r.Clients, func(c Client) bool { return c.Revoked() && c.Key == key })
	if own >= 0 {
		added = r.Clients[own].restrictions()
		r.Clients = slices.Delete(r.Clients, own, own+1)
	}
	added.Name, added.Key = name, key
	r.Clients = append(r.Clients, added)
	return &r.Clients[len(r.Clients)-1]
}

// Twins names the pairs of clients whose stored signatures a party cannot tell apart (rule 42).
func (r *Rules) Twins() (pairs [][2]string) {
	first := map[[3]byte]*Client{}
	for i := range r.Clients {
		c := &r.Clients[i]
		switch start := c.Key.ID().Start(); {
		case c.Revoked():
		case first[start] == nil:
			first[start] = c
		case first[start].Key != c.Key:
			pairs = append(pairs, [2]string{first[start].Name, c.Name})
		}
	}
	return pairs
}

// Allow lets the client use the groups' keys and, with create, make keys there.
func (c *Client) Allow(groups []string, create bool) {
	for _, group := range groups {
		c.Use = append(c.Use, strings.TrimSpace(group))
		if create {
			c.Create = append(c.Create, strings.TrimSpace(group))
		}
	}
}

// AllowOwning lets the client freeze and thaw the groups' keys.
func (c *Client) AllowOwning(groups []string) {
	for _, group := range groups {
		c.Own = append(c.Own, strings.TrimSpace(group))
	}
}

// AllowReading lets the client look up the groups' keys and signatures. It is
// an error if the client can do more there, since that would go on.
func (c *Client) AllowReading(groups []string) error {
	for _, group := range groups {
		group = strings.TrimSpace(group)
		overlaps := func(used string) bool { return used == group || used == AnyGroup || group == AnyGroup }
		if slices.ContainsFunc(slices.Concat(c.Use, c.Create), overlaps) {
			return fmt.Errorf("client %q may already do more than read in group %.140q; deny it that group first", c.Name, group)
		}
		c.Read = append(c.Read, group)
	}
	return nil
}

// Disown undoes [Client.AllowOwning].
func (c *Client) Disown(groups []string) error { return c.withdraw(groups, &c.Own) }

// Deny stops the client making keys in the groups and, unless createOnly,
// all else there. Denying [AnyGroup] takes every group away.
func (c *Client) Deny(groups []string, createOnly bool) error {
	if createOnly {
		return c.withdraw(groups, &c.Create)
	}
	return c.withdraw(groups, &c.Create, &c.Use, &c.Read, &c.Own)
}

func (c *Client) withdraw(groups []string, lists ...*[]string) error {
	for _, group := range groups {
		group, held := strings.TrimSpace(group), false
		for _, list := range lists {
			if group != AnyGroup && slices.Contains(*list, AnyGroup) {
				return fmt.Errorf("%w: client %q has every group; deny '*', then allow the groups that it should keep", ErrNoGroup, c.Name)
			}
			before := len(*list)
			*list = slices.DeleteFunc(*list, func(g string) bool { return g == group || group == AnyGroup })
			held = held || len(*list) < before
		}
		if !held && group != AnyGroup {
			return fmt.Errorf("%w: client %q does not have %.140q; `oncesig policy show` lists its groups", ErrNoGroup, c.Name, group)
		}
	}
	return nil
}

// Guard makes the client need an approver for the groups' keys, in place of any that it needed.
func (c *Client) Guard(groups []string, approver secret.ClientKey) {
	for _, group := range groups {
		entry := Approver{strings.TrimSpace(group), approver}
		if i, found := slices.BinarySearchFunc(c.Approvers, entry, byGroup); found {
			c.Approvers[i] = entry
		} else {
			c.Approvers = slices.Insert(c.Approvers, i, entry)
		}
	}
}

func (c *Client) unguard(groups []string) error {
	for _, group := range groups {
		i := slices.IndexFunc(c.Approvers, func(a Approver) bool { return a.Group == strings.TrimSpace(group) })
		if i < 0 {
			return fmt.Errorf("client %q has no approver of its own for %.140q; `oncesig policy show` lists them", c.Name, group)
		}
		c.Approvers = slices.Delete(c.Approvers, i, i+1)
	}
	return nil
}

// SignsWithout reports whether the client may sign without that approver, with
// a group's keys or, for [AnyGroup], with any keys.
func (c *Client) SignsWithout(group string, approver secret.ClientKey) bool {
	groups := []string{group}
	if group == AnyGroup {
		groups = append(groups, c.named()...)
	}
	return slices.ContainsFunc(groups, func(group string) bool {
		wanted, needed := c.ApproverFor(group)
		return c.Uses(group) && (!needed || wanted != approver)
	})
}

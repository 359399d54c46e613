package policy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/trust/secret"
)

// No change may do without an approver unless the operator says so. These are the
// two ways in which one could, besides dropping it by name.
var (
	ErrReplacesApprover = errors.New("a client has one approver for a group, never two")
	ErrSkipsApprover    = errors.New("the client would sign with no approver")
)

// Revoked reports whether the entry only keeps a client's restrictions, for the day that it gets a group again.
// The parties treat such a client as one that is not listed.
func (c *Client) Revoked() bool {
	return !c.HasAny() && c.restricted()
}

// HasAny reports whether the client has any right.
func (c *Client) HasAny() bool { return len(c.Use)+len(c.Create)+len(c.Read)+len(c.Own) > 0 }

// bannedSuffix ends the name of a client that was revoked as a whole, and not denied its groups one by one.
// Only an operator's commands tell the two apart, so the policy needs no field for it.
const bannedSuffix = " (revoked)"

// Banned reports whether the client was revoked as a whole. Its secret may be stolen, so only its card may bring it back.
func (c *Client) Banned() bool { return c.Revoked() && strings.HasSuffix(c.Name, bannedSuffix) }

// ListedAs is the name that the client had before any revocation.
func (c *Client) ListedAs() string {
	if c.Banned() {
		return strings.TrimSuffix(c.Name, bannedSuffix)
	}
	return c.Name
}

// ban always gives the client a name that no other has, since nothing may stop a revocation.
func (r Rules) ban(c *Client) {
	if c.Banned() {
		return
	}
	*c = c.restrictions()
	taken := slices.ContainsFunc(r.Clients, func(other Client) bool { return other.Name == c.Name+bannedSuffix })
	if taken || len(c.Name+bannedSuffix) > MaxName {
		c.Name = c.Key.ID().String()
	}
	c.Name += bannedSuffix
}

// CheckGuard is an error if [Client.Guard] would take the place of another approver,
// be it a group's own or the one for [AnyGroup].
func (c *Client) CheckGuard(groups []string, approver secret.ClientKey) error {
	for _, group := range groups {
		group = strings.TrimSpace(group)
		present, needed := c.ApproverFor(group)
		if needed && present != approver {
			return fmt.Errorf("%w, and %q needs %v for %.140q", ErrReplacesApprover, c.Name, present.ID(), group)
		}
	}
	return nil
}

// CheckGrants is an error if the rules give a client a group that the earlier ones did not, and with no approver,
// while some client needs one there. Rules cannot tell a new tenant from the same caller with a new secret.
func (r Rules) CheckGrants(earlier *Signed) error {
	guarded := earlier.rules.guardedGroups()
	everyGuarded := slices.Sorted(maps.Keys(guarded))
	for _, c := range r.canonical().Clients {
		was := earlier.Client(c.Key.ID())
		groups := c.Use
		if c.Uses(AnyGroup) && !was.Uses(AnyGroup) {
			groups = everyGuarded
		}
		for _, group := range groups {
			other, found := guarded[group]
			if !found {
				other, found = guarded[AnyGroup]
			}
			if found && !was.Uses(group) && !c.needsApprover(group) {
				return fmt.Errorf("%w: %q gets group %.140q, for which %q needs one", ErrSkipsApprover, c.Name, group, other)
			}
		}
	}
	return nil
}

// guardedGroups names, for each group, a client that needs an approver there. An approver for [AnyGroup]
// counts for the groups that its client uses. A revoked client's are not known, so there it counts for all.
func (r Rules) guardedGroups() map[string]string {
	guarded := map[string]string{}
	for _, c := range r.Clients {
		for _, group := range c.named() {
			counts := group != AnyGroup || c.Uses(AnyGroup) || c.Revoked()
			if counts && c.needsApprover(group) {
				guarded[group] = c.Name
			}
		}
	}
	return guarded
}

// DropApprovers undoes [Client.Guard] for one of the rules' clients.
func (r *Rules) DropApprovers(c *Client, groups []string) error {
	return r.Restrict(c, func() error { return c.unguard(groups) })
}

// ApprovedBy names the clients that have this approver for some group.
func (r Rules) ApprovedBy(approver secret.ClientKey) (names []string) {
	for _, c := range r.Clients {
		if slices.ContainsFunc(c.Approvers, func(a Approver) bool { return a.Key == approver }) {
			names = append(names, c.Name)
		}
	}
	return names
}

// HasOwnApprover reports whether the client's entry names an approver for just that group.
func (c *Client) HasOwnApprover(group string) bool {
	_, found := slices.BinarySearchFunc(c.Approvers, Approver{Group: group}, byGroup)
	return found
}

// Copy gives the client another's groups, limits and approvers. It loosens none of the client's own restrictions.
func (c *Client) Copy(model Client) error {
	for _, a := range model.Approvers {
		if err := c.CheckGuard([]string{a.Group}, a.Key); err != nil {
			return err
		}
	}
	for _, a := range model.Approvers {
		c.Guard([]string{a.Group}, a.Key)
	}
	c.Use = append(c.Use, model.Use...)
	c.Create = append(c.Create, model.Create...)
	c.Read = append(c.Read, model.Read...)
	c.Own = append(c.Own, model.Own...)
	for _, l := range limits {
		*l.field(c) = cmp.Or(*l.field(c), *l.field(&model))
		l.lower(c, l.value(&model))
	}
	return nil
}

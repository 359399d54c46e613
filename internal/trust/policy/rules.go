// Package policy is each party's own list of who may use which keys (rule 16).
//
// A policy is signed by the party's operator, names its cluster and party, and
// has a version that rises with each change, so that peers can tell an old one.
//
// The signed bytes begin with oncesig policy v1 and a zero byte, or v2 if it names an approver, or v3
// if it has an import, a reader, an owner or a limit. Every format then starts with the cluster, party
// and version, so that a party can keep and relay one that it cannot read.
package policy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/trust/secret"
)

// AnyGroup stands for every group, present and future.
const AnyGroup = "*"

// Limits on a policy.
const (
	MaxBytes = 2 << 20 // when encoded: room for 65,000 disabled keys
	MaxName  = 128     // bytes in the name of a client or a group
)

// Reasons why a policy is refused.
var (
	ErrInvalid    = errors.New("invalid policy")
	ErrUnreadable = errors.New("the policy is not in a format that this release reads")
	ErrForeign    = errors.New("the policy is not this party's")
	ErrSignature  = errors.New("the policy was changed after it was signed, or signed with another admin key")
)

// Client is what one client may do.
type Client struct {
	Name   string // the operator's own word for it
	Key    secret.ClientKey
	Use    []string // groups whose keys it may sign with
	Create []string // groups in which it may make keys
	// Approvers has at most one entry for a group, in order. An entry for [AnyGroup] holds for groups that have none.
	Approvers []Approver
	Tenancy
}

// Approver is a second client that must approve each request to sign with a group's keys (rule 28).
// It gains no use of them.
type Approver struct {
	Group string
	Key   secret.ClientKey
}

func byGroup(a, b Approver) int { return strings.Compare(a.Group, b.Group) }

// ApproverFor returns the approver that the client needs for a group's keys, if it needs one.
// Like the methods below, it takes a nil client for one that is not listed.
func (c *Client) ApproverFor(group string) (key secret.ClientKey, needed bool) {
	if c == nil || len(c.Approvers) == 0 {
		return key, false
	}
	for _, name := range []string{group, AnyGroup} {
		if i, found := slices.BinarySearchFunc(c.Approvers, Approver{Group: name}, byGroup); found {
			return c.Approvers[i].Key, true
		}
	}
	return key, false
}

// Uses reports whether the client may use a group's keys.
func (c *Client) Uses(group string) bool { return c != nil && covers(c.Use, group) }

// Creates reports whether the client may make keys in a group.
func (c *Client) Creates(group string) bool { return c != nil && covers(c.Create, group) }

// Has reports whether the client has any right in a group.
func (c *Client) Has(group string) bool { return c.reads(group) || c.Creates(group) || c.owns(group) }

// covers reports whether a sorted list has the group, or [AnyGroup].
func covers(sorted []string, group string) bool {
	_, found := slices.BinarySearch(sorted, group)
	if !found {
		_, found = slices.BinarySearch(sorted, AnyGroup)
	}
	return found
}

// named lists the groups that the client's entry treats apart from the rest.
func (c *Client) named() []string {
	if c == nil {
		return nil
	}
	names := slices.Clone(c.Use)
	for _, a := range c.Approvers {
		names = append(names, a.Group)
	}
	return names
}

// Run is the start of an incarnation, as status shows it.
type Run [8]byte

// ParseRun reads the 16 hex digits of a party's incarnation, alone or as in "p3/...".
func ParseRun(text string, of ident.Party) (Run, error) {
	var r Run
	if name, digits, named := strings.Cut(strings.TrimSpace(text), "/"); named {
		if text = digits; !strings.EqualFold(name, fmt.Sprint("p", of)) {
			return r, fmt.Errorf("an operator can quarantine only its own party, and this is party %d's policy", of)
		}
	}
	if textfile.Hex(text).Into(r[:], "") != nil {
		return r, errors.New("an incarnation is the 16 hex digits that `oncesig status` shows")
	}
	return r, nil
}

func (r Run) String() string { return string(textfile.ToHex(r[:])) }

// Rules is what a policy says. Whatever it does not allow is denied.
type Rules struct {
	Clients     []Client
	Disabled    []ident.Key // keys that nobody may use
	Quarantined []Run       // the party's own incarnations that its operator disowns
	Imports     []Import
}

// canonical returns a deep copy with every list sorted and free of repeats.
func (r Rules) canonical() Rules {
	r.Clients = slices.Clone(r.Clients)
	slices.SortStableFunc(r.Clients, func(a, b Client) int { return cmp.Compare(a.Name, b.Name) })
	for i := range r.Clients {
		c := &r.Clients[i]
		c.Use, c.Create = sortedSet(c.Use, strings.Compare), sortedSet(c.Create, strings.Compare)
		c.Read = sortedSet(c.Read, strings.Compare)
		c.Own = sortedSet(c.Own, strings.Compare)
		c.Approvers = sortedSet(c.Approvers, byGroup)
	}
	r.Disabled = sortedSet(r.Disabled, func(a, b ident.Key) int { return bytes.Compare(a[:], b[:]) })
	r.Quarantined = sortedSet(r.Quarantined, func(a, b Run) int { return bytes.Compare(a[:], b[:]) })
	r.Imports = sortedSet(r.Imports, compareImports)
	return r
}

func sortedSet[T comparable](list []T, compare func(a, b T) int) []T {
	sorted := append([]T(nil), list...)
	slices.SortFunc(sorted, compare)
	return slices.Compact(sorted)
}

// check expects canonical rules.
func (r Rules) check() error {
	for _, x := range r.Imports {
		if err := checkName(x.Group); err != nil {
			return fmt.Errorf("group %w", err)
		}
	}
	names := make(map[secret.ClientKey]string, len(r.Clients))
	for i, c := range r.Clients {
		if err := checkName(c.Name); err != nil {
			return fmt.Errorf("client name %w", err)
		}
		if i > 0 && c.Name == r.Clients[i-1].Name {
			return fmt.Errorf("two clients are named %q; choose another name", c.Name)
		}
		if other, taken := names[c.Key]; taken {
			return fmt.Errorf("clients %q and %q have the same key; a client is listed once", other, c.Name)
		}
		names[c.Key] = c.Name
		if min(c.MaxKeys, c.MaxFreezes) < 0 || max(c.MaxKeys, c.MaxFreezes) > MaxLimit {
			return fmt.Errorf("the limits of client %q must be 0 to %d", c.Name, MaxLimit)
		}
		for _, group := range slices.Concat(c.named(), c.Create, c.Read, c.Own) {
			if err := checkName(group); err != nil {
				return fmt.Errorf("group %w", err)
			}
		}
		for j, a := range c.Approvers {
			if a.Key == c.Key {
				return fmt.Errorf("client %q cannot be its own approver", c.Name)
			}
			if j > 0 && a.Group == c.Approvers[j-1].Group {
				return fmt.Errorf("client %q has two approvers for group %q", c.Name, a.Group)
			}
		}
	}
	return nil
}

func checkName(name string) error {
	switch {
	case name == "" || len(name) > MaxName:
		return fmt.Errorf("%.40q must be 1 to %d bytes", name, MaxName)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("%q must be printable text", name)
	case name != strings.TrimSpace(name):
		return fmt.Errorf("%q must not start or end with a space", name)
	}
	return nil
}

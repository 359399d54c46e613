package service

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Limits on calls about keys.
const (
	MaxLabels   = 1000 // in one CreateKeys; split longer lists and run a few calls at once
	MaxPage     = 10000
	DefaultPage = 100
	MaxGroup    = 64 // bytes; a label may have ident.MaxName
	MaxCursor   = 512
)

// DefaultGroup is the group to put in a request whose caller names none.
const DefaultGroup = "default"

// KeyInfo describes a confirmed key.
type KeyInfo struct {
	ID    ident.Key
	Group string
	Label string
	// Disabled is set once enough operators have disabled the key that it cannot sign.
	Disabled bool
	// Frozen is set by List, Find and Get if some party says that a freeze stops the key. No voucher covers it.
	Frozen bool
}

// KeyPage is part of a listing, in byte order of group and then label.
type KeyPage struct {
	Keys []KeyInfo
	Next string // the Cursor of the next page; empty on the last
}

// Approval is a client's consent to a request: its tags over the request's Digest.
type Approval struct {
	Client ident.Client
	Tags   ident.Tags
	// Epoch is the first cell of the epoch that the tags are for.
	Epoch    ident.Cell
	Unproven bool // as in Call
	// Lowest is the coordinator's own addition, or zero. It names the two lowest cells when the coordinator
	// puts a question to both, so that each need speak only for itself.
	Lowest [2]ident.Cell
	// Challenge, unless it is zero, has the parties that show freezes sign for their clocks.
	Challenge freeze.Mark
}

// Keys makes and finds keys. It is safe for concurrent use. Methods check their
// own input, and every error is a *Refusal.
type Keys interface {
	// Create returns a key for each label, in order, making those that do not
	// exist yet. It needs all n parties. Repeating it returns the same keys.
	Create(ctx context.Context, r CreateKeys, a Approval) (Created, error)
	// List returns a page of the keys that the client may use or create.
	List(ctx context.Context, r ListKeys, a Approval) (KeyPage, error)
	// Find returns the key with a label, or refuses with UnknownKey.
	Find(ctx context.Context, r FindKey, a Approval) (KeyInfo, error)
	// FindAll returns what Find would for each name, in order.
	FindAll(ctx context.Context, r FindKeys, a Approval) ([]Finding, error)
	// Get returns the key with an ID, or refuses with UnknownKey.
	Get(ctx context.Context, r GetKey, a Approval) (KeyInfo, error)
	// Vouch returns t parties' signatures on the keys, or refuses with UnknownKey.
	Vouch(ctx context.Context, r VouchKeys, a Approval) ([]Voucher, error)
}

// Created answers a CreateKeys.
type Created struct {
	Keys []KeyInfo
	// Vouchers spare the caller a VouchKeys for Keys. Nobody has checked them, and there may be none.
	Vouchers []Voucher
}

// CreateKeys asks for a key for each of 1 to MaxLabels distinct labels.
type CreateKeys struct {
	Group  string
	Labels []string
	Import *Import // nil for keys that the parties make
}

// Fields codes the group and the labels.
func (r *CreateKeys) Fields(c *codec.Codec) {
	c.String(&r.Group, MaxGroup)
	codec.List(c, &r.Labels, MaxLabels, func(s *string, c *codec.Codec) { c.String(s, ident.MaxName) })
}

// Digest is what the client tags.
func (r CreateKeys) Digest(cluster ident.ClusterID) ident.Digest {
	if r.Import != nil {
		return approval.Other(cluster, "import keys", codec.Append(codec.Append(nil, r.Fields), r.Import.Fields))
	}
	return approval.Other(cluster, "create keys", codec.Append(nil, r.Fields))
}

// Check refuses a request that is past a limit or repeats a label.
func (r CreateKeys) Check() *Refusal {
	if len(r.Labels) == 0 || len(r.Labels) > MaxLabels {
		return invalid("labels: one call takes 1 to %d, and this one has %d", MaxLabels, len(r.Labels))
	}
	seen := make(map[string]bool, len(r.Labels))
	for i, label := range r.Labels {
		if refusal := checkText(label, ident.MaxName); refusal != nil {
			return invalid("labels[%d]: %s", i, refusal.Message)
		}
		if seen[label] {
			return invalid("labels[%d]: %q is listed twice", i, label)
		}
		seen[label] = true
	}
	if r.Import != nil && r.Lot().Check() != nil {
		return invalid("lot: %v", dkg.ErrLot)
	}
	return checkGroup(r.Group)
}

// DisabledLabel is why a key whose address must go to nobody is not "created".
func DisabledLabel(label string) error {
	return fmt.Errorf("the key labelled %s is disabled; leave that label out, or use a new one", label)
}

// ListKeys asks for a page of keys.
type ListKeys struct {
	Group  string // empty for all groups
	Cursor string // empty for the first page
	Limit  int    // 0 to MaxPage; 0 means DefaultPage
}

// Fields codes the request.
func (r *ListKeys) Fields(c *codec.Codec) {
	c.String(&r.Group, MaxGroup)
	c.String(&r.Cursor, MaxCursor)
	codec.Uint(c, &r.Limit)
}

// Digest is what the client tags.
func (r ListKeys) Digest(cluster ident.ClusterID) ident.Digest {
	return approval.Other(cluster, "list keys", codec.Append(nil, r.Fields))
}

// Check refuses a request that is past a limit.
func (r ListKeys) Check() *Refusal {
	switch {
	case r.Limit < 0 || r.Limit > MaxPage:
		return invalid("limit: a page has 1 to %d keys, and %d were asked for", MaxPage, r.Limit)
	case len(r.Cursor) > MaxCursor || !utf8.ValidString(r.Cursor):
		return invalid("cursor: not the value that an earlier page gave as next")
	case r.Group == "":
		return nil
	}
	return checkGroup(r.Group)
}

// PageSize is the most keys that the page may have.
func (r ListKeys) PageSize() int { return cmp.Or(r.Limit, DefaultPage) }

// FindKey asks for the key with a label.
type FindKey struct{ Group, Label string }

// Fields codes the request.
func (r *FindKey) Fields(c *codec.Codec) {
	c.String(&r.Group, MaxGroup)
	c.String(&r.Label, ident.MaxName)
}

// Digest is what the client tags.
func (r FindKey) Digest(cluster ident.ClusterID) ident.Digest {
	return approval.Other(cluster, "find key", codec.Append(nil, r.Fields))
}

// Check refuses a request whose group or label no key could have.
func (r FindKey) Check() *Refusal {
	if refusal := checkText(r.Label, ident.MaxName); refusal != nil {
		return invalid("label: %s", refusal.Message)
	}
	return checkGroup(r.Group)
}

// GetKey asks for the key with an ID. With a Path, the key is also Disabled if that child is.
type GetKey struct {
	ID   ident.Key
	Path string
}

// Fields codes the request.
func (r *GetKey) Fields(c *codec.Codec) {
	c.Fixed(r.ID[:])
	c.String(&r.Path, frost.MaxPath)
}

// Digest is what the client tags.
func (r GetKey) Digest(cluster ident.ClusterID) ident.Digest {
	return approval.Other(cluster, "get key", r.ID[:])
}

func checkGroup(group string) *Refusal {
	if refusal := checkText(group, MaxGroup); refusal != nil {
		return invalid("group: %s", refusal.Message)
	}
	if group == "*" {
		return invalid(`group: "*" stands for every group in a policy, so no group has that name`)
	}
	return nil
}

// checkText refuses outer spaces, which would make two labels look alike.
func checkText(text string, limit int) *Refusal {
	switch {
	case len(text) == 0 || len(text) > limit:
		return invalid("must be 1 to %d bytes, and has %d", limit, len(text))
	case ident.CheckName(text) != nil:
		return invalid("must be UTF-8 text without control characters or line ends")
	case strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) != text:
		return invalid("%q starts or ends with a space or byte order mark", text)
	}
	return nil
}

func invalid(format string, args ...any) *Refusal {
	return &Refusal{Code: Invalid, Message: fmt.Sprintf(format, args...)}
}

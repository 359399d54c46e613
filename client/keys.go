package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/protocol/service"
)

// DefaultGroup is the group of keys whose maker names none.
const DefaultGroup = service.DefaultGroup

// MaxPage is the most keys in one page of a listing.
const MaxPage = service.MaxPage

// createsAtOnce keeps the parties' cores busy while runs wait for the network.
const createsAtOnce = 16

// CreateKeys returns a key for each label, in order, making those that do not
// exist yet. After any failure, call it again: a label keeps its key, unless every
// copy of that key is lost (docs/use/keys.md).
// A label whose key is disabled gets ErrDenied.
// A new key needs every party, and labels that all exist need four. ErrRetry names any that is down.
// A list of over 1,000 waits out a gateway's rate limit, for as long as ctx allows.
// progress, if not nil, is told each time some more are done.
func (c *Client) CreateKeys(ctx context.Context, group string, labels []string, progress func(more int)) ([]Key, error) {
	group, labels = pb.Group(group), pb.Labels(labels)
	if err := CheckLabels(group, labels); err != nil {
		return nil, err
	}
	keys := make([]Key, len(labels))
	var reporting sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(createsAtOnce)
	for start := 0; start < len(labels); start += service.MaxLabels {
		some := labels[start:min(start+service.MaxLabels, len(labels))]
		calls.Go(func() error {
			turn, r := start/service.MaxLabels, service.CreateKeys{Group: group, Labels: some}
			made, err := c.create(ctx, turn, r)
			// The list's other calls use up a rate limit, and would do so again if it were begun anew.
			for len(some) < len(labels) && overRateLimit(err) && !expired(ctx) {
				made, err = c.create(ctx, turn, r)
			}
			copy(keys[start:], made)
			if err == nil && progress != nil {
				reporting.Lock()
				defer reporting.Unlock()
				progress(len(made))
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return keys, nil
}

func overRateLimit(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Code == ErrRetry && strings.HasPrefix(refusal.Message, pb.OverRateLimit)
}

// CheckLabels returns ErrInvalid if CreateKeys would, which checks the whole list first.
func CheckLabels(group string, labels []string) error {
	seen := make(map[string]bool, len(labels))
	for _, label := range pb.Labels(labels) {
		if err := CheckLabel(group, label); err != nil {
			return err
		}
		if seen[label] {
			return invalid("labels", fmt.Errorf("%q is listed twice", label))
		}
		seen[label] = true
	}
	return nil
}

// CheckLabel returns ErrInvalid unless a key could have this group and label.
func CheckLabel(group, label string) error {
	return local(service.FindKey{Group: pb.Group(group), Label: pb.Label(label)}.Check())
}

// create shares a long list among the coordinators, each of which must carry 24 KB for a key.
func (c *Client) create(ctx context.Context, turn int, r service.CreateKeys) ([]Key, error) {
	reply, err := unaryInTurn(ctx, c, turn, createTry, func(ctx context.Context, api pb.SignerClient) (*pb.CreateKeysResponse, error) {
		tags, cover := c.cfg.Identity.inner().Approve(r.Digest)
		reply, err := api.CreateKeys(ctx, &pb.CreateKeysRequest{Group: &r.Group, Labels: r.Labels, Tags: tags}, cover)
		if err != nil {
			return nil, err
		}
		return reply, c.cfg.Identity.inner().Confirm(ctx, api, r.Group, reply.Keys...)
	})
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(reply.Keys, r.Labels, func(k *pb.Key, label string) bool { return k.Group == r.Group && k.Label == label && !k.Disabled }) {
		return nil, line.ErrOtherKeys
	}
	return c.keysOf(reply.Keys...)
}

// Page is part of a listing.
type Page struct {
	Keys []Key  `json:"keys"`
	Next string `json:"next"` // the cursor of the next page; empty on the last
}

// ListKeys returns up to limit keys (100 if zero), in order of group and label.
// An empty group means all, and an empty cursor the first page.
func (c *Client) ListKeys(ctx context.Context, group, cursor string, limit int) (Page, error) {
	r := service.ListKeys{Group: pb.Label(group), Cursor: cursor, Limit: limit}
	if err := local(r.Check()); err != nil {
		return Page{}, err
	}
	request := &pb.ListKeysRequest{Cursor: cursor, Limit: int32(limit)}
	if r.Group != "" {
		request.Group = &r.Group
	}
	return c.list(ctx, request, r.Digest)
}

func (c *Client) list(ctx context.Context, request *pb.ListKeysRequest, digest func(ident.ClusterID) ident.Digest) (Page, error) {
	reply, err := askAboutKeys(ctx, c, func(ctx context.Context, api pb.SignerClient, as *line.Identity) (*pb.ListKeysResponse, error) {
		var cover line.Covering
		request.Tags, cover = as.Approve(digest)
		reply, err := api.ListKeys(ctx, request, cover)
		if err != nil {
			return nil, err
		}
		if reply.UnknownLabel != nil && *reply.UnknownLabel != request.GetLabel() ||
			request.Group != nil && slices.ContainsFunc(reply.Keys, func(k *pb.Key) bool { return k.Group != *request.Group }) {
			return nil, line.ErrOtherKeys
		}
		return reply, as.Confirm(ctx, api, request.GetGroup(), reply.Keys...)
	})
	if err != nil {
		return Page{}, err
	}
	keys, err := c.keysOf(reply.Keys...)
	return Page{Keys: keys, Next: reply.Next}, err
}

// AllKeys yields every key of a group, or of all groups. It stops after an error.
func (c *Client) AllKeys(ctx context.Context, group string) iter.Seq2[Key, error] {
	return func(yield func(Key, error) bool) {
		var pager service.Pager
		for cursor := ""; ; {
			begun := time.Now()
			page, err := c.ListKeys(ctx, group, cursor, pager.Size())
			if pager.Took(time.Since(begun)); err != nil {
				yield(Key{}, err)
				return
			}
			for _, key := range page.Keys {
				if !yield(key, nil) {
					return
				}
			}
			if cursor = page.Next; cursor == "" {
				return
			}
		}
	}
}

// FindKey returns the key with a label, or ErrUnknownKey.
func (c *Client) FindKey(ctx context.Context, group, label string) (Key, error) {
	r := service.FindKey{Group: pb.Group(group), Label: pb.Label(label)}
	if err := local(r.Check()); err != nil {
		return Key{}, err
	}
	page, err := c.list(ctx, &pb.ListKeysRequest{Group: &r.Group, Label: &r.Label}, r.Digest)
	switch {
	case err != nil:
		return Key{}, err
	case len(page.Keys) == 0:
		return Key{}, &Refusal{Code: ErrUnknownKey, Message: fmt.Sprintf("group %q has no key labelled %q", r.Group, label)}
	case page.Keys[0].Label != r.Label:
		return Key{}, line.ErrOtherKeys
	}
	return page.Keys[0], nil
}

// GetKey returns the label and group of a key, or ErrUnknownKey.
func (c *Client) GetKey(ctx context.Context, id KeyID) (Key, error) {
	reply, err := askAboutKeys(ctx, c, func(ctx context.Context, api pb.SignerClient, as *line.Identity) (*pb.Key, error) {
		tags, cover := as.Approve(service.GetKey{ID: ident.Key(id)}.Digest)
		request := &pb.GetKeyRequest{Id: id.String(), Tags: tags}
		reply, err := api.GetKey(ctx, request, cover)
		if err != nil {
			return nil, err
		}
		if reply.Id != request.Id {
			return nil, line.ErrOtherKeys
		}
		return reply, as.Confirm(ctx, api, "", &pb.Key{Id: request.Id, Group: reply.Group, Label: reply.Label, Disabled: reply.Disabled})
	})
	if err != nil {
		return Key{}, err
	}
	keys, err := c.keysOf(reply)
	if err != nil {
		return Key{}, err
	}
	return keys[0], nil
}

// GetDerivedKey is GetKey for the child at a path, which is disabled if its parent is.
func (c *Client) GetDerivedKey(ctx context.Context, parent KeyID, path string) (Key, error) {
	key, err := c.GetKey(ctx, parent)
	if err != nil {
		return Key{}, err
	}
	if key.ID, err = key.Curve.Derive(parent, path); err != nil {
		return Key{}, err
	}
	reply, err := unary(ctx, c, func(ctx context.Context, api pb.SignerClient) (*pb.Key, error) {
		tags, cover := c.cfg.Identity.inner().Approve(service.GetKey{ID: ident.Key(parent)}.Digest)
		reply, err := api.GetKey(ctx, &pb.GetKeyRequest{Id: parent.String(), Path: &path, Tags: tags}, cover)
		if err == nil && reply.Id != key.ID.String() {
			return nil, line.ErrOtherKeys
		}
		return reply, err
	})
	key.Disabled, key.Frozen = key.Disabled || reply.GetDisabled(), reply.GetFrozen()
	return key, err
}

func (c *Client) keysOf(in ...*pb.Key) ([]Key, error) {
	keys := make([]Key, len(in))
	for i, key := range in {
		id, err := ParseKeyID(key.Id)
		keys[i] = Key{ID: id, Label: key.Label, Group: key.Group, Disabled: key.Disabled, Frozen: key.GetFrozen()}
		if err != nil || keys[i].Curve.UnmarshalText([]byte(key.GetCurve())) != nil {
			return nil, line.ErrOtherKeys
		}
		if keys[i].Curve != c.cfg.Curve { // its ID would be taken for an address that nobody can spend from
			return nil, c.cfg.Curve.refuse(keys[i].Curve)
		}
	}
	return keys, nil
}

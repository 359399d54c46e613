// Package apitest runs real API servers in front of a stand-in for the parties,
// for tests of the server, the SDK and the command line.
package apitest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// Cluster stands in for seven parties. It signs with whole keys, but checks
// every party's tag against the real policy, and binds each ID to one message.
type Cluster struct {
	*fixture.Cluster
	t       testing.TB
	gates   []*policy.Gate
	network *network // nil on real sockets

	mu      sync.Mutex
	stamp   ident.Stamp
	secrets map[ident.Key]ed25519.PrivateKey
	keys    []service.KeyInfo // in order of group and label
	names   map[ident.RequestID]*name
}

// NewCluster returns a 4-of-7 cluster with room for three coordinators.
func NewCluster(t testing.TB) *Cluster {
	t.Helper()
	made, err := fixture.New(rand.Reader, 4, 7, 3, manifest.DefaultBinding)
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Cluster: made, t: t, secrets: map[ident.Key]ed25519.PrivateKey{}, names: map[ident.RequestID]*name{}}
	for p := range made.Manifest.Cluster().Everyone().All() {
		c.gates = append(c.gates, made.Gate(p))
	}
	c.NewStamp()
	return c
}

// NewStamp changes the current stamp.
func (c *Cluster) NewStamp() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	rand.Read(c.stamp.Panel[:])
	return c.stamp.String()
}

// Stamp is the current stamp.
func (c *Cluster) Stamp() ident.Stamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stamp
}

// Counts returns how many keys exist and how many IDs have been signed.
func (c *Cluster) Counts() (keys, signed int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.names {
		if n.result != nil {
			signed++
		}
	}
	return len(c.keys), signed
}

// Key returns the key with a label, making it if need be.
func (c *Cluster) Key(group, label string) service.KeyInfo {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, found := c.search(group, label)
	if !found {
		public, private, _ := ed25519.GenerateKey(nil)
		c.secrets[ident.Key(public)] = private
		c.keys = slices.Insert(c.keys, i, service.KeyInfo{ID: ident.Key(public), Group: group, Label: label})
	}
	return c.keys[i]
}

func (c *Cluster) search(group, label string) (int, bool) {
	return slices.BinarySearchFunc(c.keys, label, func(k service.KeyInfo, label string) int {
		return cmp.Or(cmp.Compare(k.Group, group), cmp.Compare(k.Label, label))
	})
}

func no(code service.Code) *service.Refusal {
	return &service.Refusal{Code: code, Message: "the stand-in says " + string(code)}
}

func (c *Cluster) approved(a service.Approval, digest ident.Digest) *service.Refusal {
	for i, gate := range c.gates {
		if !gate.Approved(a.Client, digest, a.Tags[i]) {
			return no(service.Denied)
		}
	}
	return nil
}

// Create implements service.Keys.
func (c *Cluster) Create(_ context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	if refusal := cmp.Or(r.Check(), c.approved(a, r.Digest(c.Manifest.Cluster().ID))); refusal != nil {
		return service.Created{}, refusal
	}
	var made service.Created
	for _, label := range r.Labels {
		made.Keys = append(made.Keys, c.Key(r.Group, label))
	}
	return made, nil
}

// List implements service.Keys.
func (c *Cluster) List(_ context.Context, r service.ListKeys, a service.Approval) (page service.KeyPage, _ error) {
	if refusal := cmp.Or(r.Check(), c.approved(a, r.Digest(c.Manifest.Cluster().ID))); refusal != nil {
		return page, refusal
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	group, label, _ := strings.Cut(r.Cursor, "/")
	start, _ := c.search(group, label)
	for _, key := range c.keys[start:] {
		if r.Group != "" && key.Group != r.Group {
			continue
		}
		if len(page.Keys) == cmp.Or(r.Limit, service.DefaultPage) {
			page.Next = key.Group + "/" + key.Label
			break
		}
		page.Keys = append(page.Keys, key)
	}
	return page, nil
}

// Find implements service.Keys.
func (c *Cluster) Find(_ context.Context, r service.FindKey, a service.Approval) (service.KeyInfo, error) {
	refusal := cmp.Or(r.Check(), c.approved(a, r.Digest(c.Manifest.Cluster().ID)))
	return c.first(refusal, func(k service.KeyInfo) bool { return k.Group == r.Group && k.Label == r.Label })
}

// FindAll implements service.Keys.
func (c *Cluster) FindAll(_ context.Context, r service.FindKeys, a service.Approval) (found []service.Finding, _ error) {
	if refusal := cmp.Or(r.Check(), c.approved(a, r.Digest(c.Manifest.Cluster().ID))); refusal != nil {
		return nil, refusal
	}
	for _, name := range r.Names {
		key, err := c.first(nil, func(k service.KeyInfo) bool { return k.Group == name.Group && k.Label == name.Label })
		refusal, _ := errors.AsType[*service.Refusal](err)
		found = append(found, service.Finding{Key: key, Refusal: refusal})
	}
	for _, readable := range r.Readable {
		key, err := c.first(nil, func(k service.KeyInfo) bool { return k.ID == readable.ID })
		refusal, _ := errors.AsType[*service.Refusal](err)
		found = append(found, service.Finding{Key: key, Refusal: refusal})
	}
	return found, nil
}

// Get implements service.Keys.
func (c *Cluster) Get(_ context.Context, r service.GetKey, a service.Approval) (service.KeyInfo, error) {
	return c.first(c.approved(a, r.Digest(c.Manifest.Cluster().ID)), func(k service.KeyInfo) bool { return k.ID == r.ID })
}

// Vouch implements service.Keys.
func (c *Cluster) Vouch(_ context.Context, r service.VouchKeys, a service.Approval) (vouchers []service.Voucher, _ error) {
	digest := r.Digest(c.Manifest.Cluster().ID)
	if refusal := cmp.Or(r.Check(), c.approved(a, digest)); refusal != nil {
		return nil, refusal
	}
	for _, key := range r.Keys {
		if _, err := c.first(nil, func(k service.KeyInfo) bool { return k == key }); err != nil {
			return nil, err
		}
	}
	for _, p := range c.Parties[:c.Manifest.Threshold] {
		vouchers = append(vouchers, service.NewVoucher(p.Number, p.Identity(), digest))
	}
	return vouchers, nil
}

func (c *Cluster) first(refusal *service.Refusal, match func(service.KeyInfo) bool) (service.KeyInfo, error) {
	if refusal != nil {
		return service.KeyInfo{}, refusal
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.keys, match); i >= 0 {
		return c.keys[i], nil
	}
	return service.KeyInfo{}, no(service.UnknownKey)
}

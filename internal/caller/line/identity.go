package line

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Identity is a client's secret key, bound to a cluster. With it the SDK approves
// each request for each party, so that no coordinator can sign in its name.
// It follows the cluster to each signed successor by itself.
type Identity struct {
	pinned    *manifest.Manifest
	operator  bool // of the pinned epoch
	tagger    *approval.Tagger
	chain     atomic.Pointer[chain]
	following sync.Mutex // held to make a new chain
	path      string     // of the manifest, if it came from a file
}

// NewIdentity pins a manifest.
func NewIdentity(m *manifest.Manifest, client *secret.Client) *Identity {
	id := &Identity{pinned: m, tagger: approval.NewTagger(client, m)}
	id.operator = slices.Contains(secret.Observers(m), id.Client())
	id.chain.Store(&chain{Manifest: m, maker: credential.NewMaker(m, id.tagger)})
	return id
}

// Client is the ID by which policies and audit records name the client.
func (id *Identity) Client() ident.Client { return id.tagger.Client() }

// Binding is the cluster's.
func (id *Identity) Binding() frost.Binding { return id.chain.Load().Binding }

// mismatch says why a coordinator does not know this identity, or returns nil.
func (id *Identity) mismatch(c *pb.Coordinator) error {
	m := id.chain.Load()
	if theirs := cmp.Or(c.GetCurve(), ec.Ed25519.String()); theirs != m.Binding.Curve().String() {
		return fmt.Errorf("it serves a cluster whose keys are on %.20s, and the manifest is of one on %v", theirs, m.Binding.Curve())
	}
	if cluster := m.Origin().Cluster().ID; c.Cluster != hex.EncodeToString(cluster[:]) {
		return fmt.Errorf("it serves cluster %.16s, and the manifest is of cluster %x", c.Cluster, cluster[:8])
	}
	if m.Coordinator(uint16(c.Number)) == nil {
		return fmt.Errorf("coordinator %d is not in revision %d of the manifest; get the latest", c.Number, m.Revision)
	}
	return nil
}

// keyEpoch is the epoch that the identity asks about keys. An operator's stays its own, since no other knows it.
func (id *Identity) keyEpoch() *manifest.Manifest {
	if id.operator {
		return id.pinned
	}
	return id.chain.Load().Manifest
}

// Approve returns the tags for a call about keys, and the option that makes its
// credential. A nil identity leaves both to the gateway.
func (id *Identity) Approve(digest func(ident.ClusterID) ident.Digest) ([]byte, Covering) {
	if id == nil {
		return nil, Covering{}
	}
	m := id.keyEpoch()
	tags := id.tagger.AppendTags(nil, m, digest(m.Cluster().ID))
	return tags, Covering{Subject: credential.KeyCall(digest(m.Origin().Cluster().ID), tags)}
}

// Earlier is the identity as it asks about keys in each epoch before that one which may still sign. Those are good for nothing else.
func (id *Identity) Earlier() (all []*Identity) {
	if id == nil {
		return nil
	}
	for _, m := range id.keyEpoch().Signing()[1:] {
		all = append(all, &Identity{pinned: m, operator: true, tagger: id.tagger})
	}
	return all
}

type toFreeze struct{}

// ToFreeze lets those epochs show a key under a context. Only a freeze may go by that, since they do not know what a successor has disabled.
func ToFreeze(ctx context.Context) context.Context { return context.WithValue(ctx, toFreeze{}, true) }

// IsToFreeze reports whether a context comes from [ToFreeze].
func IsToFreeze(ctx context.Context) bool { return ctx.Value(toFreeze{}) != nil }

// ApproveEarlier returns the same tags for each epoch before that one which may still sign.
func (id *Identity) ApproveEarlier(digest func(ident.ClusterID) ident.Digest) (tags [][]byte) {
	if id == nil {
		return nil
	}
	for _, m := range id.keyEpoch().Signing()[1:] {
		tags = append(tags, id.tagger.AppendTags(nil, m, digest(m.Cluster().ID)))
	}
	return tags
}

// AppendRequestTags adds nothing for a malformed ID, which the coordinator will explain.
func (id *Identity) AppendRequestTags(dst []byte, op service.Op, r *Request) []byte {
	if id == nil {
		return dst
	}
	request, err := ident.ParseRequestID(r.ID)
	if err != nil {
		return dst
	}
	epoch := id.chain.Load().EpochOf(request.Stamp.Cell)
	cluster := epoch.Cluster().ID
	if op == service.Lookup || op == service.Match {
		return id.tagger.AppendTags(dst, epoch, approval.Lookup(cluster, request))
	}
	digest := approval.Sign(cluster, request, r.Key, r.Path, sha256.Sum256(r.Message))
	if op == service.Cancel {
		digest = approval.Cancel(digest)
	}
	return id.tagger.AppendTags(dst, epoch, digest)
}

// Second returns this identity's approval of another client's request (rule 28).
func (id *Identity) Second(client ident.Client, request ident.RequestID, key ident.Key, path string, message []byte) ([]byte, error) {
	known := id.chain.Load()
	if known.stopped != nil {
		return nil, known.stopped
	}
	if request.Stamp.Cell >= known.NextCell() {
		return nil, &Refusal{Code: ErrRetry, Field: "request_id", Message: "this request ID is of a later epoch; the approver needs the latest manifest"}
	}
	epoch := known.EpochOf(request.Stamp.Cell)
	digest := approval.Sign(epoch.Cluster().ID, request, key, path, sha256.Sum256(message))
	return id.tagger.AppendTags(make([]byte, 0, len(ident.Tags{})*len(ident.Tag{})), epoch, approval.Second(client, digest)), nil
}

// SecondOfJob returns this identity's approval of another client's job at a gateway.
func (id *Identity) SecondOfJob(client ident.Client, job string, key ident.Key, path string, message []byte) ([]byte, error) {
	known := id.chain.Load()
	if known.stopped != nil {
		return nil, known.stopped
	}
	return id.tagger.ApproveJob(known.Manifest, client, job, key, path, message), nil
}

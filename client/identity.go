package client

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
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
	tagger    *approval.Tagger
	chain     atomic.Pointer[chain]
	following sync.Mutex // held to make a new chain
	path      string     // of the manifest, if it came from a file
}

func newIdentity(m *manifest.Manifest, client *secret.Client) *Identity {
	id := &Identity{pinned: m, tagger: approval.NewTagger(client, m)}
	id.chain.Store(&chain{Manifest: m, maker: credential.NewMaker(m, id.tagger)})
	return id
}

// LoadIdentity reads a cluster's manifest and a client's secret from their files.
// It keeps a successor's manifest beside the first, with ".newest" added to the name.
func LoadIdentity(manifestPath, secretPath string) (*Identity, error) {
	m, err := manifest.Load(manifestPath)
	if err != nil {
		return nil, err
	}
	client, err := secret.LoadClient(secretPath)
	if err != nil {
		return nil, err
	}
	id := newIdentity(m, client)
	if err := id.recall(manifestPath); err != nil {
		return nil, err
	}
	return id, nil
}

// ParseIdentity is LoadIdentity for the text of the two files.
func ParseIdentity(manifestText, secretText []byte) (*Identity, error) {
	m, err := manifest.Parse(manifestText)
	if err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	client, err := secret.ParseClient(secretText)
	if err != nil {
		return nil, fmt.Errorf("client secret: %w", err)
	}
	return newIdentity(m, client), nil
}

// String is the ID by which policies and audit records name the client.
func (id *Identity) String() string { return id.tagger.Client().String() }

// mismatch says why a coordinator does not know this identity, or returns nil.
func (id *Identity) mismatch(c *pb.Coordinator) error {
	m := id.chain.Load()
	if cluster := m.Origin().Cluster().ID; c.Cluster != hex.EncodeToString(cluster[:]) {
		return fmt.Errorf("it serves cluster %.16s, and the manifest is of cluster %x", c.Cluster, cluster[:8])
	}
	if m.Coordinator(uint16(c.Number)) == nil {
		return fmt.Errorf("coordinator %d is not in revision %d of the manifest; get the latest", c.Number, m.Revision)
	}
	return nil
}

// approve returns the tags for a call about keys, and the option that makes its
// credential. A nil identity leaves both to the gateway.
func (id *Identity) approve(digest func(ident.ClusterID) ident.Digest) ([]byte, covering) {
	if id == nil {
		return nil, covering{}
	}
	m := id.chain.Load().Manifest
	tags := id.tagger.AppendTags(nil, m, digest(m.Cluster().ID))
	return tags, covering{subject: credential.KeyCall(digest(m.Origin().Cluster().ID), tags)}
}

// appendRequestTags adds nothing for a malformed ID, which the coordinator will explain.
func (id *Identity) appendRequestTags(dst []byte, op service.Op, r *Request) []byte {
	if id == nil {
		return dst
	}
	request, err := ident.ParseRequestID(string(r.ID))
	if err != nil {
		return dst
	}
	epoch := id.chain.Load().EpochOf(request.Stamp.Cell)
	cluster := epoch.Cluster().ID
	if op == service.Lookup || op == service.Match {
		return id.tagger.AppendTags(dst, epoch, approval.Lookup(cluster, request))
	}
	digest := approval.Sign(cluster, request, ident.Key(r.Key), r.Path, sha256.Sum256(r.Message))
	if op == service.Cancel {
		digest = approval.Cancel(digest)
	}
	return id.tagger.AppendTags(dst, epoch, digest)
}

package client

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Identity is a client's secret key, bound to a cluster. With it the SDK approves
// each request for each party, so that no coordinator can sign in its name.
type Identity struct {
	manifest *manifest.Manifest
	approver *approval.Approver
	maker    *credential.Maker
}

func newIdentity(m *manifest.Manifest, client *secret.Client) *Identity {
	approver := approval.NewApprover(client, m)
	return &Identity{m, approver, credential.NewMaker(m, approver)}
}

// LoadIdentity reads a cluster's manifest and a client's secret from their files.
func LoadIdentity(manifestPath, secretPath string) (*Identity, error) {
	m, err := manifest.Load(manifestPath)
	if err != nil {
		return nil, err
	}
	client, err := secret.LoadClient(secretPath)
	if err != nil {
		return nil, err
	}
	return newIdentity(m, client), nil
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
func (id *Identity) String() string { return id.approver.Client().String() }

// mismatch says why a coordinator does not know this identity, or returns nil.
func (id *Identity) mismatch(c *pb.Coordinator) error {
	if cluster := id.manifest.Cluster().ID; c.Cluster != hex.EncodeToString(cluster[:]) {
		return fmt.Errorf("it serves cluster %.16s, and the manifest is of cluster %x", c.Cluster, cluster[:8])
	}
	if id.manifest.Coordinator(uint16(c.Number)) == nil {
		return fmt.Errorf("coordinator %d is not in revision %d of the manifest; get the latest", c.Number, id.manifest.Revision)
	}
	return nil
}

// approve returns the tags for a call about keys, and the option that makes its
// credential. A nil identity leaves both to the gateway.
func (id *Identity) approve(digest func(ident.ClusterID) ident.Digest) ([]byte, covering) {
	if id == nil {
		return nil, covering{}
	}
	d := digest(id.manifest.Cluster().ID)
	tags := id.appendTags(nil, d)
	return tags, covering{subject: credential.KeyCall(d, tags)}
}

// appendRequestTags adds nothing for a malformed ID, which the coordinator will explain.
func (id *Identity) appendRequestTags(dst []byte, r *Request) []byte {
	if id == nil {
		return dst
	}
	request, err := ident.ParseRequestID(string(r.ID))
	if err != nil {
		return dst
	}
	cluster := id.manifest.Cluster().ID
	if r.Lookup {
		return id.appendTags(dst, approval.Lookup(cluster, request))
	}
	return id.appendTags(dst, approval.Sign(cluster, request, ident.Key(r.Key), r.Path, sha256.Sum256(r.Message)))
}

func (id *Identity) appendTags(dst []byte, digest ident.Digest) []byte {
	var tags ident.Tags
	id.approver.Tags(digest, &tags)
	for p := range id.manifest.Parties {
		dst = append(dst, tags[p][:]...)
	}
	return dst
}

package apiserver

import (
	"context"
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/subtle"
	"strings"
	"sync"

	"google.golang.org/grpc/metadata"

	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
)

// maxKnown bounds the cache of checked credentials, since anyone can make one.
const maxKnown = 1 << 14

// caller is who a call comes from.
type caller struct {
	client   ident.Client
	approver *approval.Approver // for the bearer of a gateway's token
	observer bool               // the bearer of a shared coordinator's token
}

// admitted is the context key of a caller that the HTTP router has checked.
type admitted struct{}

// door checks Authorization headers. It keeps and compares only hashes, so its
// timing says nothing of a token or a credential.
type door struct {
	cluster ident.ClusterID
	own     *ecdh.PrivateKey
	token   ident.Digest
	bearer  *caller // nil if there is no token

	mu    sync.RWMutex
	known map[ident.Digest]*caller
}

func newDoor(cfg Config) *door {
	token := strings.TrimSpace(cfg.Token)
	d := &door{
		cluster: cfg.Manifest.Cluster().ID, own: cfg.Secret.Approval(),
		token: sha256.Sum256([]byte(token)), known: map[ident.Digest]*caller{},
	}
	switch {
	case token == "":
	case cfg.Client == nil:
		d.bearer = &caller{observer: true}
	default:
		d.bearer = &caller{client: cfg.Client.ID(), approver: approval.NewApprover(cfg.Client, cfg.Manifest)}
	}
	return d
}

// admit returns the caller of a call in either protocol.
func (d *door) admit(ctx context.Context) (*caller, *refusal) {
	if who, ok := ctx.Value(admitted{}).(*caller); ok {
		return who, nil
	}
	var header string
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		header = values[0]
	}
	return d.check(header)
}

func (d *door) check(header string) (*caller, *refusal) {
	scheme, proof, _ := strings.Cut(strings.TrimSpace(header), " ")
	proof = strings.TrimSpace(proof)
	sum := ident.Digest(sha256.Sum256([]byte(proof)))
	switch {
	case strings.EqualFold(scheme, credential.Scheme):
		return d.client(proof, sum)
	case d.bearer == nil:
		return nil, unauthenticated("this coordinator takes no token; use a client key, or a gateway that holds one")
	case !strings.EqualFold(scheme, "Bearer"):
		return nil, unauthenticated("send the header Authorization: Bearer <token>")
	case subtle.ConstantTimeCompare(sum[:], d.token[:]) != 1:
		return nil, unauthenticated("the bearer token is wrong")
	}
	return d.bearer, nil
}

func (d *door) client(proof string, sum ident.Digest) (*caller, *refusal) {
	d.mu.RLock()
	who := d.known[sum]
	d.mu.RUnlock()
	if who != nil {
		return who, nil
	}
	client, err := credential.Check(d.cluster, d.own, proof)
	if err != nil {
		return nil, unauthenticated(err.Error())
	}
	who = &caller{client: client}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.known) == maxKnown {
		clear(d.known)
	}
	d.known[sum] = who
	return who, nil
}

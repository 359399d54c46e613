package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Client is a client that computes its own approval tags.
type Client struct {
	// JobApprover, unless nil, approves each job that goes through a gateway.
	JobApprover *client.Approver

	Access   client.Access
	manifest *manifest.Manifest
	tagger   *approval.Tagger
	maker    *credential.Maker
	stamps   sync.Map // of ident.Stamp, by its text
	desks    sync.Map // by API and URL
	probes   sync.Map // of *jsonCaller, by URL
	pools    sync.Map // of chan net.Conn, by a balancer's URL
	writers  writers
}

// LoadClient reads the client's files. trust is for https URLs.
func LoadClient(manifestPath, secretPath string, trust *tls.Config) (*Client, error) {
	identity, identityErr := client.LoadIdentity(manifestPath, secretPath)
	m, manifestErr := manifest.Load(manifestPath)
	own, secretErr := secret.LoadClient(secretPath)
	if err := errors.Join(identityErr, manifestErr, secretErr); err != nil {
		return nil, err
	}
	tagger := approval.NewTagger(own, m)
	return &Client{Access: client.Access{Identity: identity, TLS: trust}, manifest: m, tagger: tagger, maker: credential.NewMaker(m, tagger)}, nil
}

// Dial implements [Dialer].
func (c *Client) Dial(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
	switch {
	case to.API == workload.SDK:
		return c.dialSDK(ctx, to, answers)
	case to.API == workload.GRPC:
		return c.dialUnary(ctx, to, c.dialGRPC, answers)
	case to.API == workload.JSON || to.API == workload.JSON2:
		return c.dialUnary(ctx, to, c.dialJSON, answers)
	case to.Session:
		return c.dialSession(ctx, to, answers)
	default:
		return client.OpenStream(ctx, to.URL, client.StreamConfig{Access: c.Access, OnAnswers: answers})
	}
}

// Probe implements [Dialer] by asking for a stamp, on a connection that it keeps.
func (c *Client) Probe(ctx context.Context, to Coordinator) error {
	address, err := url.Parse(to.URL)
	if err != nil {
		return err
	}
	kept, _ := c.probes.LoadOrStore(to.URL, &jsonCaller{client: c, address: address, idle: make(chan net.Conn, 1)})
	_, err = kept.(*jsonCaller).stamp(ctx)
	return err
}

func (c *Client) authorization(of credential.Subject) string { return c.maker.Header(of, time.Now()) }

func (c *Client) call(r *client.Request) *pb.Call {
	call := untagged(r)
	call.Tags = c.tags(r)
	return call
}

func untagged(r *client.Request) *pb.Call {
	call := &pb.Call{Ref: r.Ref, Key: r.Key.String(), RequestId: string(r.ID), Message: r.Message, Approval: r.Approval}
	if r.Path != "" {
		call.Path = &r.Path
	}
	return call
}

func (c *Client) tags(r *client.Request) []byte {
	text, name, _ := strings.Cut(string(r.ID), ".")
	stamp, known := c.stamps.Load(text)
	if !known {
		stamp, _ = ident.ParseStamp(text) // the coordinator refuses a bad one
		c.stamps.Store(strings.Clone(text), stamp)
	}
	id := ident.RequestID{Stamp: stamp.(ident.Stamp), Name: name}
	digest := approval.Sign(c.manifest.Cluster().ID, id, ident.Key(r.Key), r.Path, sha256.Sum256(r.Message))
	return c.tagger.AppendTags(make([]byte, 0, len(ident.Tags{})*len(ident.Tag{})), c.manifest, digest)
}

// connect opens a connection for an application protocol.
func (c *Client) connect(ctx context.Context, address *url.URL, protocol string) (net.Conn, error) {
	if address.Scheme != "https" {
		return new(net.Dialer).DialContext(ctx, "tcp", address.Host)
	}
	trust := cmp.Or(c.Access.TLS, &tls.Config{}).Clone()
	trust.NextProtos = []string{protocol}
	return (&tls.Dialer{Config: trust}).DialContext(ctx, "tcp", address.Host)
}

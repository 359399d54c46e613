package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// API is the way requests reach a coordinator.
type API string

// The APIs.
const (
	Stream API = "stream" // batches on the SDK's gRPC stream
	GRPC   API = "grpc"   // one gRPC call for each signature
	JSON   API = "json"   // one HTTP call for each signature
)

// Client is a client that computes its own approval tags.
type Client struct {
	Access   client.Access
	manifest *manifest.Manifest
	approver *approval.Approver
}

// LoadClient reads the client's files. trust is for https URLs.
func LoadClient(manifestPath, secretPath string, trust *tls.Config) (*Client, error) {
	identity, identityErr := client.LoadIdentity(manifestPath, secretPath)
	m, manifestErr := manifest.Load(manifestPath)
	own, secretErr := secret.LoadClient(secretPath)
	if err := errors.Join(identityErr, manifestErr, secretErr); err != nil {
		return nil, err
	}
	return &Client{client.Access{Identity: identity, TLS: trust}, m, approval.NewApprover(own, m)}, nil
}

// Keys makes n keys through one of the coordinators, or finds them if they exist.
func (c *Client) Keys(ctx context.Context, coordinators []Coordinator, n int) ([]client.KeyID, error) {
	cfg := client.Config{Access: c.Access, Timeout: time.Minute}
	for _, coordinator := range coordinators {
		cfg.Coordinators = append(cfg.Coordinators, coordinator.URL)
	}
	sdk, err := client.New(cfg)
	if err != nil {
		return nil, err
	}
	defer sdk.Close()
	labels := make([]string, n)
	for i := range labels {
		labels[i] = fmt.Sprintf("load-%08d", i)
	}
	keys, err := sdk.CreateKeys(ctx, "", labels, nil)
	ids := make([]client.KeyID, len(keys))
	for i, key := range keys {
		ids[i] = key.ID
	}
	return ids, err
}

// Dialer opens links of one API.
func (c *Client) Dialer(api API) (Dialer, error) {
	switch api {
	case Stream:
		return func(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
			return client.OpenStream(ctx, to.URL, client.StreamConfig{Access: c.Access, OnAnswers: answers})
		}, nil
	case GRPC:
		return c.unaryDialer(c.dialGRPC), nil
	case JSON:
		return c.unaryDialer(c.dialJSON), nil
	}
	return nil, fmt.Errorf("the API is %s, %s or %s, not %q", Stream, GRPC, JSON, api)
}

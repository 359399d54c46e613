package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"time"
	"unicode"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
)

const (
	// A fixed window turns off gRPC's probing, which costs a ping for each batch.
	flowWindow  = 1 << 20
	dialTimeout = 3 * time.Second
)

// Access is how a caller proves itself. Set Token or Identity.
type Access struct {
	// Token is the bearer token of a gateway: a coordinator that holds a client key.
	Token string
	// Identity approves each request here, so that no coordinator need be trusted.
	Identity *Identity
	// TLS is for https URLs. Nil trusts the system's roots.
	TLS *tls.Config
}

// Format hides the token from package fmt.
func (Access) Format(f fmt.State, _ rune) { fmt.Fprint(f, redacted) }

// LogValue hides the token from package slog.
func (Access) LogValue() slog.Value { return slog.StringValue(redacted) }

const redacted = "[redacted]"

func (a Access) check() error {
	token := strings.TrimSpace(a.Token)
	switch {
	case (token == "") == (a.Identity == nil):
		return errors.New("give either a gateway's token or a client identity")
	case strings.ContainsFunc(token, func(r rune) bool { return r < ' ' || r >= unicode.MaxASCII }):
		return errors.New("a token is one line of ASCII text")
	}
	return nil
}

// conn is a gRPC connection to one coordinator.
type conn struct {
	url    string
	access Access
	grpc   *grpc.ClientConn
	api    pb.SignerClient
	header string // Authorization
}

// dial starts no I/O.
func dial(address string, access Access) (*conn, error) {
	if err := access.check(); err != nil {
		return nil, err
	}
	target, secure, err := parseURL(address)
	if err != nil {
		return nil, err
	}
	transport := insecure.NewCredentials()
	if secure {
		transport = credentials.NewTLS(access.TLS)
	}
	cc, err := grpc.NewClient("passthrough:///"+target,
		grpc.WithTransportCredentials(transport),
		grpc.WithStaticStreamWindowSize(flowWindow),
		grpc.WithStaticConnWindowSize(4*flowWindow),
		grpc.WithDisableRetry(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: dialTimeout}),
	)
	if err != nil {
		return nil, err
	}
	return &conn{url: strings.TrimSpace(address), access: access, grpc: cc, api: pb.NewSignerClient(cc)}, nil
}

// parseURL takes http://host:port or https://host[:port].
func parseURL(address string) (target string, secure bool, err error) {
	u, err := url.Parse(strings.TrimSpace(address))
	if err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") || strings.Trim(u.Path, "/") != "" {
		return "", false, fmt.Errorf("a coordinator's URL is like https://host:port or http://127.0.0.1:port, not %q", address)
	}
	port := u.Port()
	if port == "" {
		port = u.Scheme
	}
	return net.JoinHostPort(u.Hostname(), port), u.Scheme == "https", nil
}

// introduce works out the Authorization header.
func (c *conn) introduce(ctx context.Context) error {
	if c.access.Identity == nil {
		c.header = "Bearer " + strings.TrimSpace(c.access.Token)
		return nil
	}
	coordinator, err := c.api.GetCoordinator(ctx, &pb.GetCoordinatorRequest{})
	if err != nil {
		return explain(c.url, err)
	}
	if c.header, err = c.access.Identity.credential(coordinator); err != nil {
		return &Refusal{Code: ErrDenied, Message: c.url + ": " + err.Error()}
	}
	return nil
}

// authorize adds the Authorization header to a call's context.
func (c *conn) authorize(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", c.header)
}

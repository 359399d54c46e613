package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"
	"unicode"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/trust/credential"
)

const (
	// A fixed window turns off gRPC's probing, which costs a ping for each batch.
	flowWindow  = 1 << 20
	dialTimeout = 3 * time.Second
	readBuffer  = 4 << 10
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

	following sync.Mutex
	followed  time.Time // when it was last asked for the manifest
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
	cc, err := grpc.NewClient("dns:///"+url.PathEscape(target), // which tries a name's addresses 250 ms apart
		grpc.WithDisableServiceConfig(),
		grpc.WithTransportCredentials(transport),
		grpc.WithStaticStreamWindowSize(flowWindow),
		grpc.WithStaticConnWindowSize(4*flowWindow),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{})),
		grpc.WithUnaryInterceptor(access.intercept),
		grpc.WithReadBufferSize(readBuffer),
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
	port := "80"
	if secure = u.Scheme == "https"; secure {
		port = "443"
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port)), secure, nil
}

// covering tells authorize which call a credential is for.
type covering struct {
	grpc.EmptyCallOption
	subject credential.Subject
}

// authorize adds the Authorization header to a call's context.
func (a Access) authorize(ctx context.Context, subject credential.Subject) context.Context {
	if a.Identity == nil {
		return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+strings.TrimSpace(a.Token))
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", a.Identity.chain.Load().maker.Header(subject, time.Now()))
}

// intercept gives each try of a unary call a credential of its own.
func (a Access) intercept(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	// What the caller's context carries for its own services is not for a coordinator.
	ctx = metadata.NewOutgoingContext(ctx, nil)
	for _, option := range options {
		if c, ok := option.(covering); ok {
			ctx = a.authorize(ctx, c.subject)
		}
	}
	return invoke(ctx, method, request, reply, cc, options...)
}

// explainOpening is explain for a stream that was not accepted. It asks a
// coordinator that denies an identity whether their manifests differ.
func (c *conn) explainOpening(ctx context.Context, err error) error {
	err = explain(c.url, err)
	// An opening carries no request, so nothing that a caller gave can be invalid.
	if no, ok := errors.AsType[*Refusal](err); ok && no.Code == ErrInvalid {
		return retry(c.url, errors.New(no.Message))
	}
	if c.access.Identity == nil || !errors.Is(err, ErrDenied) {
		return err
	}
	if coordinator, failed := c.api.GetCoordinator(ctx, &pb.GetCoordinatorRequest{}); failed == nil {
		if why := c.access.Identity.mismatch(coordinator); why != nil {
			return &Refusal{Code: ErrDenied, Message: c.url + ": " + why.Error()}
		}
	}
	return err
}

package line

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

const (
	// A fixed window turns off gRPC's probing, which costs a ping for each batch.
	flowWindow = 1 << 20
	// DialTimeout is how long a coordinator gets to accept a connection or a stream, or to answer a keepalive.
	DialTimeout = 3 * time.Second
	readBuffer  = 4 << 10
)

// Access is how a caller proves itself: by a gateway's token, or else by an identity.
type Access struct {
	Token    func() string // a function, which nothing prints
	Identity *Identity
	TLS      *tls.Config
	Dial     Dialer // nil: gRPC's own, which heeds HTTPS_PROXY
}

// Dialer connects to an address.
type Dialer = func(ctx context.Context, address string) (net.Conn, error)

// Conn is a gRPC connection to one coordinator.
type Conn struct {
	url     string
	access  Access
	grpc    *grpc.ClientConn
	sockets *sockets
	API     pb.SignerClient

	following sync.Mutex
	followed  time.Time // when it was last asked for the manifest
}

// dial starts no I/O.
func dial(address string, access Access, patience time.Duration) (*Conn, error) {
	target, secure, err := ParseURL(address)
	if err != nil {
		return nil, err
	}
	transport := insecure.NewCredentials()
	if secure {
		transport = credentials.NewTLS(access.TLS)
	}
	sockets := watchSockets(transport)
	cc, err := grpc.NewClient("dns:///"+url.PathEscape(target), // which tries a name's addresses 250 ms apart
		grpc.WithDisableServiceConfig(),
		grpc.WithContextDialer(access.Dial),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: cmp.Or(patience, 20*time.Second)}),
		grpc.WithTransportCredentials(sockets),
		grpc.WithStaticStreamWindowSize(flowWindow),
		grpc.WithStaticConnWindowSize(4*flowWindow),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{})),
		grpc.WithUnaryInterceptor(access.intercept),
		grpc.WithReadBufferSize(readBuffer),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: DialTimeout}),
	)
	if err != nil {
		return nil, err
	}
	return &Conn{url: strings.TrimSpace(address), access: access, grpc: cc, sockets: sockets, API: pb.NewSignerClient(cc)}, nil
}

// ParseURL takes http://host:port or https://host[:port].
func ParseURL(address string) (target string, secure bool, err error) {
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

// Covering tells authorize which call a credential is for.
type Covering struct {
	grpc.EmptyCallOption
	Subject credential.Subject
}

// authorize adds the Authorization header to a call's context.
func (a Access) authorize(ctx context.Context, subject credential.Subject) context.Context {
	if a.Identity == nil {
		return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+strings.TrimSpace(a.Token()))
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", a.Identity.chain.Load().maker.Header(subject, time.Now()))
}

// Traceparent is the key under which a context has the header of that name.
type Traceparent struct{}

// intercept gives each try of a unary call a credential of its own.
func (a Access) intercept(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	// What the caller's context carries for its own services is not for a coordinator.
	ctx = metadata.NewOutgoingContext(ctx, nil)
	if parent, traced := ctx.Value(Traceparent{}).(string); traced {
		ctx = metadata.AppendToOutgoingContext(ctx, "traceparent", parent)
	}
	if IsToFreeze(ctx) {
		ctx = metadata.AppendToOutgoingContext(ctx, service.ToFreezeHeader, "1")
	}
	for _, option := range options {
		if c, ok := option.(Covering); ok {
			ctx = a.authorize(ctx, c.Subject)
		}
	}
	return invoke(ctx, method, request, reply, cc, options...)
}

// explainOpening is explain for a stream that was not accepted. It asks a
// coordinator that denies an identity whether their manifests differ.
func (c *Conn) explainOpening(ctx context.Context, err error) error {
	err = Explain(c.url, err)
	// An opening carries no request, so nothing that a caller gave can be invalid.
	if no, ok := errors.AsType[*Refusal](err); ok && no.Code == errInvalid {
		return Retry(c.url, errors.New(no.Message))
	}
	if c.access.Identity == nil || !errors.Is(err, errDenied) {
		return err
	}
	if coordinator, failed := c.API.GetCoordinator(ctx, &pb.GetCoordinatorRequest{}); failed == nil {
		if why := c.access.Identity.mismatch(coordinator); why != nil {
			return &Refusal{Code: errDenied, Message: c.url + ": " + why.Error()}
		}
	}
	return err
}

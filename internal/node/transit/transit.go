// Package transit serves the part of Vault Transit's HTTP API that concerns
// Ed25519 keys. Replies and errors have Vault's shapes. What Vault would do and
// oncesig cannot is refused by name.
package transit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// Cluster is the cluster as one authenticated client may use it. A key's name is
// its label in the gateway's default group. Refusals are, or wrap, a *service.Refusal.
type Cluster interface {
	Create(ctx context.Context, name string) (ident.Key, error)
	// Read asks the parties, and refuses a disabled key. Find may answer from memory.
	Read(ctx context.Context, name string) (ident.Key, error)
	Find(ctx context.Context, name string) (ident.Key, error)
	// List returns a page of names, and the cursor of the next.
	List(ctx context.Context, cursor string) (names []string, next string, _ error)
	// Sign signs each of one or more messages: once for all with a job store, and otherwise anew.
	Sign(ctx context.Context, key ident.Key, messages [][]byte) ([]Signed, error)
}

// Signed is the outcome of one message.
type Signed struct {
	RequestID string
	Signature []byte
	Err       error
}

// Request is an HTTP request whose caller has been authenticated.
type Request struct {
	Method string
	URL    *url.URL
	Header http.Header
	Body   []byte
	Token  string
	Client ident.Client // in whose name the token signs
	Turn   Turn         // the client's
	// ReadOnly, if set, refuses every POST and PUT under the mount but those that verify.
	ReadOnly error
}

// Reply is an HTTP status and a JSON body.
type Reply struct {
	Status int
	Body   []byte
}

const mount = "/v1/transit/"

// TokenHeader carries a Vault client's token.
const TokenHeader = "X-Vault-Token"

// Prefixes begin the paths that are Vault's. Outside the mount, only the
// token's own calls and the [Probes] are served.
var Prefixes = []string{mount, "/v1/sys/", "/v1/auth/"}

// Serve answers a request for a path under one of the [Prefixes].
func Serve(ctx context.Context, c Cluster, r *Request) Reply {
	reply, err := route(ctx, c, r)
	if err != nil {
		return Refuse(err)
	}
	return reply
}

func checkHeaders(h http.Header) error {
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key"} {
		if len(h.Values(name)) > 0 { // even an empty one shows that its sender counts on it
			return badRequest("the header %s is not supported", name)
		}
	}
	return cmp.Or(
		option(strings.Trim(h.Get("X-Vault-Namespace"), "/")).only("X-Vault-Namespace", "root"),
		option(h.Get("X-Vault-Wrap-TTL")).only("X-Vault-Wrap-TTL"),
	)
}

func route(ctx context.Context, c Cluster, r *Request) (Reply, error) {
	if err := checkHeaders(r.Header); err != nil {
		return Reply{}, err
	}
	if reply, ok := tokenCalls[r.URL.Path]; ok {
		return reply(r)
	}
	query, method := r.URL.Query(), r.Method
	if list := query.Get("list"); method == http.MethodGet && (list == "true" || list == "1") {
		method = "LIST"
		query.Del("list")
	}
	for name := range query {
		return Reply{}, badRequest("the query parameter %.64q is not supported", name)
	}
	// A slash in a name is escaped, so the path is split before it is unescaped.
	parts := strings.Split(strings.TrimSuffix(strings.TrimPrefix(r.URL.EscapedPath(), mount), "/"), "/")
	for i := range parts {
		parts[i], _ = url.PathUnescape(parts[i]) // EscapedPath is well-formed
	}
	switch what, write := parts[0], method == http.MethodPost || method == http.MethodPut; {
	case write && what != "verify" && r.ReadOnly != nil:
		return Reply{}, r.ReadOnly
	case what == "keys" && len(parts) == 1:
		if method == "LIST" {
			return list(ctx, c)
		}
	case what == "keys" && len(parts) == 2 && write:
		return create(ctx, c, parts[1], r)
	case what == "keys" && len(parts) == 2:
		if method == http.MethodGet {
			return read(ctx, c, parts[1])
		}
	case what == "sign" && (len(parts) == 2 || len(parts) == 3):
		if write {
			return sign(ctx, c, parts[1], parts[2:], r)
		}
	case what == "verify" && (len(parts) == 2 || len(parts) == 3):
		if write {
			return verify(ctx, c, parts[1], parts[2:], r)
		}
	default:
		return Reply{}, &failure{http.StatusNotFound, fmt.Sprintf("unsupported path %.200q: oncesig serves transit/keys, transit/sign and transit/verify", r.URL.Path)}
	}
	return Reply{}, &failure{http.StatusMethodNotAllowed, fmt.Sprintf("unsupported operation %.16q on %.200q", method, r.URL.Path)}
}

// failure is an error with its HTTP status. With no text, its list of errors is empty.
type failure struct {
	status int
	text   string
}

func (f *failure) Error() string { return f.text }

var errNothingThere = &failure{status: http.StatusNotFound}

func badRequest(format string, args ...any) error {
	return &failure{http.StatusBadRequest, fmt.Sprintf(format, args...)}
}

func refusedAs(err error, code service.Code) bool {
	no, ok := errors.AsType[*service.Refusal](err)
	return ok && no.Code == code
}

// Refuse gives an error in Vault's shape. Vault's clients retry a 503.
func Refuse(err error) Reply {
	f, ok := errors.AsType[*failure](err)
	switch {
	case ok:
	case refusedAs(err, service.Denied):
		f = &failure{http.StatusForbidden, "permission " + err.Error()}
	case refusedAs(err, service.Invalid), refusedAs(err, service.UnknownKey):
		f = &failure{http.StatusBadRequest, err.Error()}
	default:
		f = &failure{http.StatusServiceUnavailable, err.Error()}
	}
	texts := []string{}
	if f.text != "" {
		texts = append(texts, f.text)
	}
	return Reply{f.status, encode(map[string][]string{"errors": texts})}
}

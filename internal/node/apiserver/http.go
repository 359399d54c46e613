package apiserver

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// route is one thing that HTTP callers can ask for.
type route struct {
	method string
	path   string
	prefix bool // it takes every path that begins so
	public bool // it needs no caller
	dialect
	// serve is called once the caller is admitted and the body read, and must not wait.
	// In some turn of the connection it calls x.finish.
	serve func(x *exchange, body []byte)
}

// dialect is how a family of routes is told who calls, and how it says no.
type dialect struct {
	authorization func(http.Header) string
	refuse        func(http.ResponseWriter, *refusal)
}

var native = dialect{func(h http.Header) string { return h.Get("Authorization") }, writeRefusal}

// router takes each HTTP request through the door to its route. It matches paths
// itself, because http.ServeMux rewrites those with "//" or "..", which a name may hold.
type router struct {
	api    *api
	routes []route // the first that matches serves
}

func newRouter(a *api) *router {
	return &router{api: a, routes: slices.Concat(schemaRoutes(a), probeRoutes(a), transitRoutes(a))}
}

// schemaRoutes serves each unary method as JSON, at the place that its annotation gives.
func schemaRoutes(a *api) (routes []route) {
	methods := pb.File_oncesig_v1_signer_proto.Services().Get(0).Methods()
	for _, m := range pb.Signer_ServiceDesc.Methods {
		options := methods.ByName(protoreflect.Name(m.MethodName)).Options()
		rule := proto.GetExtension(options, annotations.E_Http).(*annotations.HttpRule)
		r := route{method: http.MethodGet, path: rule.GetGet(), dialect: native}
		if rule.GetPost() != "" {
			r.method, r.path = http.MethodPost, rule.GetPost()
		}
		var field string // that the rest of the path fills
		r.path, field, r.prefix = strings.Cut(strings.TrimSuffix(r.path, "}"), "{")
		name := "/" + pb.Signer_ServiceDesc.ServiceName + "/" + m.MethodName
		r.public, r.serve = public(name), asJSON(a, a.unaryAt(name, m.Handler), r.path, field)
		routes = append(routes, r)
	}
	return routes
}

func asJSON(a *api, start unary, path, field string) func(*exchange, []byte) {
	return func(x *exchange, body []byte) {
		r := x.request
		start(x.pass, func(request proto.Message, unreadable faults) error {
			var no *refusal
			switch {
			case r.Method == http.MethodGet:
				no = bindURL(request, r.URL.RawQuery, field, strings.TrimPrefix(r.URL.Path, path))
			case r.URL.RawQuery != "":
				no = invalid("query", "a POST takes its fields in a JSON body")
			default:
				no = bindJSON(request, body, unreadable)
			}
			if no != nil {
				return a.stamped(no)
			}
			return nil
		}, func(reply proto.Message, err error) {
			if err != nil {
				x.finish(refusalOf(err))
				return
			}
			writeJSON(x.reply(), http.StatusOK, reply)
			x.finish(nil)
		})
	}
}

// probeRoutes answer any method, since balancers probe with HEAD and OPTIONS too.
func probeRoutes(a *api) []route {
	probe := func(path string, trouble func() string) route {
		return route{path: path, public: true, dialect: native, serve: func(x *exchange, _ []byte) {
			if why := trouble(); why != "" {
				x.finish(refuse(service.Retry, why))
				return
			}
			x.reply().Header().Set("Content-Type", "text/plain; charset=utf-8")
			_, _ = io.WriteString(x.reply(), "ok\n")
			x.finish(nil)
		}}
	}
	return []route{probe("/healthz", func() string { return "" }), probe("/readyz", a.unready)}
}

// serve may wait only for the request's body.
func (rt *router) serve(x *exchange) {
	r := x.request
	to, no := rt.find(x)
	if no == nil {
		x.dialect = &to.dialect
		x.pass, no = x.wire.admit(to.authorization(r.Header), to.public, atWork)
	}
	if no != nil {
		x.finish(no)
		return
	}
	x.pass.idempotencyKey = first(r.Header, "Idempotency-Key", "X-Idempotency-Key")
	var body []byte
	if !to.public {
		if body, no = readBody(x.pass, r); no != nil {
			x.finish(rt.api.stamped(no))
			return
		}
	}
	to.serve(x, body)
}

// readBody takes room for the whole body before it reads any.
func readBody(p *pass, r *http.Request) ([]byte, *refusal) {
	if r.ContentLength > pb.MaxRequestBytes {
		return nil, tooLarge()
	}
	// One of unknown length gets room as it grows.
	body, size := []byte(nil), cmp.Or(int(r.ContentLength)+1, freeBytes)
	for ; len(body) <= pb.MaxRequestBytes; size = min(2*size, pb.MaxRequestBytes+1) {
		if no := p.read(size - len(body)); no != nil {
			return nil, no
		}
		for body = append(make([]byte, 0, size), body...); len(body) < size; {
			n, err := r.Body.Read(body[len(body):size])
			switch body = body[:len(body)+n]; {
			case err == io.EOF && len(body) <= pb.MaxRequestBytes:
				return body, nil
			case err != nil && err != io.EOF:
				return nil, errCutShort()
			}
		}
	}
	return nil, tooLarge()
}

func tooLarge() *refusal {
	return invalid("body", "the limit is %d bytes, and that for a message is %d", pb.MaxRequestBytes, ident.MaxMessage).
		withHTTP(http.StatusRequestEntityTooLarge)
}

func headersTooLarge() *refusal {
	return invalid("headers", "the limit is %d bytes", maxHeaderBytes).withHTTP(http.StatusRequestHeaderFieldsTooLarge)
}

// errCutShort is not invalid: the network may be why, and the same request may yet be signed.
func errCutShort() *refusal {
	return refuse(service.Retry, "the request was cut short, or took over "+readTimeout.String()+" to arrive")
}

func cutShort(err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	return network || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

func (rt *router) find(x *exchange) (*route, *refusal) {
	r := x.request
	var allowed []string
	for i := range rt.routes {
		to := &rt.routes[i]
		if rest, found := strings.CutPrefix(r.URL.Path, to.path); !found || (!to.prefix && rest != "") {
			continue
		}
		if to.method == r.Method || to.method == "" {
			return to, nil
		}
		allowed = append(allowed, to.method)
	}
	if allowed == nil {
		return nil, invalid("path", "there is nothing at %.200q", r.URL.Path).withHTTP(http.StatusNotFound)
	}
	x.reply().Header().Set("Allow", strings.Join(allowed, ", "))
	return nil, invalid("method", "this path takes %s", strings.Join(allowed, " or ")).withHTTP(http.StatusMethodNotAllowed)
}

func writeRefusal(w http.ResponseWriter, no *refusal) {
	switch no.http {
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, no.http, no.body)
}

var jsonType, noStore = []string{"application/json"}, []string{"no-store"}

func writeJSON(w http.ResponseWriter, status int, reply proto.Message) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = jsonType, noStore
	w.WriteHeader(status)
	_, _ = w.Write(append(appendJSON(make([]byte, 0, 384), reply), '\n')) // the client has gone, and will ask again
}

package apiserver

import (
	"io"
	"net/http"
	"strings"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/connections"
	"keelway.example/oncesig/internal/node/apiserver/handlers"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

var native = connections.Dialect{Authorization: func(x *connections.Exchange) string { return x.Authorization }, Refuse: writeRefusal}

// schemaRoutes serves each unary method as JSON, at the place that its annotation gives.
func (s *Server) schemaRoutes() (routes []connections.Route) {
	methods := pb.File_oncesig_v1_signer_proto.Services().Get(0).Methods()
	for _, m := range pb.Signer_ServiceDesc.Methods {
		options := methods.ByName(protoreflect.Name(m.MethodName)).Options()
		rule := proto.GetExtension(options, annotations.E_Http).(*annotations.HttpRule)
		r := connections.Route{Name: m.MethodName, Method: http.MethodGet, Path: rule.GetGet(), Dialect: native}
		if rule.GetPost() != "" {
			r.Method, r.Path = http.MethodPost, rule.GetPost()
		}
		var field string // that the rest of the path fills
		r.Path, field, r.Prefix = strings.Cut(strings.TrimSuffix(r.Path, "}"), "{")
		name := "/" + pb.Signer_ServiceDesc.ServiceName + "/" + m.MethodName
		r.Public, r.Serve = connections.Public(name), asJSON(s.api, s.unaryAt(name, m.Handler), r.Path, field)
		r.Reads = connections.Reads(name)
		r.Borrows = name == pb.Signer_Sign_FullMethodName
		routes = append(routes, r)
	}
	return routes
}

func asJSON(a *handlers.API, start unary, path, field string) func(*connections.Exchange, []byte) {
	return func(x *connections.Exchange, body []byte) {
		r := x.Request
		start(x.Pass, func(request proto.Message, unreadable handlers.Faults) error {
			var no *refusal.Refusal
			switch {
			case r.Method == http.MethodGet:
				no = bindURL(request, r.URL.RawQuery, field, strings.TrimPrefix(r.URL.Path, path))
			case r.URL.RawQuery != "":
				no = refusal.Invalid("query", "a POST takes its fields in a JSON body")
			default:
				no = bindJSON(request, body, unreadable)
			}
			if no != nil {
				return a.Stamped(no)
			}
			return nil
		}, func(reply proto.Message, err error) {
			if err != nil {
				x.Finish(refusal.Of(err))
				return
			}
			writeJSON(x.Reply(), http.StatusOK, reply)
			x.Finish(nil)
		})
	}
}

// probeRoutes answer any method, since balancers probe with HEAD and OPTIONS too.
func (s *Server) probeRoutes() []connections.Route {
	probe := func(path string, ready bool) connections.Route {
		return connections.Route{Path: path, Public: true, Probe: true, Dialect: native, Serve: func(x *connections.Exchange, _ []byte) {
			if why := s.api.Unhealthy(ready, x.Request.URL.Query()); why != "" {
				x.Finish(refusal.New(service.Retry, why))
				return
			}
			x.Reply().Header().Set("Content-Type", "text/plain; charset=utf-8")
			_, _ = io.WriteString(x.Reply(), "ok\n")
			x.Finish(nil)
		}}
	}
	return []connections.Route{probe("/healthz", false), probe("/readyz", true)}
}

func writeRefusal(w *connections.Reply, no *refusal.Refusal) {
	switch no.HTTP {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, no.HTTP, no.Body)
}

var jsonType, noStore = []string{"application/json"}, []string{"no-store"}

func writeJSON(w *connections.Reply, status int, reply proto.Message) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = jsonType, noStore
	w.WriteHeader(status)
	_, _ = w.Write(append(appendJSON(w.AvailableBuffer(), reply), '\n')) // the client has gone, and will ask again
}

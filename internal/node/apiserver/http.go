package apiserver

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
)

// endpoint is one unary method of the schema, at the place that its annotation gives.
type endpoint struct {
	method  string
	path    string // without the variable
	field   string // that the rest of the path fills, if any
	public  bool
	handler grpc.MethodHandler
}

// router serves the schema's unary methods as JSON. It matches paths itself,
// because http.ServeMux rewrites those with "//" or "..", which a name may hold.
type router struct {
	api       *api
	endpoints []endpoint
}

func newRouter(a *api) *router {
	r := &router{api: a}
	methods := pb.File_oncesig_v1_signer_proto.Services().Get(0).Methods()
	for _, m := range pb.Signer_ServiceDesc.Methods {
		options := methods.ByName(protoreflect.Name(m.MethodName)).Options()
		rule := proto.GetExtension(options, annotations.E_Http).(*annotations.HttpRule)
		e := endpoint{method: http.MethodGet, path: rule.GetGet(), handler: m.Handler}
		if rule.GetPost() != "" {
			e.method, e.path = http.MethodPost, rule.GetPost()
		}
		e.path, e.field, _ = strings.Cut(strings.TrimSuffix(e.path, "}"), "{")
		e.public = strings.HasSuffix(pb.Signer_GetCoordinator_FullMethodName, "/"+m.MethodName)
		r.endpoints = append(r.endpoints, e)
	}
	return r
}

func (rt *router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/healthz":
		_, _ = io.WriteString(w, "ok\n")
	case "/readyz":
		if !rt.api.signer.Ready() {
			rt.refuse(w, refuse(service.Retry, "a signature would not succeed now; /v1/status says why"))
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	default:
		reply, no := rt.call(w, r)
		if no != nil {
			rt.refuse(w, no)
			return
		}
		writeJSON(w, http.StatusOK, protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}, reply)
	}
}

func (rt *router) call(w http.ResponseWriter, r *http.Request) (proto.Message, *refusal) {
	e, no := rt.find(w, r)
	if no != nil {
		return nil, no
	}
	ctx := r.Context()
	if !e.public {
		// Before the body, so that a stranger's is never parsed.
		who, no := rt.api.door.check(r.Header.Get("Authorization"))
		if no != nil {
			return nil, no
		}
		ctx = context.WithValue(ctx, admitted{}, who)
	}
	reply, err := e.handler(rt.api, ctx, func(request any) error {
		if no := e.bind(request.(proto.Message), w, r); no != nil {
			return rt.api.stamped(no)
		}
		return nil
	}, nil)
	if err != nil {
		return nil, refusalOf(err)
	}
	return reply.(proto.Message), nil
}

func (rt *router) find(w http.ResponseWriter, r *http.Request) (*endpoint, *refusal) {
	var allowed []string
	for i := range rt.endpoints {
		e := &rt.endpoints[i]
		if rest, found := strings.CutPrefix(r.URL.Path, e.path); !found || (e.field == "" && rest != "") {
			continue
		}
		if e.method == r.Method {
			return e, nil
		}
		allowed = append(allowed, e.method)
	}
	if allowed == nil {
		return nil, invalid("path", "there is nothing at %.200q", r.URL.Path).withHTTP(http.StatusNotFound)
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	return nil, invalid("method", "this path takes %s", strings.Join(allowed, " or ")).withHTTP(http.StatusMethodNotAllowed)
}

func (rt *router) refuse(w http.ResponseWriter, no *refusal) {
	switch no.http {
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, no.http, protojson.MarshalOptions{UseProtoNames: true}, no.body)
}

func writeJSON(w http.ResponseWriter, status int, options protojson.MarshalOptions, reply proto.Message) {
	// protojson varies its spacing from build to build, which would break scripts.
	var body bytes.Buffer
	text, err := options.Marshal(reply)
	if err == nil {
		body.Grow(len(text) + 1)
		err = json.Compact(&body, text)
	}
	if err != nil {
		status = http.StatusInternalServerError
		body.WriteString(`{"code":"retry","message":"the reply could not be encoded"}`)
	}
	body.WriteByte('\n')
	header := w.Header()
	header["Content-Type"] = []string{"application/json"}
	header["Content-Length"] = []string{strconv.Itoa(body.Len())}
	header["Cache-Control"] = []string{"no-store"}
	w.WriteHeader(status)
	_, _ = w.Write(body.Bytes()) // the client has gone, and will ask again
}

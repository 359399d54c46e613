package apiserver

import (
	"context"
	"net/http"
	"strings"

	"keelway.example/oncesig/internal/node/apiserver/connections"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/node/transit"
	"keelway.example/oncesig/internal/protocol/service"
)

// transitRoutes serve Vault's clients, whose token is a gateway's.
func (s *Server) transitRoutes() (routes []connections.Route) {
	vault := connections.Dialect{
		Authorization: func(x *connections.Exchange) string {
			if token := x.Request.Header.Get(transit.TokenHeader); token != "" {
				return "Bearer " + token
			}
			return x.Authorization
		},
		Refuse: func(w *connections.Reply, no *refusal.Refusal) {
			reply := transit.Refuse(no.Cause())
			if no.HTTP == http.StatusRequestEntityTooLarge {
				reply.Status = no.HTTP
			}
			writeTransit(w, reply)
		},
	}
	var turns transit.Turns
	serve := func(x *connections.Exchange, body []byte) {
		if x.Pass.Tagger == nil {
			x.Finish(refusal.New(service.Denied, "Vault's API needs a gateway, and its token"))
			return
		}
		if no := s.api.NeedsEd25519("Vault's API"); no != nil {
			x.Finish(no)
			return
		}
		s.crew.Go(func() {
			r := x.Request
			_, token, _ := strings.Cut(vault.Authorization(x), " ")
			call := &transit.Request{
				Method: r.Method, URL: r.URL, Header: r.Header, Body: body,
				Token: strings.TrimSpace(token), Client: x.Pass.Client, Turn: turns.Of(x.Pass.Client),
			}
			if no := x.Pass.MayChange(); no != nil {
				call.ReadOnly = no.Cause()
			}
			reply := transit.Serve(x.Pass.Into(context.Background()), s.api.Transit(), call)
			x.Pass.Post(func() {
				writeTransit(x.Reply(), reply)
				x.Finish(nil)
			})
		})
	}
	for path, probe := range transit.Probes {
		answer := func(x *connections.Exchange, _ []byte) {
			writeTransit(x.Reply(), probe(s.api.TransitState(), x.Request.URL.Query()))
			x.Finish(nil)
		}
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			routes = append(routes, connections.Route{Method: method, Path: path, Public: true, Dialect: vault, Serve: answer})
		}
	}
	for _, path := range transit.Prefixes {
		routes = append(routes, connections.Route{Name: "Transit", Path: path, Prefix: true, Reads: true, Dialect: vault, Serve: serve})
	}
	return routes
}

func writeTransit(w *connections.Reply, reply transit.Reply) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = jsonType, noStore
	w.WriteHeader(reply.Status)
	_, _ = w.Write(reply.Body) // the client has gone
}

package apiserver

import (
	"context"
	"net/http"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/transit"
	"keelway.example/oncesig/internal/protocol/service"
)

// transitRoutes serve Vault's clients, whose token is a gateway's.
func transitRoutes(a *api) (routes []route) {
	vault := dialect{
		authorization: func(h http.Header) string {
			if token := h.Get(transit.TokenHeader); token != "" {
				return "Bearer " + token
			}
			return h.Get("Authorization")
		},
		refuse: func(w http.ResponseWriter, no *refusal) {
			reply := transit.Refuse(no.cause())
			if no.http == http.StatusRequestEntityTooLarge {
				reply.Status = no.http
			}
			writeTransit(w, reply)
		},
	}
	serve := func(x *exchange, body []byte) {
		if x.pass.tagger == nil {
			x.finish(refuse(service.Denied, "Vault's API needs a gateway, and its token"))
			return
		}
		a.crew.Go(func() {
			r := x.request
			reply := transit.Serve(x.pass.into(context.Background()), forTransit{a}, &transit.Request{Method: r.Method, URL: r.URL, Header: r.Header, Body: body})
			x.pass.post(func() {
				writeTransit(x.reply(), reply)
				x.finish(nil)
			})
		})
	}
	for _, path := range transit.Prefixes {
		routes = append(routes, route{path: path, prefix: true, dialect: vault, serve: serve})
	}
	return routes
}

func writeTransit(w http.ResponseWriter, reply transit.Reply) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = jsonType, noStore
	w.WriteHeader(reply.Status)
	_, _ = w.Write(reply.Body) // the client has gone
}

func (r *refusal) cause() error {
	return &service.Refusal{Code: service.Code(r.body.Code), Message: r.body.Message}
}

// forTransit is the API in the terms of package transit.
type forTransit struct{ *api }

func (a forTransit) Create(ctx context.Context, name string) (ident.Key, error) {
	made, err := askKeys(ctx, a.api, service.CreateKeys{Group: service.DefaultGroup, Labels: []string{pb.Label(name)}}, nil, a.keys.Create)
	if err != nil {
		return ident.Key{}, refusalOf(err).cause()
	}
	return live(made.Keys[0])
}

func (a forTransit) Read(ctx context.Context, name string) (ident.Key, error) {
	key, err := askKeys(ctx, a.api, service.FindKey{Group: service.DefaultGroup, Label: pb.Label(name)}, nil, a.keys.Find)
	if err != nil {
		return ident.Key{}, refusalOf(err).cause()
	}
	return live(key)
}

// live refuses a disabled key, since Vault's shape has no place to say so.
func live(key service.KeyInfo) (ident.Key, error) {
	if key.Disabled {
		return ident.Key{}, &service.Refusal{Code: service.Denied, Message: "the operators have disabled this key"}
	}
	return key.ID, nil
}

func (a forTransit) Find(ctx context.Context, name string) (ident.Key, error) {
	key, no := a.labelled(ctx, nil, name)
	if no != nil {
		return key, no.cause()
	}
	return key, nil
}

func (a forTransit) List(ctx context.Context, cursor string) (names []string, next string, _ error) {
	page, err := a.ListKeys(ctx, &pb.ListKeysRequest{Group: new(service.DefaultGroup), Cursor: cursor, Limit: service.MaxPage})
	if err != nil {
		return nil, "", refusalOf(err).cause()
	}
	for _, key := range page.Keys {
		if !key.Disabled {
			names = append(names, key.Label)
		}
	}
	return names, page.Next, nil
}

func (a forTransit) Sign(ctx context.Context, key ident.Key, messages [][]byte) ([]transit.Signed, error) {
	batch, id := &pb.SignBatchRequest{Requests: make([]*pb.SignRequest, len(messages))}, key.String()
	for i, message := range messages {
		batch.Requests[i] = &pb.SignRequest{Key: id, Message: message}
	}
	reply, err := a.SignBatch(ctx, batch)
	if err != nil {
		return nil, refusalOf(err).cause()
	}
	signed := make([]transit.Signed, len(messages))
	for i, r := range reply.Results {
		if signed[i] = (transit.Signed{RequestID: r.RequestId, Signature: r.Signature}); r.Refusal != nil {
			signed[i].Err = (&refusal{body: r.Refusal}).cause()
		}
	}
	return signed, nil
}

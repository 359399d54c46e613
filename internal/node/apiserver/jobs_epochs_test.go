package apiserver_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// firstEpochOnly stands in for a successor whose parties are down.
type firstEpochOnly struct{ service.Keys }

func (f firstEpochOnly) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	if a.Epoch != 0 {
		return nil, &service.Refusal{Code: service.Retry}
	}
	return f.Keys.FindAll(ctx, r, a)
}

func (f firstEpochOnly) Find(ctx context.Context, r service.FindKey, a service.Approval) (service.KeyInfo, error) {
	if a.Epoch != 0 {
		return service.KeyInfo{}, &service.Refusal{Code: service.Retry}
	}
	return f.Keys.Find(ctx, r, a)
}

func (f firstEpochOnly) Get(ctx context.Context, r service.GetKey, a service.Approval) (service.KeyInfo, error) {
	if a.Epoch != 0 {
		return service.KeyInfo{}, &service.Refusal{Code: service.Retry}
	}
	return f.Keys.Get(ctx, r, a)
}

func TestJobsGoOnInTheOldEpochWhileItsSuccessorIsDown(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"), func(cfg *apiserver.Config) {
		cfg.Keys, cfg.Freezer = firstEpochOnly{cfg.Keys}, nil // a repeated job reads no group's freezes
	})
	next, err := r.cluster.Succeed(rand.NewChaCha8([32]byte{2}), 4, 7, r.cluster.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	r.Server.SetManifest(next.Manifest)
	for range 2 {
		r.wantSignature(r.do("POST", "/v1/sign", r.hi(`"job":"payout"`)), []byte("hi"))
		r.wantIn(r.do("POST", "/v1/transit/sign/first", `{"input":"aGk="}`), "vault:v1:")
	}
	r.wantIn(r.do("GET", "/v1/keys?label=first", ""), `"label":"first"`)
	r.wantIn(r.do("GET", "/v1/keys/"+r.key.String()+"?path=a", ""), `"path":"a"`)
	r.wantIn(r.do("GET", "/v1/transit/keys/first", ""), "ed25519")
	r.wantIn(r.do("GET", "/v1/keys?label=later", ""), `"code":"retry"`)
	r.wantIn(r.do("POST", "/v1/sign", `{"job":"new","label":"made by the successor","message":"aGk="}`), `"code":"retry"`)
}

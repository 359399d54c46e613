package apiserver_test

import (
	"context"
	"net/http"
	"testing"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
)

type lostStore struct{ jobs.Store }

func (lostStore) Swap(context.Context, string, []store.Write) ([]store.Row, error) {
	return nil, store.ErrLost
}

func TestABatchThatTheStoreFailsWhollyHasAStatusThatBalancersRetry(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"), func(cfg *apiserver.Config) { cfg.Jobs = lostStore{cfg.Jobs} })
	job := r.hi(`"job":"payout"`)
	for _, c := range []struct {
		path, body string
		status     int
	}{
		{"/v1/sign/batch", `{"requests":[` + job + `,` + job + `]}`, http.StatusServiceUnavailable},
		{"/v1/sign/batch", `{"requests":[` + job + `,{"job":"no key"}]}`, http.StatusOK},
		{"/v1/transit/sign/first", `{"batch_input":[{"input":"aGk="}]}`, http.StatusServiceUnavailable},
	} {
		got := r.do("POST", c.path, c.body)
		if r.wantIn(got, "accept-loss"); got.status != c.status {
			t.Errorf("%s got status %d", c.body, got.status)
		}
	}
}

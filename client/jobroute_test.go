package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// silentStore is a database whose link drops every packet.
type silentStore struct{ *apitest.JobStore }

func (silentStore) Swap(ctx context.Context, _ string, _ []store.Write) ([]store.Row, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// offerJobs begins one in each gap, and counts those that are signed, and those of them that are late.
func offerJobs(t *testing.T, jobs *client.GatewayJobs, key client.KeyID, n int, gap time.Duration) (signed, late int64) {
	t.Helper()
	var calls sync.WaitGroup
	var all, slow atomic.Int64
	for i := range n {
		calls.Go(func() {
			began := time.Now()
			if _, err := jobs.Sign(t.Context(), client.Job{ID: fmt.Sprint(began.UnixNano(), "-", i), Key: key}); err == nil {
				all.Add(1)
				if time.Since(began) > 100*time.Millisecond {
					slow.Add(1)
				}
			}
		})
		time.Sleep(gap)
	}
	calls.Wait()
	return all.Load(), slow.Load()
}

func TestJobsLeaveAGatewayThatHasLostItsDatabase(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		db := apitest.NewJobStore()
		cutOff := cluster.Start(t, 1, db.In("ours"), func(cfg *apiserver.Config) { cfg.Jobs = silentStore{db} })
		jobs := connect(t, gateway, cutOff, cluster.Start(t, 2, db.In("ours"))).GatewayJobs(db.Space("ours"))
		time.Sleep(time.Second) // to connect to both
		brief, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
		defer cancel()
		want(t, second(jobs.Sign(brief, client.Job{ID: "first", Key: keyOf(cluster)})), nil)
		if signed, late := offerJobs(t, jobs, keyOf(cluster), 20, 200*time.Millisecond); signed != 20 || late > 0 {
			t.Errorf("%d of 20 were signed, and %d waited for the gateway without a database", signed, late)
		}
	})
}

func servesFromAfar(c *apitest.Cluster) func(*service.Call) {
	return func(call *service.Call) { time.AfterFunc(110*time.Millisecond, func() { c.Serve(call) }) }
}

func TestJobsReturnToTheFirstGateway(t *testing.T) {
	for name, c := range map[string]struct {
		standby func(*apitest.Cluster) func(*service.Call)
		after   time.Duration
	}{
		"from one that is far": {servesFromAfar, 6 * time.Second},
		"from one that denies": {func(*apitest.Cluster) func(*service.Call) { return apitest.Refuse(service.Denied) }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
				db := apitest.NewJobStore()
				first, standby := cluster.Start(t, 1, db.In("ours")), cluster.Start(t, 2, db.In("ours"))
				jobs := connect(t, gateway, first, standby).GatewayJobs(db.Space("ours"))
				time.Sleep(time.Second)
				standby.Handle(c.standby(cluster))
				first.Handle(apitest.Refuse(service.Retry))
				_, _ = jobs.Sign(t.Context(), client.Job{ID: "moved", Key: keyOf(cluster)})
				first.Handle(cluster.Serve)
				offerJobs(t, jobs, keyOf(cluster), int(c.after/(50*time.Millisecond)), 50*time.Millisecond)
				moved := standby.Calls.Load()
				if signed, _ := offerJobs(t, jobs, keyOf(cluster), 10, 100*time.Millisecond); signed != 10 || moved == 0 || standby.Calls.Load() != moved {
					t.Errorf("%d of 10 were signed, and the standby's calls went from %d to %d", signed, moved, standby.Calls.Load())
				}
			})
		})
	}
}

func TestRefusedJobsAreSeldomRepeated(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		const offered, rate = 400, 20 // in four seconds, and in one
		db := apitest.NewJobStore()
		gateways := []*apitest.Coordinator{limited(t, cluster, 1, rate, db), limited(t, cluster, 2, rate, db)}
		jobs := configure(t, client.Config{Access: gateway}, gateways...).GatewayJobs(db.Space("ours"))
		signed, _ := offerJobs(t, jobs, keyOf(cluster), offered, 10*time.Millisecond)
		var sent uint64
		for _, co := range gateways {
			usage := co.Server.Usage()[cluster.Client.ID()]
			sent += usage.Requests + usage.Limited
		}
		if sent > 2*offered || signed < 2*4*rate {
			t.Errorf("%d jobs were sent %d times, and %d signed", offered, sent, signed)
		}
	})
}

func TestABurstOfJobsOutlastsItsGateway(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		db := apitest.NewJobStore()
		cutOff := cluster.Start(t, 1, db.In("ours"), func(cfg *apiserver.Config) { cfg.Jobs = silentStore{db} })
		jobs := configure(t, client.Config{Access: gateway}, cutOff, cluster.Start(t, 2, db.In("ours"))).GatewayJobs(db.Space("ours"))
		time.Sleep(time.Second)
		if signed, _ := offerJobs(t, jobs, keyOf(cluster), 500, 0); signed != 500 {
			t.Errorf("%d of 500 were signed", signed)
		}
		time.Sleep(time.Minute) // for the silent store's calls to end
	})
}

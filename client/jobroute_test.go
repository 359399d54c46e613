package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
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

// routeStep is as packages/routes.json describes it.
type routeStep struct {
	Gateways []string `json:"gateways"`
	After    int      `json:"after"`
	Denied   bool     `json:"denied"`
	Only     *int     `json:"only"`
}

// flakyStore is a database that fails until a time.
type flakyStore struct {
	*apitest.JobStore
	until atomic.Int64
	asked atomic.Bool
}

func (s *flakyStore) Swap(ctx context.Context, namespace string, writes []store.Write) ([]store.Row, error) {
	if s.asked.Store(true); time.Now().UnixNano() < s.until.Load() {
		return nil, net.ErrClosed
	}
	return s.JobStore.Swap(ctx, namespace, writes)
}

// revocable is the parties as one gateway meets them. While it is revoked, it may read no finished job either.
type revocable struct {
	service.Keys
	revoked, refused atomic.Bool
}

func (k *revocable) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	if k.revoked.Load() {
		k.refused.Store(true)
		return nil, &service.Refusal{Code: service.Denied}
	}
	return k.Keys.FindAll(ctx, r, a)
}

func (k *revocable) Get(ctx context.Context, r service.GetKey, a service.Approval) (service.KeyInfo, error) {
	if k.revoked.Load() {
		return service.KeyInfo{}, &service.Refusal{Code: service.Denied}
	}
	return k.Keys.Get(ctx, r, a)
}

func followRoute(t *testing.T, cluster *apitest.Cluster, steps []routeStep) {
	t.Helper()
	db := apitest.NewJobStore()
	stores := make([]flakyStore, len(steps[0].Gateways))
	gateways, down := make([]*apitest.Coordinator, len(stores)), make([]bool, len(stores))
	keys := make([]revocable, len(stores))
	flaky := func(i int) func(*apiserver.Config) {
		return func(cfg *apiserver.Config) { cfg.Jobs, cfg.Keys = &stores[i], &keys[i] }
	}
	for i := range stores {
		stores[i].JobStore, keys[i].Keys = db, cluster
		gateways[i] = cluster.Start(t, i%3+1, db.In("ours"), flaky(i))
	}
	jobs := configure(t, client.Config{Access: gateway}, gateways...).GatewayJobs(db.Space("ours"))
	for n, step := range steps {
		begins := time.Now().Add(time.Duration(step.After) * time.Second)
		for i, manner := range step.Gateways {
			if down[i] && manner != "down" {
				gateways[i] = cluster.StartAt(t, gateways[i].Address, i%3+1, db.In("ours"), flaky(i))
			}
			gateways[i].Handle(cluster.Serve)
			gateways[i].Calls.Store(0)
			stores[i].asked.Store(false)
			keys[i].refused.Store(false)
			keys[i].revoked.Store(manner == "denies")
			switch down[i] = manner == "down"; manner {
			case "down":
				gateways[i].Kill()
			case "denies":
				gateways[i].Handle(apitest.Refuse(service.Denied))
			case "slow":
				time.AfterFunc(300*time.Millisecond, gateways[i].Freeze())
			case "busy":
				stores[i].until.Store(begins.Add(time.Second).UnixNano())
			}
		}
		time.Sleep(time.Until(begins))
		_, err := jobs.Sign(t.Context(), client.Job{ID: fmt.Sprint("job-", n), Key: keyOf(cluster)})
		want(t, err, map[bool]error{true: client.ErrDenied}[step.Denied])
		for i := range stores {
			if asked := stores[i].asked.Load() || keys[i].refused.Load() || gateways[i].Calls.Load() > 0; step.Only != nil && asked != (i == *step.Only) {
				t.Errorf("step %d: that gateway %d was asked is %v", n, i, asked)
			}
		}
	}
}

func TestJobsTakeTheSameRoutesAsThePackages(t *testing.T) {
	var routes struct {
		Cases map[string][]routeStep `json:"cases"`
	}
	want(t, json.Unmarshal(must[[]byte](t)(os.ReadFile("../packages/routes.json")), &routes), nil)
	for name, steps := range routes.Cases {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T, cluster *apitest.Cluster) { followRoute(t, cluster, steps) })
		})
	}
}

// thinConn buffers what is written, and shares 1 Mbit/s with others.
type thinConn struct {
	net.Conn
	packets chan []byte
	stop    context.CancelFunc
}

func thin(conn net.Conn, uplink chan struct{}) net.Conn {
	open, stop := context.WithCancel(context.Background())
	c := thinConn{conn, make(chan []byte, 1<<16), stop}
	go func() {
		for open.Err() == nil {
			select {
			case packet := <-c.packets:
				uplink <- struct{}{}
				time.Sleep(time.Duration(len(packet)) * 8 * time.Microsecond)
				<-uplink
				_, _ = conn.Write(packet)
			case <-open.Done():
			}
		}
	}()
	return c
}

func (c thinConn) Write(p []byte) (int, error) {
	for packet := range slices.Chunk(slices.Clone(p), 1400) {
		c.packets <- packet
	}
	return len(p), nil
}

func (c thinConn) Close() error {
	c.stop()
	return c.Conn.Close()
}

func TestJobsThatFillAThinUplinkAreAllSigned(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		db, uplink := apitest.NewJobStore(), make(chan struct{}, 1)
		co := cluster.Start(t, 1, db.In("ours"))
		cfg := client.Config{Coordinators: []string{co.URL, co.URL, co.URL}, Access: gateway, Timeout: 40 * time.Second}
		c := must[*client.Client](t)(client.NewApart(cfg, func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := co.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return thin(conn, uplink), nil
		}))
		jobs := c.GatewayJobs(db.Space("ours"))
		var calls sync.WaitGroup
		for i := range 32 { // which the link carries in 16 s
			calls.Go(func() {
				want(t, second(jobs.Sign(t.Context(), client.Job{ID: fmt.Sprint("job-", i), Key: keyOf(cluster), Message: make([]byte, 60_000)})), nil)
			})
		}
		calls.Wait()
		c.Close()
		time.Sleep(time.Second) // for the last packets
	})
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

func TestRetriesAddLittleToJobsThatArePartlyRefused(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		const offered = 1000
		db := apitest.NewJobStore()
		first, other := cluster.Start(t, 1, db.In("ours")), cluster.Start(t, 2, db.In("ours"))
		jobs := configure(t, client.Config{Access: gateway}, first, other).GatewayJobs(db.Space("ours"))
		time.Sleep(time.Second)
		var tries atomic.Int64
		shed := func(call *service.Call) {
			if tries.Add(1)%4 == 0 {
				apitest.Refuse(service.Retry)(call)
			} else {
				cluster.Serve(call)
			}
		}
		first.Handle(shed)
		other.Handle(shed)
		var calls sync.WaitGroup
		for i := range offered {
			calls.Go(func() { _, _ = jobs.Sign(t.Context(), client.Job{ID: fmt.Sprint(i), Key: keyOf(cluster)}) })
			time.Sleep(2 * time.Millisecond)
		}
		if sent := tries.Load(); sent > offered*6/5 {
			t.Errorf("%d jobs were sent %d times", offered, sent)
		}
		calls.Wait()
	})
}

func TestABurstOfJobsLeavesAGatewayThatRefusesAll(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		db := apitest.NewJobStore()
		first := cluster.Start(t, 1, db.In("ours"))
		jobs := configure(t, client.Config{Access: gateway}, first, cluster.Start(t, 2, db.In("ours"))).GatewayJobs(db.Space("ours"))
		time.Sleep(time.Second)
		first.Handle(func(call *service.Call) {
			time.AfterFunc(10*time.Millisecond, func() { apitest.Refuse(service.Retry)(call) })
		})
		began := time.Now()
		if signed, _ := offerJobs(t, jobs, keyOf(cluster), 500, 0); signed != 500 || time.Since(began) > time.Second {
			t.Errorf("%d of 500 were signed, in %v", signed, time.Since(began))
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

func TestRefusalsAboutOneJobStarveNoRetries(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		db := apitest.NewJobStore()
		co := cluster.Start(t, 1, db.In("ours"))
		jobs := configure(t, client.Config{Access: gateway, Timeout: 6 * time.Second}, co).GatewayJobs(db.Space("ours"))
		co.Handle(apitest.Refuse(service.Retry))
		_, _ = jobs.Sign(t.Context(), client.Job{ID: "unfinished", Key: keyOf(cluster)})
		time.AfterFunc(3*time.Second, func() { co.Handle(cluster.Serve) })
		var lookups sync.WaitGroup
		lookups.Go(func() {
			for range 100 {
				want(t, second(jobs.LookupUnverified(t.Context(), "unfinished")), client.ErrUnfinished)
				time.Sleep(100 * time.Millisecond)
			}
		})
		if signed, _ := offerJobs(t, jobs, keyOf(cluster), 600, 10*time.Millisecond); signed != 600 {
			t.Errorf("%d of 600 were signed", signed)
		}
		lookups.Wait()
	})
}

func TestAShortSilenceMakesNoStandbysDenialFinal(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		keys := &revocable{Keys: cluster}
		keys.revoked.Store(true)
		down, sound := cluster.Start(t, 1), cluster.Start(t, 3)
		outdated := cluster.Start(t, 2, func(cfg *apiserver.Config) { cfg.Keys = keys })
		down.Kill()
		for _, order := range [][]*apitest.Coordinator{{down, outdated, sound}, {down, sound, outdated}} {
			c := configure(t, client.Config{Access: gateway}, order...)
			want(t, second(c.GetKey(t.Context(), keyOf(cluster))), nil)
			time.AfterFunc(600*time.Millisecond, sound.Freeze())
			want(t, second(c.GetKey(t.Context(), keyOf(cluster))), nil)
		}
	})
}

func TestAStandbysDenialIsDoubtedInEveryCall(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		keys := &revocable{Keys: cluster}
		keys.revoked.Store(true)
		down, sound := cluster.Start(t, 1), cluster.Start(t, 3)
		outdated := cluster.Start(t, 2, func(cfg *apiserver.Config) { cfg.Keys = keys })
		outdated.Handle(apitest.Refuse(service.Denied))
		down.Kill()
		// The sound one is beyond those that a quiet client dials.
		c := configure(t, client.Config{Access: gateway}, down, outdated, outdated, outdated, outdated, outdated, sound)
		want(t, second(c.GetKey(t.Context(), keyOf(cluster))), nil)
		sign := func() error {
			return second(c.Sign(t.Context(), must[client.RequestID](t)(c.NewRequestID(t.Context(), "")), keyOf(cluster), nil))
		}
		for range 20 {
			want(t, sign(), nil)
			time.Sleep(10 * time.Second)
		}
		wantDenied := func(when string) {
			if err := sign(); !errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrRetry) {
				t.Errorf("%s: %v", when, err)
			}
		}
		thaw := sound.Freeze()
		c = configure(t, client.Config{Access: gateway}, sound, outdated)
		wantDenied("with the other gateway silent")
		thaw()
		sound.Kill()
		wantDenied("with no other gateway in reach")
	})
}

package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// The coordinator refuses each call's first try, and holds every later one. Were
// each call to try again by itself, all would soon be held.
func TestRefusedCallsReturnInTurnsAndNewOnesGoFirst(t *testing.T) {
	const herd, group, turns = 2000, 500, 256
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		co, key := cluster.Start(t, 1), keyOf(cluster)
		c := connect(t, gateway, co)
		var mu sync.Mutex
		seen, holding := map[string]bool{}, true
		held, refused := make(chan *service.Call, herd), make(chan struct{}, herd)
		co.Handle(func(call *service.Call) {
			mu.Lock()
			defer mu.Unlock()
			switch name := call.ID.Name; {
			case name == "new" || !holding:
				cluster.Serve(call)
			case seen[name]:
				held <- call
			default:
				seen[name] = true
				apitest.Refuse(service.Retry)(call)
				refused <- struct{}{}
			}
		})
		var calls sync.WaitGroup
		for i := range herd {
			calls.Go(func() { want(t, sign(t.Context(), c, key, fmt.Sprint(i)), nil) })
			// A slow stream refuses what one batch cannot hold, and the handler would never see those first tries.
			if (i+1)%group == 0 {
				for range group {
					select {
					case <-refused:
					case <-time.After(patience):
						calls.Wait()
						t.Fatal("a first try never reached the coordinator")
					}
				}
			}
		}
		first := <-held
		// However long this takes, no more may come. It outlasts any pause between tries.
		time.Sleep(300 * time.Millisecond)
		want(t, sign(t.Context(), c, key, "new"), nil)
		mu.Lock()
		holding = false
		mu.Unlock()
		if n := 1 + len(held); n > turns {
			t.Errorf("%d of %d refused calls were under way at once", n, herd)
		}
		for cluster.Serve(first); len(held) > 0; {
			cluster.Serve(<-held)
		}
		calls.Wait()
	})
}

func TestAFloodOfCallsWaitsInTheClient(t *testing.T) {
	const flood, group, turns = 9000, 512, 8192
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		co, key := cluster.Start(t, 1), keyOf(cluster)
		// With so long a Failover, no call tires of its first try.
		c := configure(t, client.Config{Access: gateway, Timeout: time.Minute, Failover: patience}, co)
		held := make(chan *service.Call, flood)
		co.Handle(func(call *service.Call) { held <- call })
		var calls sync.WaitGroup
		var first []*service.Call
		for i := range flood {
			calls.Go(func() { want(t, sign(t.Context(), c, key, fmt.Sprint(i)), client.ErrDenied) })
			// A slow stream refuses what one batch cannot hold, and second tries have turns of their own.
			for (i+1)%group == 0 && len(first) < i+1 && i+1 < turns {
				first = append(first, <-held)
			}
		}
		for len(first) < turns {
			first = append(first, <-held)
		}
		if time.Sleep(100 * time.Millisecond); len(held) > 0 {
			t.Errorf("%d calls were under way at once", turns+len(held))
		}
		for _, call := range first {
			apitest.Refuse(service.Denied)(call)
		}
		for range flood - turns {
			apitest.Refuse(service.Denied)(<-held)
		}
		calls.Wait()
	})
}

func TestCallsThatAwaitedAStampGetIt(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		co, key := cluster.Start(t, 1), keyOf(cluster)
		co.Unready.Store(true)
		c := connect(t, gateway, co)
		var calls sync.WaitGroup
		for i := range 1000 {
			calls.Go(func() { want(t, sign(t.Context(), c, key, fmt.Sprint(i)), nil) })
		}
		time.Sleep(4 * client.DefaultFailover)
		co.Unready.Store(false)
		calls.Wait()
		if _, signed := cluster.Counts(); signed != 1000 {
			t.Errorf("%d IDs were signed", signed)
		}
	})
}

// However quickly four coordinators refuse, a call pauses between its tries.
func TestRetriesDoNotMultiplyAnOverload(t *testing.T) {
	const herd = 2000
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		coordinators := many(t, cluster, 4)
		c, key, stamp := connect(t, gateway, coordinators...), keyOf(cluster), client.Stamp(cluster.Stamp().String())
		for i := 0; coordinators[3].Connections.Load() == 0; i++ { // until it counts as busy
			want(t, sign(t.Context(), c, key, fmt.Sprint("warm", i)), nil)
			time.Sleep(100 * time.Microsecond)
		}
		var tries atomic.Int64
		for _, co := range coordinators {
			co.Handle(func(call *service.Call) {
				tries.Add(1)
				apitest.Refuse(service.Retry)(call)
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var calls sync.WaitGroup
		for i := range herd {
			calls.Go(func() { want(t, second(c.Sign(ctx, stamp.ID(fmt.Sprint(i)), key, nil)), client.ErrRetry) })
		}
		// Each has a first try and perhaps an escape, and 256 turns are each used at most 20 times a second.
		if calls.Wait(); tries.Load() > 2*herd+256*20 {
			t.Errorf("%d calls made %d tries", herd, tries.Load())
		}
	})
}

func TestEachTryIsReported(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		co, tries := cluster.Start(t, 1), make(chan client.Try, 10)
		c := configure(t, client.Config{Access: gateway, Timeout: patience, OnTry: func(try client.Try) { tries <- try }}, co)
		var calls atomic.Int64
		co.Handle(func(call *service.Call) {
			switch calls.Add(1) {
			case 1:
				apitest.Refuse(service.Retry)(call)
			case 2:
				cluster.Serve(call)
			default:
				go c.Close()
			}
		})
		want(t, sign(t.Context(), c, keyOf(cluster), "x"), nil)
		want(t, sign(t.Context(), c, keyOf(cluster), "cut"), client.ErrClosed)
		want(t, second(c.Sign(t.Context(), "stamp.unsent", keyOf(cluster), nil)), client.ErrClosed)
		seen := map[string]bool{}
		for range 4 {
			try := <-tries
			seen[fmt.Sprint(try.ID.Name(), " ", try.Coordinator == co.URL, try.Answered, try.Err == nil)] = true
		}
		for _, try := range []string{"x true true false", "x true true true", "cut true false false", "unsent false false false"} {
			if !seen[try] {
				t.Errorf("no %q among %v", try, seen)
			}
		}
	})
}

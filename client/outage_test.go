package client_test

import (
	"fmt"
	"sync"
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
	cluster := apitest.NewCluster(t)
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
}

func TestAFloodOfCallsWaitsInTheClient(t *testing.T) {
	const flood, group, turns = 9000, 512, 8192
	cluster := apitest.NewCluster(t)
	co, key := cluster.Start(t, 1), keyOf(cluster)
	// With so long a Failover, no call tires of its first try.
	c := must[*client.Client](t)(client.New(client.Config{Coordinators: []string{co.URL}, Access: gateway, Timeout: time.Minute, Failover: patience}))
	defer c.Close()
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
}

func TestCallsThatAwaitedAStampGetIt(t *testing.T) {
	cluster := apitest.NewCluster(t)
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
}

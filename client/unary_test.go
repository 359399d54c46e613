package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// fullDisk is a key service that can make no key.
type fullDisk struct{ service.Keys }

func (fullDisk) Create(context.Context, service.CreateKeys, service.Approval) (service.Created, error) {
	return service.Created{}, &service.Refusal{Code: service.Retry, Message: "no space left"}
}

func TestASilentCoordinatorHidesNoOthersRefusal(t *testing.T) {
	cluster := apitest.NewCluster(t)
	first := cluster.Start(t, 1, func(cfg *apiserver.Config) { cfg.Keys = fullDisk{cfg.Keys} })
	other := cluster.Start(t, 2)
	c := must[*client.Client](t)(client.New(client.Config{Access: gateway, Coordinators: []string{other.URL, first.URL}, Timeout: time.Nanosecond}))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	want(t, second(c.CreateKeys(ctx, "", []string{"a"}, nil)), nil)
	t.Cleanup(other.Freeze())
	for range 3 {
		if _, err := c.CreateKeys(t.Context(), "", []string{"a"}, nil); err == nil || !strings.Contains(err.Error(), "no space left") {
			t.Errorf("got %v", err)
		}
	}
}

// slowToRefuse is a key service that takes its time to say retry.
type slowToRefuse struct {
	service.Keys
	refuse func()
}

func (s slowToRefuse) Get(context.Context, service.GetKey, service.Approval) (service.KeyInfo, error) {
	s.refuse()
	return service.KeyInfo{}, &service.Refusal{Code: service.Retry, Message: "unfinished"}
}

// Each coordinator takes longer than the timeout to refuse, as for a request that is unfinished.
func TestTheTimeoutRunsFromTheStartOfACall(t *testing.T) {
	t.Parallel()
	const timeout = 500 * time.Millisecond
	cluster := apitest.NewCluster(t)
	var tries atomic.Int64
	refuse := func() {
		tries.Add(1)
		time.Sleep(2 * timeout)
	}
	cfg := client.Config{Access: gateway, Timeout: timeout, Failover: patience}
	for number := 1; number <= 2; number++ {
		co := cluster.Start(t, number, func(cfg *apiserver.Config) { cfg.Keys = slowToRefuse{cfg.Keys, refuse} })
		co.Handle(func(call *service.Call) {
			go func() {
				refuse()
				apitest.Refuse(service.Retry)(call)
			}()
		})
		cfg.Coordinators = append(cfg.Coordinators, co.URL)
	}
	c := must[*client.Client](t)(client.New(cfg))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r := client.Request{ID: must[client.RequestID](t)(c.NewRequestID(ctx, "job")), Key: keyOf(cluster)}
	for name, call := range map[string]func() error{
		"LookupMessage": func() error { return second(c.LookupMessage(t.Context(), r)) },
		"Cancel":        func() error { return second(c.Cancel(t.Context(), r)) },
		"GetKey":        func() error { return second(c.GetKey(t.Context(), r.Key)) },
	} {
		tries.Store(0)
		if err := call(); !errors.Is(err, client.ErrRetry) || !errors.Is(err, context.DeadlineExceeded) || tries.Load() > 1 {
			t.Errorf("%s made %d tries, and returned %v", name, tries.Load(), err)
		}
	}
}

func TestACancelAsksTheCoordinatorThatHandsOutItsStamp(t *testing.T) {
	near, far := apitest.NewCluster(t), apitest.NewCluster(t) // as if the parties were cut apart
	first := near.Start(t, 1)
	first.Handle(apitest.Refuse(service.OutcomeUnknown))
	c := connect(t, gateway, first, far.Start(t, 2))
	r := client.Request{ID: client.Stamp(far.Stamp().String()).ID("x"), Key: keyOf(far)}
	await := func(what string, holds func() bool) {
		for end := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) { // the second may be yet to connect
			if time.Now().After(end) {
				t.Fatalf("%s never went to the second coordinator", what)
			}
		}
	}
	for range 20 { // whichever connected first, most of these begin at the first in the list
		await("a lookup", func() bool { return errors.Is(second(c.LookupMessage(t.Context(), r)), client.ErrNotFound) })
	}
	await("a cancel", func() bool {
		return must[client.Cancellation](t)(c.Cancel(t.Context(), r)).Outcome == client.NeverSigned
	})
}

// noListing is a key service that never has a page.
type noListing struct{ service.Keys }

func (noListing) List(context.Context, service.ListKeys, service.Approval) (service.KeyPage, error) {
	return service.KeyPage{}, &service.Refusal{Code: service.Retry, Message: "busy"}
}

// trickle returns the URL of a link to an address that brings about 50 KB a second.
func trickle(t *testing.T, address string) string {
	listener := must[net.Listener](t)(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			go func() {
				defer near.Close()
				for piece := make([]byte, 256); ; time.Sleep(5 * time.Millisecond) {
					n, err := far.Read(piece)
					if _, _ = near.Write(piece[:n]); err != nil {
						return
					}
				}
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestAPageThatIsArrivingIsNotAbandoned(t *testing.T) {
	t.Parallel()
	cluster := apitest.NewCluster(t)
	const keys = 500
	for i := range keys {
		cluster.Key(client.DefaultGroup, fmt.Sprint(i))
	}
	slow := trickle(t, cluster.Start(t, 1).Address)
	quick := cluster.Start(t, 2, func(cfg *apiserver.Config) { cfg.Keys = noListing{cfg.Keys} })
	cfg := client.Config{Access: gateway, Coordinators: []string{slow, quick.URL}, Timeout: patience, Failover: 300 * time.Millisecond}
	c := must[*client.Client](t)(client.New(cfg))
	defer c.Close()
	if page, err := c.ListKeys(t.Context(), "", "", keys); len(page.Keys) != keys {
		t.Errorf("got %d keys: %v", len(page.Keys), err)
	}
}

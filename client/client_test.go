package client_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/secret"
)

// patience only keeps a broken test from hanging.
const patience = 20 * time.Second

var gateway = client.Access{Token: apitest.Token}

// virtually runs a test on virtual time, beside the others.
func virtually(t *testing.T, test func(*testing.T, *apitest.Cluster)) {
	t.Parallel()
	apitest.Virtually(t, test)
}

func connect(t testing.TB, access client.Access, coordinators ...*apitest.Coordinator) *client.Client {
	t.Helper()
	return configure(t, client.Config{Access: access, Timeout: patience}, coordinators...)
}

// configure returns a client of the coordinators, which is closed when the test ends.
func configure(t testing.TB, cfg client.Config, coordinators ...*apitest.Coordinator) (c *client.Client) {
	t.Helper()
	for _, co := range coordinators {
		cfg.Coordinators = append(cfg.Coordinators, co.URL)
	}
	if coordinators[0].Virtual() {
		c = must[*client.Client](t)(client.NewApart(cfg, coordinators[0].Dial))
	} else {
		c = must[*client.Client](t)(client.New(cfg))
	}
	t.Cleanup(c.Close)
	return c
}

func keyOf(cluster *apitest.Cluster) client.KeyID {
	return client.KeyID(cluster.Key(client.DefaultGroup, "first").ID)
}

// sign signs its name under a new ID.
func sign(ctx context.Context, c *client.Client, key client.KeyID, name string) error {
	id, err := c.NewRequestID(ctx, name)
	if err != nil {
		return err
	}
	signature, err := c.Sign(ctx, id, key, []byte(name))
	if err == nil && !ed25519.Verify(key.PublicKey(), []byte(name), signature) {
		return errors.New("the SDK returned an invalid signature")
	}
	return err
}

func must[T any](t testing.TB) func(T, error) T {
	return func(v T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func want(t testing.TB, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Errorf("want %v, got %v", target, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

// inBothModes runs a test through a gateway and through a shared coordinator.
func inBothModes(t *testing.T, test func(*testing.T, *apitest.Cluster, *client.Client)) {
	t.Run("gateway", func(t *testing.T) {
		cluster := apitest.NewCluster(t)
		test(t, cluster, connect(t, gateway, cluster.Start(t, 1)))
	})
	t.Run("shared", func(t *testing.T) {
		cluster := apitest.NewCluster(t)
		test(t, cluster, connect(t, client.Access{Identity: cluster.Identity(t, cluster.Client)}, cluster.Start(t, 2, apitest.Shared)))
	})
}

func TestSignLookUpAndRefusals(t *testing.T) {
	inBothModes(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client) {
		ctx, key := t.Context(), keyOf(cluster)
		id := must[client.RequestID](t)(c.NewRequestID(ctx, "job.1"))
		want(t, second(c.Lookup(ctx, id)), client.ErrNotFound)
		signature := must[[]byte](t)(c.Sign(ctx, id, key, nil))
		found := must[client.Result](t)(c.Lookup(ctx, id))
		if id.Name() != "job.1" || found.Key != key || !slices.Equal(found.Signature, signature) {
			t.Errorf("%s: found %+v", id, found)
		}
		want(t, second(c.Sign(ctx, id, key, []byte("other"))), client.ErrConflict)
		want(t, second(c.Sign(ctx, id+"a", client.KeyID{}, nil)), client.ErrUnknownKey)
		want(t, second(c.Sign(ctx, id+"b", key, make([]byte, client.MaxMessage+1))), client.ErrInvalid)
		want(t, second(c.Sign(ctx, id+"\xff", key, nil)), client.ErrInvalid)
		want(t, second(c.NewRequestID(ctx, "two\nlines")), client.ErrInvalid)
		if r, _ := errors.AsType[*client.Refusal](second(c.Sign(ctx, "job.1", key, nil))); r == nil || r.Field != "request_id" || r.Suggest != id {
			t.Errorf("bare name: %+v", r)
		}
		cluster.NewStamp()
		want(t, second(c.Sign(ctx, id+"c", key, nil)), client.ErrOutcomeUnknown)
		if _, signed := cluster.Counts(); signed != 1 {
			t.Errorf("%d IDs were signed: one was restamped", signed)
		}
	})
}

func TestKeys(t *testing.T) {
	inBothModes(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client) {
		ctx := t.Context()
		labels := make([]string, 2500)
		for i := range labels {
			labels[i] = fmt.Sprintf("k%04d", i)
		}
		want(t, second(c.CreateKeys(ctx, "", append(labels, "k0000"), nil)), client.ErrInvalid)
		want(t, second(c.CreateKeys(ctx, "", append(labels, " x"), nil)), client.ErrInvalid)
		if keys, _ := cluster.Counts(); keys != 0 {
			t.Fatalf("a bad list made %d keys", keys)
		}
		some := must[[]client.Key](t)(c.CreateKeys(ctx, "", labels[:10], nil))
		done := 0
		all := must[[]client.Key](t)(c.CreateKeys(ctx, "", labels, func(more int) { done += more }))
		var listed []client.Key
		for key, err := range c.AllKeys(ctx, "") {
			listed = append(listed, must[client.Key](t)(key, err))
		}
		if done != len(labels) || !slices.Equal(some, all[:10]) || !slices.Equal(listed, all) {
			t.Errorf("progress %d, %d made, %d listed", done, len(all), len(listed))
		}
		if must[client.Key](t)(c.FindKey(ctx, "", "k0007")) != all[7] || must[client.Key](t)(c.GetKey(ctx, all[7].ID)) != all[7] {
			t.Error("found another key")
		}
		accented := must[[]client.Key](t)(c.CreateKeys(ctx, "e\u0301", []string{"Zoe\u0308"}, nil))[0]
		if must[client.Key](t)(c.FindKey(ctx, "é", "Zoë")) != accented || must[client.Key](t)(c.FindKey(ctx, "e\u0301", "Zoe\u0308")) != accented {
			t.Error("two spellings of one label gave two keys")
		}
		want(t, second(c.FindKey(ctx, "other", "k0007")), client.ErrUnknownKey)
		if status, err := c.Status(ctx); err != nil || !strings.Contains(string(status), `"pool":5000000`) {
			t.Errorf("status %s, %v", status, err)
		}
	})
}

func TestStrangersAreToldAtOnce(t *testing.T) {
	cluster, other := apitest.NewCluster(t), apitest.NewCluster(t)
	co, key := cluster.Start(t, 1), keyOf(cluster)
	id := client.Stamp(cluster.Stamp().String()).ID("x")
	for cause, access := range map[string]client.Access{
		"token is wrong": {Token: "guess"},
		"stand-in":       {Identity: cluster.Identity(t, must[*secret.Client](t)(secret.NewClient(rand.Reader)))},
		"serves cluster": {Identity: other.Identity(t, other.Client)},
	} {
		c := connect(t, access, co)
		for _, err := range []error{sign(t.Context(), c, key, "x"), second(c.Sign(t.Context(), id, key, nil)), second(c.GetKey(t.Context(), key))} {
			if !errors.Is(err, client.ErrDenied) || !strings.Contains(err.Error(), cause) {
				t.Errorf("want denied for %q, got %v", cause, err)
			}
		}
	}
}

func TestConcurrentCallsShareBatches(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		co, key := cluster.Start(t, 1), keyOf(cluster)
		co.Handle(func(call *service.Call) { time.AfterFunc(time.Millisecond, func() { cluster.Serve(call) }) })
		c := connect(t, gateway, co)
		var calls sync.WaitGroup
		for i := range 1000 {
			calls.Go(func() { want(t, sign(t.Context(), c, key, fmt.Sprint(i)), nil) })
			time.Sleep(10 * time.Microsecond)
		}
		calls.Wait()
		if calls, batches := co.Signs.Load(), co.Batches.Load(); calls != 1000 || batches > 500 {
			t.Errorf("%d calls came in %d batches", calls, batches)
		}
	})
}

// faults are the ways in which a coordinator can fail a request.
var faults = map[string]func(testing.TB, *apitest.Coordinator){
	"killed":  func(_ testing.TB, co *apitest.Coordinator) { co.Kill() },
	"frozen":  func(t testing.TB, co *apitest.Coordinator) { t.Cleanup(co.Freeze()) },
	"stuck":   func(_ testing.TB, co *apitest.Coordinator) { co.Handle(func(*service.Call) {}) },
	"refuses": func(_ testing.TB, co *apitest.Coordinator) { co.Handle(apitest.Refuse(service.Retry)) },
	"cut off": func(_ testing.TB, co *apitest.Coordinator) {
		co.Handle(func(*service.Call) {})
		co.Unready.Store(true)
	},
	"lies": func(_ testing.TB, co *apitest.Coordinator) {
		co.Handle(func(call *service.Call) { call.Caller.Answer(call) })
	},
}

// pair returns a client whose traffic goes to the first of two coordinators.
func pair(t testing.TB) (*client.Client, *apitest.Cluster, *apitest.Coordinator) {
	cluster := apitest.NewCluster(t)
	first := cluster.Start(t, 1)
	c := connect(t, gateway, first, cluster.Start(t, 2))
	for first.Calls.Load() == 0 {
		want(t, sign(t.Context(), c, keyOf(cluster), "warm"), nil)
	}
	return c, cluster, first
}

func TestFailoverUnderLoadKeepsEachID(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c, cluster, first := pair(t)
			var workers sync.WaitGroup
			for w := range 20 {
				workers.Go(func() {
					for i := range 20 {
						if w == 0 && i == 5 {
							fault(t, first)
						}
						want(t, sign(t.Context(), c, keyOf(cluster), fmt.Sprint(w, "-", i)), nil)
					}
				})
			}
			workers.Wait()
			if _, signed := cluster.Counts(); signed != 1+20*20 {
				t.Errorf("%d IDs were signed", signed)
			}
			want(t, second(c.GetKey(t.Context(), keyOf(cluster))), nil)
		})
	}
}

// BenchmarkFailover times the first request after a fault.
func BenchmarkFailover(b *testing.B) {
	for name, fault := range faults {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c, cluster, first := pair(b)
				time.Sleep(20 * time.Millisecond)
				fault(b, first)
				b.StartTimer()
				want(b, sign(b.Context(), c, keyOf(cluster), "timed"), nil)
			}
		})
	}
}

func TestARequestThatOneCoordinatorDropsGoesToAnother(t *testing.T) {
	c, cluster, first := pair(t)
	first.Handle(func(call *service.Call) {
		if call.ID.Name != "dropped" {
			cluster.Serve(call)
		}
	})
	done := make(chan error, 1)
	go func() { done <- sign(t.Context(), c, keyOf(cluster), "dropped") }()
	for len(done) == 0 {
		want(t, sign(t.Context(), c, keyOf(cluster), "served"), nil)
		time.Sleep(10 * time.Millisecond)
	}
	want(t, <-done, nil)
}

func TestAKeyCallLeavesAFrozenCoordinator(t *testing.T) {
	c, _, first := pair(t)
	t.Cleanup(first.Freeze())
	want(t, second(c.CreateKeys(t.Context(), "", []string{"a"}, nil)), nil)
}

func TestALoneFaultyCoordinatorGivesRetryAndNoSignature(t *testing.T) {
	t.Parallel()
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
				co := cluster.Start(t, 1)
				c := connect(t, gateway, co)
				id := must[client.RequestID](t)(c.NewRequestID(t.Context(), "x"))
				fault(t, co)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				signature, err := c.Sign(ctx, id, keyOf(cluster), nil)
				want(t, err, client.ErrRetry, context.DeadlineExceeded)
				if signature != nil || errors.Is(err, client.ErrBadSignature) != (name == "lies") || co.Calls.Load() > 20 {
					t.Errorf("signature %x after %d tries, with %v", signature, co.Calls.Load(), err)
				}
			})
		})
	}
}

func TestALoneCoordinatorIsRetriedAndRedialled(t *testing.T) {
	cluster := apitest.NewCluster(t)
	co := cluster.Start(t, 1)
	c := connect(t, gateway, co)
	var tries atomic.Int64
	hit := make(chan struct{})
	co.Handle(func(call *service.Call) {
		if tries.Add(1) == 3 {
			close(hit)
			return
		}
		apitest.Refuse(service.Retry)(call)
	})
	done := make(chan error)
	go func() { done <- sign(t.Context(), c, keyOf(cluster), "x") }()
	<-hit
	co.Kill()
	cluster.StartAt(t, co.Address, 1)
	want(t, <-done, nil)
}

func TestCloseEndsCalls(t *testing.T) {
	cluster := apitest.NewCluster(t)
	co := cluster.Start(t, 1)
	c := connect(t, gateway, co)
	co.Handle(func(*service.Call) { go c.Close() })
	want(t, sign(t.Context(), c, keyOf(cluster), "during"), client.ErrClosed)
	want(t, sign(t.Context(), c, keyOf(cluster), "after"), client.ErrClosed)
	want(t, second(c.Status(t.Context())), client.ErrClosed)
}

func TestSignerMakesACertificate(t *testing.T) {
	cluster := apitest.NewCluster(t)
	signer := connect(t, gateway, cluster.Start(t, 1)).Signer(keyOf(cluster))
	template := &x509.Certificate{IsCA: true, BasicConstraintsValid: true}
	der := must[[]byte](t)(x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer))
	certificate := must[*x509.Certificate](t)(x509.ParseCertificate(der))
	want(t, certificate.CheckSignatureFrom(certificate), nil)
	want(t, second(signer.Sign(nil, nil, crypto.SHA512)), client.ErrNotPureEd25519)
	want(t, second(signer.Sign(nil, nil, &ed25519.Options{Context: "c"})), client.ErrNotPureEd25519)
}

func TestAStreamSplitsWhatOneBatchCannotHold(t *testing.T) {
	cluster := apitest.NewCluster(t)
	co := cluster.Start(t, 1)
	co.Handle(func(call *service.Call) { call.Caller.Answer(call) })
	const count = 5000
	refs := make(chan uint64, count)
	stream := must[*client.Stream](t)(client.OpenStream(t.Context(), co.URL, client.StreamConfig{
		Access: client.Access{Identity: cluster.Identity(t, cluster.Client)},
		OnAnswers: func(answers []client.Answer) {
			for _, a := range answers {
				refs <- a.Ref
			}
		},
	}))
	defer stream.Close()
	big := make([]byte, client.MaxMessage)
	for i := range uint64(count) {
		r := client.Request{Ref: i, ID: stream.Stamp().ID(strings.Repeat("n", client.MaxName))}
		if i < 100 {
			r.Message = big
		}
		want(t, stream.Send(r), nil)
	}
	for seen := map[uint64]bool{}; len(seen) < count; {
		select {
		case ref := <-refs:
			seen[ref] = true
		case <-stream.Done():
			t.Fatal(stream.Err())
		}
	}
}

func TestABadConfigIsRefused(t *testing.T) {
	good := []string{"http://127.0.0.1:1"}
	for i, cfg := range []client.Config{
		{Access: gateway},
		{Coordinators: []string{"127.0.0.1:1"}, Access: gateway},
		{Coordinators: []string{"http://127.0.0.1:1/v1/sign"}, Access: gateway},
		{Coordinators: good},
		{Coordinators: good, Access: client.Access{Token: "a\nb"}},
		{Coordinators: good, Access: gateway, Failover: -1},
	} {
		if _, err := client.New(cfg); err == nil {
			t.Errorf("accepted config %d", i)
		}
	}
}

func TestTheTokenStaysOutOfLogs(t *testing.T) {
	cfg := client.Config{Coordinators: []string{"http://127.0.0.1:1"}, Access: gateway}
	c, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, value := range []any{cfg, &cfg, struct{ Oncesig client.Access }{gateway}, map[string]client.Config{"eu": cfg}, c} {
		var log strings.Builder
		for _, verb := range []string{"%v", "%+v", "%#v", "%s"} {
			fmt.Fprintf(&log, verb, value)
		}
		slog.New(slog.NewJSONHandler(&log, nil)).Info("starting", "settings", value)
		slog.New(slog.NewTextHandler(&log, nil)).Info("starting", "settings", value)
		if strings.Contains(log.String(), apitest.Token) {
			t.Errorf("a %T shows the token", value)
		}
	}
}

package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// The coordinator stays well, but the word that its answer was taken has no effect.
func TestASignatureThatIsNeverCalledStoredIsHandedOver(t *testing.T) {
	t.Parallel()
	for name, closing := range map[string]bool{"while the client runs": false, "before it closes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := apitest.NewCluster(t)
			co := cluster.Start(t, 1)
			co.Deaf.Store(true)
			c := connect(t, gateway, co)
			id := must[client.RequestID](t)(c.NewRequestID(t.Context(), "job"))
			signature := must[[]byte](t)(c.Sign(t.Context(), id, keyOf(cluster), []byte("pay")))
			if closing {
				c.Close()
			}
			for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
				if stored, ok := cluster.Published(string(id)); ok && string(stored[:]) == string(signature) {
					return
				}
				if time.Since(began) > patience {
					t.Fatal("the signature was never stored")
				}
			}
		})
	}
}

// A memory clone has had the ID signed twice, and the parties have stored the other signature.
func TestACallWhoseSignatureLostToAnotherIsToBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := apitest.NewCluster(t)
	co := cluster.Start(t, 1)
	co.Deaf.Store(true)
	co.Handle(func(call *service.Call) {
		if call.Op == service.HandOver {
			apitest.Refuse(service.Invalid)(call)
		} else {
			cluster.Serve(call)
		}
	})
	c := connect(t, gateway, co)
	id := must[client.RequestID](t)(c.NewRequestID(t.Context(), "job"))
	if _, err := c.Sign(t.Context(), id, keyOf(cluster), []byte("pay")); !errors.Is(err, client.ErrRetry) {
		t.Errorf("it got %v", err)
	}
}

// The first call takes a signature and ends before that is stored. The key is then frozen, which stops no hand-over.
func TestARepeatThatHandsASignatureOverStillAsksToSign(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		apitest.Virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
			co := cluster.Start(t, 1)
			co.Deaf.Store(true)
			refusing := func(op service.Op, code service.Code) {
				co.Handle(func(call *service.Call) {
					if call.Op == op {
						apitest.Refuse(code)(call)
					} else {
						cluster.Serve(call)
					}
				})
			}
			refusing(service.HandOver, service.Retry)
			c := connect(t, gateway, co)
			id := must[client.RequestID](t)(c.NewRequestID(t.Context(), "job"))
			brief, stop := context.WithTimeout(t.Context(), time.Second)
			defer stop()
			want(t, second(c.Sign(brief, id, keyOf(cluster), []byte("pay"))), client.ErrRetry)

			if co.Handle(cluster.Serve); frozen {
				refusing(service.Sign, service.Denied)
			}
			signature, err := c.Sign(t.Context(), id, keyOf(cluster), []byte("pay"))
			stored, ok := cluster.Published(string(id))
			if !ok || frozen != errors.Is(err, client.ErrDenied) || frozen == (string(signature) == string(stored[:])) {
				t.Errorf("frozen %v, stored %v: got %x, %v", frozen, ok, signature, err)
			}
		})
	}
}

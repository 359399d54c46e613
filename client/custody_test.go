package client_test

import (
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

package client_test

import (
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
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

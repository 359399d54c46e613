package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

func TestHandshakesTakeTurnsAndKeepNoPlaceWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places, read := make(chan struct{}, 1), make(chan error, 3)
		begin := func(ctx context.Context) (*courteous, net.Conn) {
			near, far := net.Pipe()
			c := &courteous{Conn: near, places: places, ctx: ctx}
			go func() {
				_, err := c.Read(make([]byte, 1))
				read <- err
			}()
			_, _ = far.Write([]byte{1})
			synctest.Wait()
			return c, far
		}
		ctx, evict := context.WithCancel(t.Context())
		first, peer := begin(t.Context())
		begin(ctx)
		last, _ := begin(t.Context())
		if len(read) != 1 || <-read != nil {
			t.Fatal("it was not the first alone that went on")
		}
		if evict(); <-read == nil {
			t.Error("one that was evicted went on")
		}
		go func() { _, _ = first.Write([]byte{1}) }() // which its peer does not read
		if err := <-read; err != nil {
			t.Error(err)
		}
		if last.end(); len(places) != 0 {
			t.Error("a place was kept")
		}
		peer.Close()
	})
}

func TestOnlyACrowdWaitsLongerAfterWastedHandshakes(t *testing.T) {
	few, crowd := redialPause, redialPause
	for range 5 {
		few, crowd = longerRest(few, 7), longerRest(crowd, 300)
	}
	if few != redialPause || crowd != 300*redialEach {
		t.Errorf("seven wait for %v, and 300 for %v", few, crowd)
	}
}

package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

// The lock is held throughout, as it might be by a line of other calls on starved cores.
func TestACrowdThatWaitsForTheClientKeepsItsDeadlines(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	c, err := New(Config{Coordinators: []string{"http://" + silent.Addr().String()}, Access: Access{Token: "a token of the usual length, or so"}, Timeout: 10 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const crowd = 300
	ended := make(chan error, crowd)
	c.lock()
	for i := range crowd {
		go func() {
			var err error
			if i%2 == 0 {
				_, err = c.NewRequestID(t.Context(), "")
			} else {
				err = c.run(t.Context(), new(call))
			}
			ended <- err
		}()
	}
	for i, late := 0, time.After(time.Minute); i < crowd; i++ {
		if i == crowd-lobbySize {
			c.unlock()
		}
		select {
		case err := <-ended:
			if !errors.Is(err, ErrRetry) || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a call ended with %v", err)
			}
		case <-late:
			panic("the calls are still waiting") // Close would too
		}
	}
}

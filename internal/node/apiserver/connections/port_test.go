package connections

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// slowToClose is a listener that lets any other closer go first.
type slowToClose struct {
	net.Listener
	closers atomic.Int32
}

func (l *slowToClose) Close() error {
	if l.closers.Add(1) == 1 {
		synctest.Wait()
	}
	if l.closers.Load() > 1 {
		return net.ErrClosed
	}
	return nil
}

// A coordinator that is told to stop as it starts ends with Serve's error.
func TestAPortThatStopsBeforeItServesEndsCleanly(t *testing.T) {
	closing, stop := context.WithCancel(t.Context())
	stop()
	port := New(closing, Config{})
	defer port.grpc.Stop()
	synctest.Test(t, func(t *testing.T) {
		l := new(slowToClose)
		if err := port.Serve(l); err != nil || l.closers.Load() != 1 {
			t.Errorf("it closed its listener %d times, and returned %v", l.closers.Load(), err)
		}
	})
}

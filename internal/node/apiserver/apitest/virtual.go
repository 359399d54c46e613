package apitest

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// Virtually runs a test on virtual time, with a cluster whose coordinators are reached in memory, through Dial.
// Time passes only while every goroutine waits, so no bound on it depends on the machine. A loop that waits for
// time to pass must therefore sleep. A goroutine that never ends fails the test.
func Virtually(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // time stops with the test, and some goroutines end on a timer
		c := NewCluster(t)
		c.network = &network{listeners: map[string]*listener{}}
		test(t, c)
	})
}

// Virtual reports whether the coordinator is in memory, on virtual time.
func (co *Coordinator) Virtual() bool { return co.cluster.network != nil }

// Dial connects to an address on the coordinator's network.
func (co *Coordinator) Dial(ctx context.Context, address string) (net.Conn, error) {
	if co.Virtual() {
		return co.cluster.network.dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (co *Coordinator) listen(address string) (net.Listener, error) {
	if co.Virtual() {
		return co.cluster.network.listen(address)
	}
	return net.Listen("tcp", address)
}

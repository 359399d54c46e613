package e2e

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// The size of the two drills, which docs/testing.md runs in full.
var (
	drillKeys     = flag.Int("keys", 300, "keys of the restart and backup drills")
	drillPool     = flag.Int("pool", 20000, "each party's pool in the restart drill")
	drillRate     = flag.Int("rate", 1000, "requests a second in the restart drill")
	drillSessions = flag.Int("sessions", 8, "most requests under way in the restart drill, so that no machine is overloaded; -1 for no limit")
	drillDeadline = flag.Duration("deadline", testcluster.Patience, "how long a request of the restart drill may take")
)

func TestDrainedRestartsFailNothingAndKeepTheReserves(t *testing.T) {
	c := start(t, testcluster.Options{Keys: *drillKeys, Pool: *drillPool})
	c.settle()
	load := c.startSteadyLoad(*drillRate, *drillSessions, *drillDeadline)
	leastKept := math.MaxInt
	for _, n := range c.Parties {
		c.awaitSafeToRestart()
		_, err := c.Run("party", "drain", "--config", n.Config)
		c.Must(err)
		c.Await(func() error {
			out, err := c.Run("status", "--safe-to-restart")
			if err == nil {
				t.Fatalf("while %s drains: %s", n.Name, out)
			}
			if !strings.Contains(out, "is draining") { // as when it answers late
				return err
			}
			return nil
		})
		reserve := c.Status(n).Reserve.Nonces
		c.Stop(n)
		load.advance()
		c.Start(n)
		c.Await(func() error {
			s := c.Status(n)
			// This is a lower bound, since not all that it has made went to the reserve.
			kept := s.Reserve.Nonces + int(s.DrawnTotal) - int(s.GeneratedTotal)
			if !s.Ready || reserve == 0 || kept <= 0 {
				return fmt.Errorf("%s kept nothing of a reserve of %d: %+v", n.Name, reserve, s)
			}
			leastKept = min(leastKept, 100*kept/reserve)
			return nil
		})
	}
	c.awaitSafeToRestart()
	load.advance()
	summary := load.finish()
	c.noAlarms()

	burned := 0
	for _, n := range c.Parties {
		burned += c.burnedReserve(n)
	}
	t.Logf("%s; %d nonces of the reserves burned, and each party found %d%% or more of its own", summary, burned, leastKept)
}

func (c *cluster) awaitSafeToRestart() {
	c.t.Helper()
	_, err := c.Run("status", "--safe-to-restart", "--wait", "1m")
	c.Must(err)
}

// burnedReserve fails the test unless, by its log, the party moved its reserve whole
// after each of its peers' restarts, and dropped no part of it at any other time.
func (c *cluster) burnedReserve(n *dev.Node) (burned int) {
	moves := 0
	for line := range strings.Lines(n.LogTail(math.MaxInt)) {
		var entry struct {
			Level, Msg           string
			Kept, Burned, Nonces int
		}
		if !strings.Contains(line, "reserve") {
			continue
		}
		c.Must(json.Unmarshal([]byte(line), &entry))
		if burned += entry.Burned + entry.Nonces; entry.Burned+entry.Nonces > 0 || entry.Level != "INFO" {
			c.t.Errorf("%s lost part of its reserve: %s", n.Name, line)
		}
		if entry.Kept > 0 {
			moves++
		}
	}
	if peers := len(c.Parties) - 1; moves < peers {
		c.t.Errorf("%s moved its reserve %d times for %d restarts of its witnesses", n.Name, moves, peers)
	}
	return burned
}

// steadyLoad sends requests at a fixed rate, as long as a session is free.
type steadyLoad struct {
	load
	answers []*answer
	took    time.Duration
}

// answer is what became of a request, whose message is its ID.
type answer struct {
	id        client.RequestID
	key       *client.Key
	signature []byte
	err       error
	late      time.Duration // from when it was due until it was sent
	latency   time.Duration // from when it was due until it was answered
}

func (c *cluster) startSteadyLoad(rate, sessions int, deadline time.Duration) *steadyLoad {
	var clients []*client.Client
	for i := range c.Coordinators {
		api, err := c.Connect(deadline, slices.Concat(c.Coordinators[i:], c.Coordinators[:i])...)
		c.Must(err)
		c.t.Cleanup(api.Close)
		c.newID(api) // waits for the connection
		clients = append(clients, api)
	}
	l, stopped := &steadyLoad{load: load{c: c, signed: make([]atomic.Int64, 1)}}, make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		var requests errgroup.Group
		requests.SetLimit(sessions)
		defer requests.Wait() //nolint:errcheck // the answers hold the errors
		for i, began := 0, time.Now(); ; i++ {
			due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
			select {
			case <-stopped:
				l.took = time.Since(began)
				return
			case <-time.After(time.Until(due)):
				a := &answer{key: &c.Keys[i%len(c.Keys)]}
				l.answers = append(l.answers, a)
				requests.Go(func() error { l.send(clients[i%len(clients)], a, due); return nil })
			}
		}
	})
	l.stop = sync.OnceFunc(func() { close(stopped); sender.Wait() })
	c.t.Cleanup(l.stop)
	l.advance()
	return l
}

// send shares no lock with other requests, not even a context's.
func (l *steadyLoad) send(api *client.Client, a *answer, due time.Time) {
	ctx := context.Background()
	a.late = time.Since(due)
	if a.id, a.err = api.NewRequestID(ctx, ""); a.err == nil {
		a.signature, a.err = api.Sign(ctx, a.id, a.key.ID, []byte(a.id))
	}
	a.latency = time.Since(due)
	l.signed[0].Add(1)
}

// finish fails the test unless every request got a signature that crypto/ed25519 accepts.
func (l *steadyLoad) finish() (summary string) {
	l.stop()
	var checkers errgroup.Group
	checkers.SetLimit(runtime.GOMAXPROCS(0))
	for some := range slices.Chunk(l.answers, 1000) {
		checkers.Go(func() error {
			for _, a := range some {
				if a.err == nil && !ed25519.Verify(a.key.ID.PublicKey(), []byte(a.id), a.signature) {
					a.err = client.ErrBadSignature
				}
			}
			return nil
		})
	}
	l.c.Must(checkers.Wait())

	var latencies []time.Duration
	var latest time.Duration
	failed := 0
	for _, a := range l.answers {
		latest = max(latest, a.late.Round(time.Millisecond))
		if latencies = append(latencies, a.latency.Round(time.Millisecond)); a.err != nil {
			if failed++; failed <= 5 {
				l.c.t.Errorf("a request failed: %s: %v", a.id, a.err)
			}
		}
	}
	slices.Sort(latencies)
	sent := len(latencies)
	return fmt.Sprintf("%d requests in %v, %d signatures verified, %d failed, %d refusals retried by the SDK, p99 %v, slowest %v, sent up to %v late",
		sent, l.took.Round(time.Second/10), sent-failed, failed, l.c.refusals(), latencies[sent*99/100], latencies[sent-1], latest)
}

// refusals counts what the coordinators have refused since they started.
func (c *cluster) refusals() (total uint64) {
	for _, n := range c.Coordinators {
		for _, count := range c.statusAt(c.Client(n)).Cells[0].Coordinator.RefusedTotal {
			total += count
		}
	}
	return total
}

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// The size of the two drills. These run them in full, the second on an otherwise idle machine:
//
//	go test ./test/e2e -v -run OneBackup -keys 60000
//	go test ./test/e2e -v -run DrainedRestarts -keys 60000 -pool 5000000 -rate 30000 -sessions -1 -deadline 2s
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
	for line := range strings.Lines(testcluster.LogWithoutHoldUps(n)) {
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

// steadyLoad is load of which every request must get a signature.
type steadyLoad struct {
	*testcluster.Steady
	c *cluster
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
	l := &steadyLoad{c.StartSteady(&testcluster.Steady{Clients: clients, Rate: rate, Sessions: sessions}), c}
	l.advance()
	return l
}

// advance waits for a hundred more answers.
func (l *steadyLoad) advance() {
	goal := l.Ended.Load() + 101
	l.c.Await(func() error {
		if missing := goal - l.Ended.Load(); missing > 0 && !l.c.t.Failed() {
			return fmt.Errorf("the load has stalled %d signatures short", missing)
		}
		return nil
	})
}

func (l *steadyLoad) finish() (summary string) {
	failures, summary := l.Finish()
	if len(failures) > 0 {
		l.c.t.Errorf("%d requests failed, among them: %v", len(failures), failures[:min(5, len(failures))])
	}
	return fmt.Sprintf("%s; %d refusals retried by the SDK", summary, l.c.refusals())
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

func TestNoRestartIsSafeForAPartyThatHasRefusedAFile(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.awaitSafeToRestart()
	c.Must(os.WriteFile(c.PolicyPath(2), []byte("half a fi"), 0o600))
	c.awaitOutput(false, "party 2 has refused", 1, "status", "--safe-to-restart")
	c.awaitOutput(false, "party 2 has refused", 1, "status", "--safe-to-restart", "--party", "2")
	c.awaitOutput(true, "safe to restart", 1, "status", "--safe-to-restart", "--party", "3")
	c.Must(c.Cluster.Cluster.Policies[1].Save(c.PolicyPath(2)))
	c.awaitSafeToRestart()
}

func TestStatusFailsWhileACellCannotSign(t *testing.T) {
	c := start(t, testcluster.Options{})
	for _, n := range c.Parties[:4] {
		c.Kill(n)
	}
	c.awaitOutput(false, "CANNOT SIGN", 1, "status")
	c.awaitOutput(false, `"threshold"`, 1, "status", "--json")
	c.Start(c.Parties[0])
	c.awaitOutput(true, "Cell 0 can sign", 1, "status")
}

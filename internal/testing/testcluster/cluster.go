// Package testcluster runs a small cluster of real processes for a test, and
// lets the test play their hosts.
package testcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
)

// Patience bounds a wait for something that must happen. It measures nothing.
const Patience = time.Minute

// largePool is the size from which a pool keeps the blocks that a real party has.
const largePool = 500_000

// Options shape a cluster. The zero value is 4-of-7 with two coordinators,
// three keys and a small pool.
type Options struct {
	dev.Plan // Address is filled in
	Keys     int
	Pool     int
	Binary   string // as in Cluster
}

// Cluster is a running cluster. Its methods fail the test on any error, and
// belong on the test's goroutine.
type Cluster struct {
	*dev.Layout
	Keys []client.Key
	// Binary, if set, is the oncesig that nodes start with in place of the one under test.
	Binary string

	t       testing.TB
	running map[*dev.Node]*dev.Process
	started []*dev.Node
}

// Start returns a cluster whose nodes are all ready. It stops when the test ends.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	edit := o.Party
	o.Party = func(n *dev.Node, cfg *config.Party) {
		if cfg.Pool = cmp.Or(o.Pool, 4000); cfg.Pool < largePool {
			cfg.BlockSize = 32
		}
		if edit != nil {
			edit(n, cfg)
		}
	}
	c := Open(t, t.TempDir(), o.Plan)
	c.Binary = o.Binary
	c.Start(c.Nodes()...)
	c.AwaitReady(c.Nodes()...)

	labels := make([]string, cmp.Or(o.Keys, 3))
	for i := range labels {
		labels[i] = fmt.Sprint("key-", i+1)
	}
	var err error
	c.Keys, err = c.Client().CreateKeys(t.Context(), "", labels, nil)
	c.Must(err)
	return c
}

// Open lays a cluster out in dir, on ports of its own, and starts no node. It
// keeps the secrets and disks that dir holds.
func Open(t testing.TB, dir string, plan dev.Plan) *Cluster {
	t.Helper()
	c := &Cluster{t: t, running: map[*dev.Node]*dev.Process{}}
	first, used := Ports(t), 0
	plan.Address = func() string {
		if used++; used > BlockPorts {
			t.Fatal("the cluster is too large for its block of ports")
		}
		return fmt.Sprint("127.0.0.1:", first+used-1)
	}
	var err error
	c.Layout, err = dev.Write(dir, plan)
	c.Must(err)
	t.Cleanup(c.finish)
	return c
}

func (c *Cluster) finish() {
	for n := range c.running {
		c.Kill(n)
	}
	for _, n := range c.started {
		if _, report, raced := strings.Cut(n.LogTail(math.MaxInt), "DATA RACE"); raced {
			c.t.Errorf("%s has a data race:%.8000s", n.Name, report)
		} else if c.t.Failed() {
			c.t.Logf("%s:\n%s", n.Name, n.LogTail(15))
		}
	}
}

// Must fails the test unless err is nil.
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Party is a party of the first cell.
func (c *Cluster) Party(number int) *dev.Node { return c.Parties[number-1] }

// Start starts those of the nodes that are down, and does not wait for them.
func (c *Cluster) Start(nodes ...*dev.Node) {
	c.t.Helper()
	for _, n := range nodes {
		if c.running[n] != nil {
			continue
		}
		if _, err := os.Stat(n.Log); err != nil {
			c.started = append(c.started, n)
		}
		p, err := n.Start(cmp.Or(c.Binary, Binary(c.t)))
		c.Must(err)
		c.running[n] = p
	}
}

// Kill ends nodes at once and without warning. It fails the test if one had crashed.
func (c *Cluster) Kill(nodes ...*dev.Node) {
	c.t.Helper()
	c.end(syscall.SIGKILL, "signal: killed", nodes)
}

// Stop ends nodes as an operator would.
func (c *Cluster) Stop(nodes ...*dev.Node) {
	c.t.Helper()
	c.end(syscall.SIGTERM, "exit status 0", nodes)
}

func (c *Cluster) end(s syscall.Signal, want string, nodes []*dev.Node) {
	c.t.Helper()
	c.Signal(s, nodes...)
	for _, n := range nodes {
		if p := c.running[n]; p != nil {
			delete(c.running, n)
			if got := p.State().String(); got != want {
				c.t.Errorf("%s ended with %s:\n%s", n.Name, got, n.LogTail(200))
			}
		}
	}
}

// Signal sends a signal, such as SIGSTOP, to those of the nodes that are up.
func (c *Cluster) Signal(s syscall.Signal, nodes ...*dev.Node) {
	c.t.Helper()
	for _, n := range nodes {
		if p := c.running[n]; p != nil {
			c.Must(p.Signal(s))
		}
	}
}

// Restart kills nodes and starts them again.
func (c *Cluster) Restart(nodes ...*dev.Node) {
	c.t.Helper()
	c.Kill(nodes...)
	c.Start(nodes...)
}

// Snapshot is a copy of a party's disk.
type Snapshot string

// Snapshot copies a party's disk, freezing the party meanwhile.
func (c *Cluster) Snapshot(n *dev.Node) Snapshot {
	c.t.Helper()
	if p := c.running[n]; p != nil {
		c.Signal(syscall.SIGSTOP, n)
		defer c.Signal(syscall.SIGCONT, n)
		// This returns once every thread has left its system call and stopped.
		_, err := syscall.Wait4(p.PID(), nil, syscall.WUNTRACED, nil)
		c.Must(err)
	}
	dir := c.t.TempDir()
	c.Must(os.CopyFS(dir, os.DirFS(n.DataDir)))
	return Snapshot(dir)
}

// Wipe kills a party and empties its disk. It stays down.
func (c *Cluster) Wipe(n *dev.Node) {
	c.t.Helper()
	c.Kill(n)
	c.Must(os.RemoveAll(n.DataDir))
}

// Restore kills a party and replaces its disk. It stays down.
func (c *Cluster) Restore(n *dev.Node, s Snapshot) {
	c.t.Helper()
	c.Wipe(n)
	c.Must(os.CopyFS(n.DataDir, os.DirFS(string(s))))
}

// AwaitReady waits until each node says that it is ready.
func (c *Cluster) AwaitReady(nodes ...*dev.Node) {
	c.t.Helper()
	c.Must(dev.AwaitReady(c.t.Context(), Patience, nodes...))
}

// Await calls check until it returns nil.
func (c *Cluster) Await(check func() error) {
	c.t.Helper()
	c.AwaitFor(Patience, check)
}

// AwaitFor is Await for something that takes longer.
func (c *Cluster) AwaitFor(patience time.Duration, check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(25 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatal(err)
		}
	}
}

// Status is a running party's account of itself.
func (c *Cluster) Status(n *dev.Node) (s status.Party) {
	c.t.Helper()
	c.Await(func() error {
		text, err := oncall.Admin(n.Admin).Status(c.t.Context())
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &s)
	})
	return s
}

// Client connects to the given coordinators, or to all. It retries with Patience.
func (c *Cluster) Client(coordinators ...*dev.Node) *client.Client {
	c.t.Helper()
	if len(coordinators) == 0 {
		coordinators = c.Coordinators
	}
	cl, err := c.Connect(Patience, coordinators...)
	c.Must(err)
	c.t.Cleanup(cl.Close)
	return cl
}

// Run runs the command line against the first coordinator, and returns all that it printed.
func (c *Cluster) Run(args ...string) (string, error) {
	cmd := exec.Command(Binary(c.t), args...)
	cmd.Env = []string{"ONCESIG_URL=" + c.Coordinators[0].URL(), "ONCESIG_TOKEN=" + c.Token}
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("oncesig %q: %w\n%s", args, err, out)
	}
	return string(out), err
}

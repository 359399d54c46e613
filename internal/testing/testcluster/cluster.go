// Package testcluster runs a small cluster of real processes for a test, and
// lets the test play their hosts.
//
// A test must pass on a busy machine too. So choose its tool by what it must show:
//
//   - That something happens: a wait for that state, such as Await, whose limit only ends a broken
//     test.
//   - A deadline, a pause, or that nothing happens, in the API or the SDK: apitest.Virtually, which
//     runs real servers and clients in memory, on virtual time.
//   - The same in the protocol, or an exact count: a script in the simulator.
//
// When a test with a real cluster fails, it saves the nodes' logs and prints where. ONCESIG_TEST_LOGS
// names the directory for that.
package testcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/rig"
)

// Patience bounds a wait for something that must happen. It measures nothing.
const Patience = time.Minute

// PatientCommands is the variable that gives the command line the same Patience.
var PatientCommands = "ONCESIG_TIMEOUT=" + Patience.String()

// promptExit keeps a command that has the race detector from sleeping for a second as it ends.
const promptExit = "GORACE=atexit_sleep_ms=0"

// largePool is the size from which a pool keeps the blocks that a real party has.
const largePool = 500_000

// SmallBlock is the number of nonces in a block of a smaller pool.
const SmallBlock = 32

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

	t   testing.TB
	rig *rig.Hosts
}

func (o Options) plan() dev.Plan {
	edit := o.Party
	o.Party = func(n *dev.Node, cfg *config.Party) {
		if cfg.Pool = cmp.Or(o.Pool, 4000); cfg.Pool < largePool {
			cfg.BlockSize = SmallBlock
		}
		if edit != nil {
			edit(n, cfg)
		}
	}
	return o.Plan
}

// Start returns a cluster whose nodes are all ready. It stops when the test ends.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	c := Open(t, t.TempDir(), o.plan())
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
	return open(t, dir, plan, forClusters.reserve(t))
}

func open(t testing.TB, dir string, plan dev.Plan, first int) *Cluster {
	t.Helper()
	c, used := &Cluster{t: t}, 0
	var err error
	c.rig, err = rig.LayOut(dir, plan, func() (string, error) {
		if used++; used > BlockPorts {
			t.Fatal("the cluster is too large for its block of ports")
		}
		return fmt.Sprint("127.0.0.1:", first+used-1), nil
	}, func(crash error) { t.Error(crash) })
	c.Must(err)
	c.Layout = c.rig.Layout
	KeepLogs(t, dir)
	t.Cleanup(c.finish)
	return c
}

func (c *Cluster) finish() {
	c.rig.Close()
	for _, n := range c.rig.All() {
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

// Host is the rig under a node.
func (c *Cluster) Host(n *dev.Node) *rig.Node {
	c.t.Helper()
	host, err := c.rig.Of(n)
	c.Must(err)
	return host
}

func (c *Cluster) hosts(nodes []*dev.Node) (hosts []*rig.Node) {
	c.t.Helper()
	for _, n := range nodes {
		hosts = append(hosts, c.Host(n))
	}
	return hosts
}

// Start starts those of the nodes that are down, and does not wait for them.
func (c *Cluster) Start(nodes ...*dev.Node) {
	c.t.Helper()
	for _, n := range c.hosts(nodes) {
		c.Must(n.Start(n.Argv(cmp.Or(c.Binary, Binary(c.t)))))
	}
}

// Kill ends nodes at once and without warning.
func (c *Cluster) Kill(nodes ...*dev.Node) { rig.Kill(c.hosts(nodes)...) }

// Stop ends nodes as an operator would.
func (c *Cluster) Stop(nodes ...*dev.Node) { rig.Stop(c.hosts(nodes)...) }

// Signal sends a signal, such as SIGSTOP, to those of the nodes that are up.
func (c *Cluster) Signal(s syscall.Signal, nodes ...*dev.Node) {
	for _, n := range c.hosts(nodes) {
		if p := n.Running(); p != nil {
			p.Signal(s)
		}
	}
}

// Restart kills nodes and starts them again.
func (c *Cluster) Restart(nodes ...*dev.Node) {
	c.t.Helper()
	c.Kill(nodes...)
	c.Start(nodes...)
}

// Snapshot is the directory of a copy of a party's disk.
type Snapshot string

func (c *Cluster) disk(s Snapshot) *rig.Disk {
	c.t.Helper()
	d, err := rig.NewDisk(string(s))
	c.Must(err)
	return d
}

// copyDisk freezes a running party only while it links its files, and not while they are copied.
func (c *Cluster) copyDisk(n *dev.Node, to *rig.Disk) {
	c.t.Helper()
	links := c.t.TempDir()
	thaw := rig.Hold(c.Host(n))
	instant, err := c.Host(n).Disk.Snapshot(links)
	thaw()
	c.Must(err)
	c.Must(to.CopyFrom(instant))
}

// Snapshot copies a party's disk. A running party is frozen for a moment. On a busy machine that can reset
// its links, and it then draws on its reserve. So a test that counts nonces ends the party first.
func (c *Cluster) Snapshot(n *dev.Node) Snapshot {
	c.t.Helper()
	s := Snapshot(c.t.TempDir())
	c.copyDisk(n, c.disk(s))
	return s
}

// Wipe kills a party and empties its disk. It stays down.
func (c *Cluster) Wipe(n *dev.Node) {
	c.t.Helper()
	c.Kill(n)
	c.Must(c.Host(n).Disk.Wipe())
}

// Restore kills a party and replaces its disk. It stays down.
func (c *Cluster) Restore(n *dev.Node, s Snapshot) {
	c.t.Helper()
	c.Kill(n)
	c.Must(c.disk(s).Copy(c.Host(n).Disk))
}

// Fork prepares a second process with a party's identity, on a copy of its disk.
func (c *Cluster) Fork(n *dev.Node, name, address, admin string) *dev.Node {
	c.t.Helper()
	twin, err := c.rig.Fork(n, name, address, admin)
	c.Must(err)
	c.copyDisk(n, twin.Disk)
	return twin.Node
}

// AwaitReady waits until each node says that it is ready.
func (c *Cluster) AwaitReady(nodes ...*dev.Node) {
	c.t.Helper()
	c.Must(dev.AwaitReady(c.t.Context(), Patience, nodes...))
}

// AwaitSeated waits until each party has a seat in the stamp of every coordinator.
// An ID that is made sooner may not outlast the crashes that a later one would.
func (c *Cluster) AwaitSeated(parties ...*dev.Node) {
	c.t.Helper()
	for _, via := range c.Coordinators {
		api := c.Client(via)
		c.Await(func() error {
			s, err := oncall.Fetch(c.t.Context(), api)
			if err != nil {
				return err
			}
			for _, n := range parties {
				if !slices.ContainsFunc(s.Cells, func(cell status.Cell) bool { return seats(cell, n.Peer) }) {
					return fmt.Errorf("%s has no seat in the stamp of %s", n.Name, via.Name)
				}
			}
			return nil
		})
		api.Close()
	}
}

func seats(cell status.Cell, party ident.Peer) bool {
	number := int(party.Party)
	return cell.Coordinator.Cell == int(party.Cell) && !slices.Contains(cell.Coordinator.Unseated, number) &&
		slices.ContainsFunc(cell.Parties, func(p status.Party) bool { return p.Party == number })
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

// LogWithoutHoldUps is a node's log, less the lines that a slow machine or disk causes. Those name
// whatever functions were running, and after a wait of a second they are errors.
func LogWithoutHoldUps(n *dev.Node) string {
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(n.LogTail(math.MaxInt))), func(line string) bool {
		return strings.Contains(line, `"msg":"held up"`) || strings.Contains(line, `"msg":"goroutines"`)
	}), "")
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
	cmd.Env = []string{"ONCESIG_URL=" + c.Coordinators[0].URL(), "ONCESIG_TOKEN=" + c.Token, "ONCESIG_CURVE=" + c.Curve().String(), PatientCommands, promptExit}
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("oncesig %q: %w\n%s", args, err, out)
	}
	return string(out), err
}

// Elsewhere makes a directory on another device than the cluster's, as an export needs if it is to count.
func Elsewhere(t testing.TB) string {
	for _, root := range []string{"/dev/shm", "/var/tmp"} {
		if disk.Apart(root, os.TempDir()) {
			dir, err := os.MkdirTemp(root, "oncesig")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = os.RemoveAll(dir) })
			return dir
		}
	}
	t.Fatal("there is no second device")
	return ""
}

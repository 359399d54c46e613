package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelway.example/oncesig/internal/testing/harness/fleet"
	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/packets"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func execute(ctx context.Context, args ...string) error {
	root := Root()
	root.SetArgs(args)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.ExecuteContext(ctx)
}

// cores has a place for each four. A run's links fall if they are starved.
var cores = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// takeCores runs a test beside the others, as far as there are cores for its cluster.
func takeCores(t *testing.T) {
	t.Parallel()
	cores <- struct{}{}
	t.Cleanup(func() { <-cores })
}

// small writes a workload of ten seconds. It demands only some service in each window,
// so a window must be longer than the machine may stall.
func small(t *testing.T, cluster, faults, serve string) string {
	path := filepath.Join(t.TempDir(), "small.json")
	text := `{"format": 1, "name": "small", "duration_s": 10, "cluster": {` + cluster + `"keys": 20, "pool": 4000}, "faults": [` + faults + `],
		"streams": [{"sessions": 14, "rate": [[0, 20], [10, 20]], "bytes": [[1, 0, 99]], "retries": [{"share": 0.5, "after_ms": [0, 99], "to": "any"}]},
			{"client": 2, "api": "json", "sessions": 7, "rate": [[0, 5], [10, 5]], "bytes": [[1, 0, 99]]}],
		"pass": {"always": ["no_nonce_reuse", "valid", "one_signature", "stale_waits", "no_whole_key"], "fraction": 0.01, "within_ms": 5000, "serve": [` + serve + `]}}`
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// runDir names a new directory for a run's nodes, whose logs are kept if the test fails.
func runDir(t *testing.T) string {
	parent := t.TempDir()
	testcluster.KeepLogs(t, parent)
	return filepath.Join(parent, "run")
}

// reportOf runs a command that writes a report.
func reportOf(t *testing.T, want error, args ...string) (r report.Report) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "out.json")
	err := execute(t.Context(), append(args, "--report", path)...)
	text, readErr := os.ReadFile(path)
	if readErr != nil || json.Unmarshal(text, &r) != nil || !errors.Is(err, want) {
		t.Fatalf("got %v with the failures %q, after the refusals %v", err, r.Failures, r.Reasons)
	}
	must(os.Stat(strings.TrimSuffix(path, "json") + "svg"))
	return r
}

func TestRunThroughEveryFault(t *testing.T) {
	takeCores(t)
	runThroughEveryFault(t, "")
}

func TestRunThroughEveryFaultInPackets(t *testing.T) {
	takeCores(t)
	if !packets.Rerun(t) {
		return
	}
	r := runThroughEveryFault(t, `"sites": {"a": ["m1", "m2", "m3"], "b": ["m4", "m5", "m6", "m7"]}, "rtt_ms": {"a-b": 20},
		"network": {"mtu": 1280, "loss": 0.001, "congestion": "cubic"},`)
	if r.P50 < 20 || r.PacketBytes < r.NodeBytes || r.UDPBytes < r.PacketBytes/2 || r.BetweenSites == 0 || r.BetweenSites >= r.PacketBytes {
		t.Errorf("got a median of %v ms, and %+v", r.P50, r.Volume)
	}
}

// Each stream's callers are at a site without machines, so no call of theirs can be quicker than the trip.
func TestCallersAtASiteAreAtItsDistance(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", secure), func(t *testing.T) {
			takeCores(t)
			if !packets.Rerun(t) {
				return
			}
			var streams []string
			for _, api := range workload.APIs {
				streams = append(streams, fmt.Sprintf(`{"name": %[1]q, "api": %[1]q, "at": ["bank"], "sessions": 7, "rate": [[0, 10], [4, 10]], "bytes": [[1, 0, 99]]}`, api))
			}
			text := fmt.Sprintf(`{"format": 1, "duration_s": 4, "streams": [%s], "pass": {"always": ["valid"], "unsigned": 0},
				"cluster": {"keys": 5, "pool": 4000, "tls": %v, "sites": {"a": ["all"], "bank": []}, "rtt_ms": {"a-bank": 120}}}`, strings.Join(streams, ","), secure)
			path := filepath.Join(t.TempDir(), "far.json")
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			r := reportOf(t, nil, "run", path, "--oncesig", testcluster.Binary(t), "--keep", runDir(t))
			for i, api := range workload.APIs {
				if s := r.Streams[i]; s.Signed == 0 || s.P50 < 120 {
					t.Errorf("%s got %+v", api, s)
				}
			}
		})
	}
}

func runThroughEveryFault(t *testing.T, cluster string) report.Report {
	workload := small(t, cluster, `
		{"at_s": 0.5, "do": "snapshot", "on": ["all"], "as": "a", "times": 2, "every_s": 0.1},
		{"at_s": 1, "do": "fork", "on": ["m1", "p2"], "from": "a", "serves": ["m7"], "for_s": 1},
		{"at_s": 1, "do": "fork", "on": ["p3"], "serves": ["c6"]},
		{"at_s": 1, "do": "slow_disk", "on": ["m4"], "sync_ms": 20, "for_s": 1},
		{"at_s": 1, "do": "slow_link", "on": ["p4"], "delay_ms": 5, "loss": 0.1, "for_s": 1},
		{"at_s": 1, "do": "block_udp", "on": ["m2"], "loss": 0.5, "for_s": 1},
		{"at_s": 1.5, "do": "pause", "on": ["m5"], "for_s": 0.5},
		{"at_s": 1.5, "do": "partition", "sides": [["p1"], ["p2"]], "for_s": 0.5},
		{"at_s": 2, "do": "kill", "on": ["m4"], "lose_unsynced": true, "for_s": 0},
		{"at_s": 2, "do": "restore", "on": ["m6"], "from": "a", "for_s": 0},
		{"at_s": 2, "do": "wipe", "on": ["p7"]}`, `{"from_s": 2, "to_s": 10}, {"from_s": 2, "to_s": 10, "client": 2}`)
	r := reportOf(t, nil, "run", workload, "--oncesig", testcluster.Binary(t), "--keep", runDir(t))
	if len(r.Faults) != 20 || r.Waits.Batches == 0 || r.Leaks.Secrets < 20*8 || r.Leaks.DiskBytes == 0 || r.CPU == 0 || r.NodeBytes == 0 || r.UDPBytes == 0 || slices.ContainsFunc(r.Notes, unforced) {
		t.Errorf("got %+v with %+v", r, r.Leaks)
	}
	return r
}

func TestARunLeavesNothingBehind(t *testing.T) {
	binary, scratch := testcluster.Binary(t), t.TempDir()
	workload := small(t, "", `{"at_s": 0.5, "do": "snapshot", "on": ["all"], "as": "a"}, {"at_s": 1, "do": "fork", "on": ["p1"], "from": "a", "serves": ["c1"]}`, "")
	t.Setenv("TMPDIR", scratch)
	reportOf(t, nil, "run", workload, "--oncesig", binary)
	if left := must(filepath.Glob(scratch + "/oncesig-harness-*")); len(left) > 0 {
		t.Errorf("left %v behind", left)
	}
}

// unforced reports whether a note is about anything but a busy machine.
func unforced(note string) bool {
	return !strings.HasPrefix(note, "the machine made the network worse")
}

func TestRunFailsWhenNothingIsServed(t *testing.T) {
	t.Parallel()
	for _, api := range []string{"json", "grpc"} {
		t.Run(api, func(t *testing.T) {
			takeCores(t)
			workload := small(t, "", `{"at_s": 6, "do": "kill", "on": ["p1", "p2", "p3", "p4"]}`, `{"from_s": 0, "to_s": 6}, {"from_s": 9, "to_s": 10}`)
			r := reportOf(t, errFailed, "run", workload, "--oncesig", testcluster.Binary(t), "--api", api, "--binding", "rfc9591", "--keep", runDir(t))
			if len(r.Failures) != 1 || !strings.HasPrefix(r.Failures[0], "serve 9-10 s") || r.Refusals["retry"] == 0 {
				t.Errorf("got %q and %v", r.Failures, r.Refusals)
			}
		})
	}
}

func TestEveryAPICarriesAnApproval(t *testing.T) {
	t.Parallel()
	for _, api := range []string{"stream", "grpc", "sdk"} { // the workload's second stream is JSON
		t.Run(api, func(t *testing.T) {
			takeCores(t)
			workload := small(t, "", "", `{"from_s": 0, "to_s": 10, "client": 1}, {"from_s": 0, "to_s": 10, "client": 2}`)
			keep := runDir(t)
			r := reportOf(t, nil, "run", workload, "--oncesig", testcluster.Binary(t), "--api", api, "--approver", "--keep", keep)
			policies := must(filepath.Glob(keep + "/*/*policy*"))
			if len(policies) == 0 || strings.Count(string(must(os.ReadFile(policies[0]))), "[[client.approver]]") != 2 || r.Refusals["denied"] > 0 {
				t.Errorf("both clients should need an approver in %v, and have it: %v", policies, r.Refusals)
			}
		})
	}
}

func TestCallersAreServedOverTLSAmidEveryNuisance(t *testing.T) {
	takeCores(t)
	var faults []string
	for i, by := range strings.Fields("half-grpc half-grpc-keyed half-http half-http-keyed vouch strangers disabled-key unknown-keys") {
		faults = append(faults, fmt.Sprintf(`{"at_s": %d, "do": "pester", "on": ["c1"], "by": %q, "for_s": 3}`, i/2, by))
	}
	workload := small(t, `"tls": true, "coordinator_memory_mib": 512,`, strings.Join(faults, ","), `{"from_s": 0, "to_s": 10}`)
	if r := reportOf(t, nil, "run", workload, "--oncesig", testcluster.Binary(t), "--api", "json-h2", "--scale", "0.05", "--keep", runDir(t)); r.Signatures == 0 {
		t.Errorf("got %+v", r)
	}
}

func TestNodeThatCannotStartEndsTheRun(t *testing.T) {
	t.Parallel()
	if err := execute(t.Context(), "run", small(t, "", "", ""), "--oncesig", "/bin/false"); err == nil || !strings.Contains(err.Error(), "ended by itself") {
		t.Fatalf("got %v", err)
	}
}

// loopbackFleet is seven parties on one host, and a coordinator on each of two more.
type loopbackFleet struct {
	t             *testing.T
	dir, workload string
	unplug        map[string]func()
}

var fleetHosts = []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}

func startFleet(t *testing.T, flags ...string) *loopbackFleet {
	binary, dir := testcluster.Binary(t), runDir(t)
	f := &loopbackFleet{t, dir + "-copy", small(t, "", "", `{"from_s": 0, "to_s": 10}, {"from_s": 0, "to_s": 10, "client": 2}`), map[string]func(){}}
	err := execute(t.Context(), append([]string{"prepare", dir, f.workload, "--port", fmt.Sprint(testcluster.Ports(t)),
		"--parties", strings.Repeat(fleetHosts[0]+",", 6) + fleetHosts[0], "--coordinators", strings.Join(fleetHosts[1:], ",")}, flags...)...)
	if err := errors.Join(err, os.Rename(dir, f.dir)); err != nil {
		t.Fatal(err)
	}
	for _, host := range fleetHosts {
		ctx, cancel := context.WithCancel(t.Context())
		var tap sync.WaitGroup
		tap.Go(func() { f.do(ctx, "tap", f.dir, "--host", host, "--start-nodes", "--oncesig", binary) })
		f.unplug[host] = func() { cancel(); tap.Wait() }
		t.Cleanup(f.unplug[host])
	}
	f.do(t.Context(), "ready", f.dir, f.workload)
	return f
}

func (f *loopbackFleet) do(ctx context.Context, args ...string) {
	if err := execute(ctx, args...); err != nil {
		f.t.Errorf("%s: %v", args[0], err)
	}
}

func TestFleetOnLoopback(t *testing.T) {
	takeCores(t)
	f := startFleet(t)
	var drivers sync.WaitGroup
	for part, near := range fleetHosts[1:] {
		drivers.Go(func() {
			f.do(t.Context(), "drive", f.dir, f.workload, "--part", fmt.Sprint(part+1), "--of", "2", "--in", "5s", "--near", near)
		})
	}
	drivers.Wait()
	r := reportOf(t, nil, "merge", f.dir, f.workload)
	if r.Requests < 100 || r.Capture.Shares < 4*r.Signatures || r.PoolEnd == 0 || r.PartyRSS == 0 || r.CoordinatorRSS == 0 || len(r.Notes) != 2 ||
		len(r.LostCaptures) > 0 || len(r.Hosts) != 5 || !r.RealSessions || r.Windows[0].Stages["shares"].P50 <= 0 || len(r.Windows[0].Turns) == 0 {
		t.Errorf("got %+v", r)
	}
	f.unplug[fleetHosts[1]]()
	if strict := reportOf(t, errFailed, "merge", f.dir, f.workload); len(strict.Failures) != 1 || !strings.Contains(strict.Failures[0], "CHECKED IN PART") {
		t.Errorf("part of a capture was taken for the whole: %q", strict.Failures)
	}
	if less := reportOf(t, nil, "merge", f.dir, f.workload, "--allow-lost-captures"); !slices.Equal(less.LostCaptures, fleetHosts[1:2]) || less.Capture.Shares >= r.Capture.Shares {
		t.Errorf("without a machine: %+v", less)
	}
}

// The second gateway's own address stands for a balancer's. The first is gone, so a session that dialled it would never start.
func TestFleetThroughABalancer(t *testing.T) {
	takeCores(t)
	f := startFleet(t, "--no-capture")
	hosts := must(fleet.Open(f.dir)).Hosts
	balancer := hosts[len(hosts)-1].Nodes[0].Address
	if err := execute(t.Context(), "drive", f.dir, f.workload, "--balancer", balancer); !strings.Contains(fmt.Sprint(err), "cannot go through a balancer") {
		t.Errorf("streams went to a balancer: %v", err)
	}
	f.unplug[fleetHosts[1]]()
	must(0, os.WriteFile(f.workload, []byte(`{"format": 1, "name": "balanced", "duration_s": 5, "cluster": {"keys": 20, "pool": 4000},
		"streams": [{"api": "json", "sessions": 30, "rate": [[0, 20], [5, 20]], "bytes": [[1, 0, 99]]}], "pass": {"always": ["valid"], "unsigned": 0}}`), 0o600))
	f.do(t.Context(), "drive", f.dir, f.workload, "--balancer", balancer)
	if r := reportOf(t, nil, "merge", f.dir, f.workload); r.Signatures < 50 || r.Connections != 31 {
		t.Errorf("got %+v", r)
	}
}

func TestFleetWithoutCaptureSaysSo(t *testing.T) {
	takeCores(t)
	f := startFleet(t, "--no-capture")
	f.do(t.Context(), "drive", f.dir, f.workload, "--seconds", "6", "--api", "sdk")
	r := reportOf(t, nil, "merge", f.dir, f.workload)
	if r.Signatures == 0 || r.Duration != 6 || r.Capture != nil || !strings.HasPrefix(r.Notes[0], "no_nonce_reuse was not checked") {
		t.Errorf("got %+v", r)
	}
}

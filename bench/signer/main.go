//go:build linux

// Command signer saturates one real party, and prints its rate as a share of what its
// cryptography alone makes on the same cores.
//
//	make build && go run ./bench/signer -cores 0-7 -rest 8-15
//
// The party has its real links, disk, policy and keys. The other three members of its lane
// only echo its receipts and votes, and seven stand-in coordinators keep it busy. As in a whole cell, it
// is also told the results of three requests that others signed for every four that it signs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
)

var (
	binary  = flag.String("binary", "bin/oncesig", "the program to measure")
	cores   = flag.String("cores", "0-7", "the party's cores, as taskset takes them")
	rest    = flag.String("rest", "8-15", "the cores of everything else")
	dir     = flag.String("dir", "", "where to keep the cluster and its keys between runs; by default nowhere")
	keys    = flag.Int("keys", 60_000, "how many keys to sign with")
	batch   = flag.Int("batch", 512, "requests in a batch; it must divide 1,024")
	stamps  = flag.Int("stamps", 1, "how many stamps are mixed in each batch")
	repeats = flag.Float64("repeats", 0.02, "the share of requests that are asked about while they are under way")
	rate    = flag.Float64("rate", 0, "shares a second to offer; by default as many as the party takes")
	trip    = flag.Duration("trip", 0, "how long the other members take to answer a receipt")
	windows = flag.Int("windows", 5, "how many windows of two seconds to measure")
	profile = flag.String("profile", "", "a file for the party's CPU profile, which needs a binary from `make profile`")
	role    = flag.String("role", "", "for this program's own use")
)

func main() {
	flag.Parse()
	roles := map[string]func() error{"": run, "ceiling": ceiling, "witness": witness}
	if err := roles[*role](); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// pinned is a command on some cores, which ends with this program.
func pinned(cores string, argv ...string) *exec.Cmd {
	cmd := exec.Command("taskset", append([]string{"-c", cores}, argv...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func run() error {
	if *dir == "" {
		temp, err := os.MkdirTemp("", "oncesig-signer")
		if err != nil {
			return err
		}
		*dir = temp
		defer os.RemoveAll(temp)
	}
	layout, err := dev.Write(*dir, dev.Plan{Coordinators: coordinators, Address: freeAddress, Party: size})
	if err != nil {
		return err
	}
	ids, err := makeKeys(layout)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var alone, aloneCPU float64
	out, err := pinned(*cores, self, "-role", "ceiling").Output()
	if _, unread := fmt.Sscan(string(out), &alone, &aloneCPU); errors.Join(err, unread) != nil {
		return fmt.Errorf("the cryptography alone: %w", errors.Join(err, unread))
	}
	if err := exec.Command("taskset", "-a", "-p", "-c", *rest, strconv.Itoa(os.Getpid())).Run(); err != nil {
		return err
	}
	var pid int
	for i, node := range layout.Parties[:members] {
		cmd := pinned(*rest, self, "-role", "witness", "-trip", trip.String(), node.Config)
		if i == 0 {
			cmd = pinned(*cores, node.Argv(*binary)...)
		}
		if cmd.Stderr, err = os.Create(node.Log); err != nil {
			return err
		}
		if err := cmd.Start(); err != nil {
			return err
		}
		defer stop(cmd, node)
		if i == 0 {
			pid = cmd.Process.Pid
		}
	}
	if err := dev.AwaitReady(context.Background(), time.Minute, layout.Parties[:members]...); err != nil {
		return err
	}
	counts, err := startLoad(layout, ids)
	if err != nil {
		return err
	}
	time.Sleep(3 * time.Second)
	profiled := make(chan error, 1)
	go func() { profiled <- fetchProfile(layout.Parties[0].Admin) }()
	var rates, costs []float64
	counts.takeTimes()
	for range *windows {
		begun, shares, cpu := time.Now(), counts.shares.Load(), cpuOf(pid)
		time.Sleep(2 * time.Second)
		made := float64(counts.shares.Load() - shares)
		rates, costs = append(rates, made/time.Since(begun).Seconds()), append(costs, (cpuOf(pid)-cpu)/made)
	}
	times := counts.takeTimes()
	if len(times) == 0 {
		return errors.New("the party answered no batch; its log is " + layout.Parties[0].Log)
	}
	fmt.Printf("windows: %.0f shares/s; %d batches refused; a batch took %v, and one in a hundred %v\n",
		rates, counts.refused.Load(), times[len(times)/2], times[len(times)*99/100])
	fmt.Printf("cryptography alone: %.0f shares/s, %.2f us of CPU each\n", alone, aloneCPU)
	fmt.Printf("party: %.0f shares/s, %.2f us of CPU each, %.1f%% of the cryptography alone\n", median(rates), median(costs), 100*median(rates)/alone)
	return <-profiled
}

func size(node *dev.Node, c *config.Party) {
	if c.JournalQuota, c.ResultsQuota = 1<<30, 5<<30; node.Peer.Party == 1 {
		c.Memory, c.NamesMemory = 6<<30, 1<<30
	} else {
		c.Pool = 100_000
	}
}

func freeAddress() string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	defer l.Close()
	return l.Addr().String()
}

// stop ends a party, and deletes what it has signed.
func stop(cmd *exec.Cmd, node *dev.Node) {
	_ = errors.Join(cmd.Process.Kill(), cmd.Wait()) // it was killed
	for _, signed := range []string{"journal", "results"} {
		os.RemoveAll(filepath.Join(node.DataDir, signed))
	}
}

// makeKeys runs the whole cluster for as long as that takes, unless an earlier run has.
func makeKeys(layout *dev.Layout) (ids []ident.Key, err error) {
	path := filepath.Join(layout.Dir, fmt.Sprint("keys-", *keys))
	raw, err := os.ReadFile(path)
	if err != nil {
		nodes := append(slices.Clone(layout.Parties), layout.Coordinators[0])
		for _, node := range nodes {
			p, err := node.Start(*binary)
			if err != nil {
				return nil, err
			}
			defer p.Kill()
		}
		if raw, err = createKeys(layout, nodes); err == nil {
			err = os.WriteFile(path, raw, 0o600)
		}
	}
	for id := range slices.Chunk(raw, len(ident.Key{})) {
		ids = append(ids, ident.Key(id))
	}
	return ids, err
}

func createKeys(layout *dev.Layout, nodes []*dev.Node) (raw []byte, err error) {
	if err := dev.AwaitReady(context.Background(), time.Minute, nodes...); err != nil {
		return nil, err
	}
	client, err := layout.Connect(5*time.Minute, layout.Coordinators[0])
	if err != nil {
		return nil, err
	}
	defer client.Close()
	labels := make([]string, *keys)
	for i := range labels {
		labels[i] = fmt.Sprint("key-", i)
	}
	made, err := client.CreateKeys(context.Background(), "", labels, nil)
	for _, key := range made {
		raw = append(raw, key.ID[:]...)
	}
	return raw, err
}

func fetchProfile(admin string) error {
	if *profile == "" {
		return nil
	}
	response, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", admin, 2**windows))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return errors.Join(err, os.WriteFile(*profile, body, 0o600))
}

// cpuOf is a process's CPU time so far, in microseconds.
func cpuOf(pid int) (total float64) {
	const utime, stime, tick = 11, 12, 1e4 // fields after the command's name
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > stime {
		for _, field := range fields[utime : stime+1] {
			ticks, _ := strconv.ParseFloat(field, 64)
			total += ticks * tick
		}
	}
	return total
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

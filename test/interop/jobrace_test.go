package interop_test

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var (
	jobRounds   = flag.Int("job-rounds", 6, "how many times the workers race, each with a fault")
	jobsInRound = flag.Int("jobs-in-round", 500, "how many jobs they race for each time; a multiple of 50")
)

// jobRace has a worker in each language send the same jobs at the same time, each to a gateway of its own at first.
type jobRace struct {
	shell
	cluster *testcluster.Cluster
	mu      sync.Mutex
	ends    map[string]map[string]bool // all that any worker was told of each job
}

// work runs a worker over a round's jobs, and returns whether it got to their end. It kills it after so many lines, unless that is zero.
func (r *jobRace) work(worker, round, killAfter int, heard func()) (finished bool) {
	from := round * *jobsInRound
	ctx, cancel := context.WithTimeout(r.Context(), 3*testcluster.Patience)
	defer cancel()
	argv := r.script([]string{"race.mjs", "race.py", "race.sh"}[worker], r.cluster.Keys[0].ID.String(), fmt.Sprint(from), fmt.Sprint(from+*jobsInRound))
	var urls []string
	for i := range 3 {
		urls = append(urls, r.cluster.Coordinators[(worker+i)%3].URL())
	}
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(slices.Clone(r.env), "ONCESIG_URL="+strings.Join(urls, ","))
	cmd.Stderr = &stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		r.Error(err)
		return true
	}
	lines := bufio.NewReader(out)
	for n := 1; ; n++ {
		line, cut := lines.ReadString('\n')
		if cut != nil {
			break
		}
		r.note(line)
		heard()
		if n == killAfter {
			_ = cmd.Process.Kill()
		}
	}
	err = cmd.Wait()
	if err != nil && killAfter == 0 && !toldToRetry.Match(stderr.Bytes()) {
		r.Errorf("%s: %v: %s", argv[1], err, &stderr)
		return true
	}
	return err == nil
}

func (r *jobRace) note(line string) {
	job, end, _ := strings.Cut(strings.TrimSpace(line), " ")
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ends[job] == nil {
		r.ends[job] = map[string]bool{}
	}
	r.ends[job][end] = true
}

// round starts the workers while the gateways are frozen, so that none gets ahead, and causes a fault once the first has an answer.
func (r *jobRace) round(number int, fault func()) {
	r.cluster.Signal(syscall.SIGSTOP, r.cluster.Coordinators...)
	begun := make(chan struct{})
	heard := sync.OnceFunc(func() { close(begun) })
	var workers sync.WaitGroup
	defer workers.Wait()
	for worker := range 3 {
		workers.Go(func() {
			defer heard()
			if number%4 == worker {
				r.work(worker, number, 120, heard)
			}
			for range 5 {
				if r.work(worker, number, 0, heard) {
					return
				}
			}
			r.Errorf("worker %d never ended round %d", worker, number)
		})
	}
	time.Sleep(time.Second)
	r.cluster.Signal(syscall.SIGCONT, r.cluster.Coordinators...)
	<-begun
	fault()
}

// check returns how a job ended, and fails if it ended in two ways or in none.
func (r *jobRace) check(n int) string {
	ends := maps.Clone(r.ends[fmt.Sprint(n)])
	rivalled := n%50 == 49
	cancelled := n%50 < 2 && (ends["never_signed"] || ends["withdrawn"])
	if rivalled != ends["id_conflict"] || cancelled != ends["cancelled"] {
		r.Errorf("job %d got %v", n, ends)
	}
	delete(ends, "id_conflict")
	delete(ends, "cancelled")
	left := slices.Collect(maps.Keys(ends))
	switch {
	case len(left) != 1:
		r.Fatalf("job %d ended as %v", n, left)
	case cancelled:
		return left[0]
	case rivalled && valid(r.cluster.Keys[0].ID, "steal", left[0]):
		return "signed with curl's message"
	}
	r.wantValid(r.cluster.Keys[0].ID, fmt.Sprint("pay ", n), left[0])
	return "signed"
}

func TestRacingWorkersEndEachJobOnce(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.open("postgres", postgresPort)
	port := testcluster.Ports(t)
	forkAddress := fmt.Sprint("127.0.0.1:", port)
	c := testcluster.Start(t, testcluster.Options{Plan: dev.Plan{
		Coordinators: 3, Postgres: "host=" + d.dir + " user=test dbname=postgres",
	}})
	r := &jobRace{shell: newShell(t, c), cluster: c, ends: map[string]map[string]bool{}}
	r.installPackages()
	var disks []testcluster.Snapshot
	for _, party := range c.Parties {
		disks = append(disks, c.Snapshot(party))
	}
	fork := c.Fork(c.Party(1), "p1b", forkAddress, fmt.Sprint("127.0.0.1:", port+1))
	route := func(routes ...config.Route) {
		var settings config.Coordinator
		c.Must(config.Load(c.Coordinators[1].Config, &settings))
		settings.Routes = routes
		c.Must(config.Save(c.Coordinators[1].Config, &settings))
		c.Restart(c.Coordinators[1])
	}
	faults := []func(){
		func() {},
		func() { c.Restart(c.Coordinators...) },
		func() {
			d.crash()
			d.start()
		},
		func() { c.Restart(c.Coordinators[0], c.Party(1), c.Party(3), c.Party(6)) },
		func() {
			c.Start(fork)
			route(config.Route{Party: 1, Address: forkAddress})
		},
		func() {
			c.Kill(append(slices.Clone(c.Parties), fork)...)
			for i, party := range c.Parties {
				c.Restore(party, disks[i])
			}
			c.Start(c.Parties...)
			route()
		},
	}
	rounds := *jobRounds
	for round := 0; round < rounds && !t.Failed(); round++ {
		r.round(round, faults[round%len(faults)])
	}
	for round := range rounds {
		if !r.work(0, round, 0, func() {}) {
			t.Errorf("the jobs of round %d have no answer afterwards", round)
		}
	}
	counts := map[string]int{}
	for n := range rounds * *jobsInRound {
		counts[r.check(n)]++
	}
	t.Log(counts)
}

package main

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/testing/harness/attack"
	"keelway.example/oncesig/internal/testing/harness/mutants"
)

const (
	simulator   = "internal/testing/sim"
	harness     = "internal/testing/harness/cli"
	timingTest  = "TestControllersKeepTheirBars"
	timingSeeds = 10
	// timingCases is how many of a seed's cases run at once.
	timingCases = 4
	// timingMemory is what to allow for each timing case that runs at once. One needs up to 2.5 GiB.
	timingMemory = 5 << 30
	stormSeeds   = 5000
	// stackWordsTest fails on the profile build, which logs tracebacks.
	stackWordsTest = "TestAPartyShowsItsHostNoStackWords"
)

// clustered is the packages whose tests each start real nodes. Each such test is a job.
// In the race variant their nodes have the detector too, if this says so.
var clustered = map[string]struct{ raceInNodes bool }{
	"test/e2e":     {true},
	"test/access":  {true},
	"test/interop": {true},
	"test/upgrade": {false},
	harness:        {false},
}

// longTests are started before the other clustered tests, so that none is left running alone at the end.
var longTests = []string{
	"TestEveryClientDoesWhatItWasAskedAndAllOfIt",
	"TestDamagedPartiesHeal", "TestEveryAPICarriesAnApproval", "TestRunFailsWhenNothingIsServed",
	"TestRunThroughEveryFaultInPackets", "TestDrainedRestartsFailNothingAndKeepTheReserves",
	"TestAuditOfCrashesUnderLoadFindsNothing", "TestRacingWorkersEndEachJobOnce", "TestUpgradeOneAtATime",
	"TestARevocationUnderLoadStopsOneClientAndNoOther", "TestABackupGainsPacksAndRestoresThoughBothStopHalfway",
}

// widePackages have many long tests that run side by side.
var widePackages = []string{simulator, "internal/keys", "internal/host/datagram"}

// timeless is the packages, with those below them, whose tests give the same verdict however
// slowly they run. Any other package is taken to keep real time.
var timeless = []string{
	"api", "internal/base", "internal/caller", "internal/coordinator", "internal/crypto", "internal/host/datagram",
	"internal/keys", "internal/ops/audit", "internal/party", "internal/peers", "internal/protocol", "internal/safety",
	"internal/testing/harness/mutants", simulator, "internal/trust", "test/manual", "test/model", "test/promises", "test/size",
}

func keepsRealTime(pkg string) bool {
	return !slices.ContainsFunc(timeless, func(top string) bool { return strings.HasPrefix(pkg+"/", top+"/") })
}

func gateStages(b *builds) ([][]*job, error) {
	timing, err := timingJobs(b.release)
	if err != nil {
		return nil, err
	}
	breaks, err := breakJobs()
	if err != nil {
		return nil, err
	}
	var long, short []*job
	for _, v := range b.variants() {
		for _, pkg := range v.packages {
			for _, j := range b.testJobs(v, pkg) {
				if isLong(j) {
					long = append(long, j)
				} else {
					short = append(short, j)
				}
			}
		}
	}
	return [][]*job{slices.Concat(staticJobs(), drillJobs(), breaks, long, short, openBugJobs("gate", 3), timing, []*job{
		stormsJob("storms with bip445", 1, stormSeeds/20, "-binding", "bip445"), stormsJob("storms", 1, stormSeeds),
	})}, nil
}

// stormsJob belongs last, since it can keep every core busy until its end.
func stormsJob(name string, first uint64, count int, flags ...string) *job {
	return &job{name: name, cores: 16, threads: runtime.NumCPU(), commands: shell(fmt.Sprint("bin/simulate -seed ", first, " -count ", count, " ", strings.Join(flags, " ")))}
}

func isLong(j *job) bool {
	name := j.name[strings.LastIndex(j.name, " ")+1:]
	return slices.Contains(longTests, name) || slices.Contains(widePackages, name)
}

// staticJobs read the source. They come first, since they are the quickest to fail.
func staticJobs() []*job {
	return []*job{
		{name: "make check", cores: 6, online: true, commands: shell("make check")},
		{name: "portable vet", cores: 4, commands: shell("GOEXPERIMENT= go vet ./...")},
		{name: "generated code", cores: 4, online: true, commands: [][]string{{"scripts/check-generated.sh"}}},
	}
}

// drillJobs run real clusters through the commands that people use.
func drillJobs() []*job {
	drill := func(name string, cores int, script string) *job {
		return &job{name: name, cores: cores, realTime: true, commands: shell(script)}
	}
	// These set no tight bound on time, so they can show that a real disk works.
	onDisk := func(j *job) *job {
		j.realDisk = true
		return j
	}
	newcomer := drill("make test", 4, "make test TESTFLAGS='-v -count=1'")
	newcomer.tests = true
	jobs := []*job{
		newcomer,
		drill("make check-packages", 2, "make check-packages"),
		drill("races racing-draws", 3, "bin/oncesig-harness races --scale 0.05 racing-draws"),
		drill("races memory-clones", 3, "bin/oncesig-harness races --scale 0.05 memory-clones"),
		drill("deck nodes", 3, "bin/promises -decks nodes -seed 1 -duration 1m -rate 100 -pool 20000 -timed=false"),
	}
	for _, deck := range []string{"cells", "network", "operator", "stops", "custody"} {
		jobs = append(jobs, drill("deck "+deck, 3, "bin/promises -decks "+deck+" -seed 1 -duration 1m -rate 50 -pool 5000 -timed=false"))
	}
	jobs = append(jobs,
		drill("workload ci", 4, "bin/oncesig-harness run workloads/ci.json"),
		drill("workload ci with bip445", 4, "bin/oncesig-harness run workloads/ci.json --binding bip445 --path '0/*/tr'"),
		drill("attack with bip445", 2, "bin/oncesig-harness attack --binding bip445"),
		onDisk(drill("make succession", 2, "make --assume-old build succession")),
		onDisk(drill("install", 2, "scripts/check-install.sh")),
		onDisk(drill("make demo", 2, "make --assume-old build demo")),
	)
	for _, a := range attack.All {
		jobs = append(jobs, drill("control "+a.Name, 2, "bin/oncesig-harness control "+a.Name))
	}
	return jobs
}

// openBugJobs run the scripted cases of open bugs, and pass if the bugs show.
func openBugJobs(folder string, cores int) (jobs []*job) {
	scripts, _ := filepath.Glob("test/open/testdata/" + folder + "/*.mjs")
	for _, script := range scripts {
		name := "open bug " + strings.TrimSuffix(filepath.Base(script), ".mjs")
		jobs = append(jobs, &job{name: name, cores: cores, realTime: true, commands: [][]string{{"test/open/run", script}}})
	}
	return jobs
}

// timingJobs has a job for each seed, since a seed's cases share much of their arithmetic.
func timingJobs(v *variant) ([]*job, error) {
	var machine unix.Sysinfo_t
	if err := unix.Sysinfo(&machine); err != nil {
		return nil, err
	}
	fit := max(int(machine.Totalram*uint64(machine.Unit)/timingMemory), 1)
	var jobs []*job
	for seed := 1; seed <= timingSeeds; seed++ {
		j := v.test(fmt.Sprint("timing seed ", seed), simulator, "-test.run", "^"+timingTest+"$", "-timing-seeds=1", fmt.Sprint("-first-timing-seed=", seed))
		j.threads = min(timingCases, fit, runtime.NumCPU())
		// It books as large a share of the cores as it needs of the memory.
		j.cores = max(j.threads, (overbooked(runtime.NumCPU())*j.threads+fit-1)/fit)
		jobs = append(jobs, j)
	}
	return jobs, nil
}

// breakJobs try the planted breaks. A starved test may fail for the wrong reason,
// which would count as a catch, so those that keep real time are a job apart.
func breakJobs() ([]*job, error) {
	breaks, err := mutants.Load("test/mutants")
	if err != nil {
		return nil, err
	}
	packages := map[bool][]string{}
	for _, b := range breaks {
		realTime := keepsRealTime(b.Package())
		if !slices.Contains(packages[realTime], b.Package()) {
			packages[realTime] = append(packages[realTime], b.Package())
		}
	}
	command := []string{"bin/oncesig-harness", "mutants"}
	return []*job{
		{name: "breaks in real time", cores: 4, realTime: true, commands: [][]string{slices.Concat(command, packages[true])}},
		{name: "breaks", cores: 8, commands: [][]string{slices.Concat(command, packages[false])}},
	}, nil
}

// testJobs run all of a package's tests but the timing cases, which have jobs of their own.
func (b *builds) testJobs(v *variant, pkg string) []*job {
	names := v.names[pkg]
	if len(names) == 0 { // it may have only benchmarks
		return nil
	}
	kind, split := clustered[pkg]
	if !split {
		j := v.test(pkg, pkg, "-test.skip", "^"+timingTest+"$")
		j.cores = 2
		j.realTime = keepsRealTime(pkg)
		j.realDisk = pkg == "internal/host/disk" // in memory, its direct writes would pass through the page cache
		if slices.Contains(widePackages, pkg) {
			j.cores = 6
		}
		return []*job{j}
	}
	var jobs []*job
	for _, name := range names {
		j := v.test(pkg+" "+name, pkg, "-test.run", "^"+name+"$", "-test.parallel=1")
		j.cores = v.clusterCores
		j.realTime = true
		j.env = append(j.env, promptExit)
		if v == b.race && pkg == harness {
			j.cores *= 2 // its tests carry every link and all the load in their own process
		}
		if v == b.race && (!kind.raceInNodes || name == stackWordsTest) {
			j.env = append(j.env, "ONCESIG_BINARY="+b.release.node)
		}
		jobs = append(jobs, j)
	}
	return jobs
}

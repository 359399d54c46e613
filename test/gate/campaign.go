package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
)

const (
	freshSeeds = 10_000
	keySeeds   = 500
	fuzzTime   = "30s"
)

// timedWorkloads check the promise of 250 ms at the peak: with no fault, with three
// parties down, and while three machines fail across sites.
var timedWorkloads = []string{"peak", "peak-three-down", "network/machines-freeze", "network/machines-lose-power"}

// campaignStages first run what can share the machine, and then what is timed, one job at a time.
func campaignStages(b *builds) ([][]*job, error) {
	safety, err := safetyJobs()
	if err != nil {
		return nil, err
	}
	firstSeed := stormSeeds + 1 + rand.Uint64N(1e12)
	shared := []*job{
		{name: "deck room", cores: 3, realTime: true, commands: shell("bin/promises -decks room -seed 1 -duration 1m -rate 50 -pool 5000 -timed=false")},
		{name: "bugs outside the core", cores: 20, commands: shell("bin/oncesig-harness mutants --outside")},
		keySeedsJob(b.release),
		jobRaceJob(b.release),
		stormsJob(fmt.Sprint("storms from seed ", firstSeed), firstSeed, freshSeeds),
		stormsJob(fmt.Sprint("storms with bip445 from seed ", firstSeed), firstSeed, stormSeeds, "-binding", "bip445"),
	}
	return [][]*job{slices.Concat(shared, safety, fuzzJobs(b.release)), openBugJobs("campaign", 8), timedJobs()}, nil
}

// safetyJobs run each safety workload on the real build and on broken ones.
func safetyJobs() ([]*job, error) {
	files, err := filepath.Glob("workloads/safety/*.json")
	var jobs []*job
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".json")
		jobs = append(jobs, &job{name: "races " + name, cores: 6, realTime: true, commands: shell("bin/oncesig-harness races --scale 0.15 " + name)})
	}
	return jobs, err
}

func keySeedsJob(v *variant) *job {
	var flags []string
	for _, name := range []string{"seeds", "churn-seeds", "disaster-seeds", "rival-seeds"} {
		flags = append(flags, fmt.Sprint("-", name, "=", keySeeds))
	}
	j := v.test("key seeds", "internal/keys", flags...)
	j.cores = 12
	return j
}

func jobRaceJob(v *variant) *job {
	j := v.test("race for jobs", "test/interop", "-test.run", "^TestRacingWorkersEndEachJobOnce$", "-job-rounds=50", "-jobs-in-round=2000")
	j.cores = 4
	j.realTime = true
	return j
}

// fuzzJobs build their own binaries, since only `go test -fuzz` adds the coverage that guides it.
func fuzzJobs(v *variant) []*job {
	var jobs []*job
	for _, pkg := range v.packages {
		for _, name := range v.names[pkg] {
			if strings.HasPrefix(name, "Fuzz") {
				command := []string{"go", "test", "./" + pkg, "-run", "^$", "-fuzz", "^" + name + "$", "-fuzztime", fuzzTime}
				jobs = append(jobs, &job{name: "fuzz " + pkg + " " + name, cores: 1, realTime: true, commands: [][]string{command}})
			}
		}
	}
	return jobs
}

// timedJobs each take the whole machine, and its disk.
func timedJobs() []*job {
	timed := func(name, script string) *job {
		return &job{name: "timed " + name, cores: math.MaxInt, realTime: true, realDisk: true, commands: shell(script)}
	}
	var jobs []*job
	for _, name := range timedWorkloads {
		jobs = append(jobs, timed(name, "bin/oncesig-harness run workloads/"+name+".json"))
	}
	return append(jobs,
		timed("promises", "bin/promises -seed 1 -duration 1m -sdk-rate 30000 -keys 60000 -pool 5000000"),
		timed("jobs among memory clones", "bin/oncesig-harness run workloads/safety/memory-clones.json --scale 0.05 --gateway file"),
	)
}

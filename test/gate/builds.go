package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/testing/testbuild"
)

const module = "keelway.example/oncesig/"

// promptExit keeps a program that has the race detector from sleeping for a second as it ends.
const promptExit = "GORACE=atexit_sleep_ms=0"

// variant is one way to build and run all the tests.
type variant struct {
	name string
	// env and buildFlags say how its tests are built.
	env, buildFlags []string
	runFlags        []string
	// node is the oncesig that its clusters run.
	node string
	// clusterCores is what one of its clusters needs.
	clusterCores int

	packages []string
	plan     testbuild.Plan
	// names has each package's tests, examples and fuzz targets.
	names map[string][]string
}

// builds is all that is built once, before any check runs.
type builds struct {
	// The release variant tests the binary that ships. The portable one is what
	// plain `go build` and other CPUs get.
	release, race, portable *variant
	bin                     string
}

func newBuilds(ctx context.Context) (*builds, error) {
	bin, err := filepath.Abs("bin")
	if err != nil {
		return nil, err
	}
	short := []string{"-test.short"}
	simd := []string{"GOEXPERIMENT=simd"}
	b := &builds{
		bin:     bin,
		release: &variant{name: "release", env: simd, node: bin + "/oncesig", clusterCores: 2},
		// The detector slows a node several times over.
		race:     &variant{name: "race", env: simd, buildFlags: raceFlags, runFlags: short, node: bin + "/race/oncesig", clusterCores: 3},
		portable: &variant{name: "portable", env: []string{"GOEXPERIMENT="}, runFlags: short, node: bin + "/portable/oncesig", clusterCores: 2},
	}
	for _, v := range b.variants() {
		cmd := exec.CommandContext(ctx, "go", slices.Concat([]string{"list"}, v.buildFlags,
			[]string{"-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "./..."})...)
		cmd.Env = append(cmd.Environ(), v.env...)
		out, err := output(cmd)
		if err != nil {
			return nil, err
		}
		v.packages = strings.Fields(strings.ReplaceAll(out, module, ""))
		v.plan = testbuild.New(filepath.Join(bin, v.name, "tests"), v.packages, v.buildFlags...)
	}
	return b, nil
}

// raceFlags leave the detector out of the libraries' public-key arithmetic, whose state no two
// goroutines share. With it there, a cluster's handshakes take longer than its nodes wait for them.
var raceFlags = []string{
	"-race",
	"-gcflags=crypto/ecdh=-race=false",
	"-gcflags=crypto/internal/fips140/edwards25519/...=-race=false",
	"-gcflags=crypto/internal/fips140/mlkem=-race=false",
	"-gcflags=crypto/internal/fips140/nistec/...=-race=false",
	"-gcflags=crypto/internal/fips140/sha3=-race=false",
	"-gcflags=filippo.io/edwards25519/field=-race=false",
}

func (b *builds) variants() []*variant { return []*variant{b.race, b.release, b.portable} }

// jobs all run at once, each free to use every core.
func (b *builds) jobs() []*job {
	jobs := []*job{
		{name: "install tools", online: true, commands: [][]string{{".ci/install"}}},
		{name: "build nodes", online: true, commands: shell("make build && go build -o bin/ ./test/promises ./internal/testing/sim/cmd/simulate")},
	}
	for _, v := range b.variants() {
		jobs = append(jobs, &job{name: "build " + v.name, online: true, env: v.env, commands: slices.Concat(v.plan.Commands, b.buildNode(v))})
	}
	return jobs
}

func (b *builds) buildNode(v *variant) [][]string {
	switch v {
	case b.race: // only the profile build lets a race report reach the log
		return [][]string{slices.Concat([]string{"go", "build"}, raceFlags, []string{"-tags", "profile", "-o", v.node, "./cmd/oncesig"})}
	case b.portable:
		return [][]string{{"go", "build", "-o", v.node, "./cmd/oncesig"}}
	}
	return nil
}

// listTests fills in the names of each variant, which must have been built.
func (b *builds) listTests(ctx context.Context) error {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, v := range b.variants() {
		v.names = map[string][]string{}
		for _, pkg := range v.packages {
			group.Go(func() error {
				names, err := v.list(ctx, pkg)
				mu.Lock()
				defer mu.Unlock()
				v.names[pkg] = names
				return err
			})
		}
	}
	return group.Wait()
}

func (v *variant) list(ctx context.Context, pkg string) ([]string, error) {
	cmd := exec.CommandContext(ctx, v.plan.Binaries[pkg], "-test.list", "^(Test|Example|Fuzz)")
	cmd.Dir = pkg
	cmd.Env = append(cmd.Environ(), promptExit)
	out, err := output(cmd)
	return strings.Fields(out), err
}

// test is a job that runs a package's tests, as `go test` would.
func (v *variant) test(name, pkg string, flags ...string) *job {
	command := slices.Concat([]string{v.plan.Binaries[pkg], "-test.v", "-test.paniconexit0"}, v.runFlags, flags)
	return &job{
		name:     v.name + " " + name,
		commands: [][]string{command},
		dir:      pkg,
		env:      slices.Concat(v.env, []string{"ONCESIG_BINARY=" + v.node}),
		tests:    true,
	}
}

func output(cmd *exec.Cmd) (string, error) {
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w\n%s", cmd, err, &complaint)
	}
	return string(out), nil
}

// Package testbuild compiles many packages' tests at once, so that they can be run many times.
package testbuild

import (
	"path/filepath"
	"slices"
	"strconv"
)

// Plan is how to build the tests of some packages.
type Plan struct {
	// Commands are to be run in turn, at the module's root.
	Commands [][]string
	// Binaries says where each package's tests then are.
	Binaries map[string]string
}

// New plans to build under dir. Packages are directories, from the module's root.
//
// The go command names a binary after its package's last element, and refuses two of
// one name. So the second package of each name goes in a second command, and so on.
func New(dir string, packages []string, flags ...string) Plan {
	plan := Plan{Binaries: map[string]string{}}
	namesakes := map[string]int{}
	for _, pkg := range packages {
		if plan.Binaries[pkg] != "" {
			continue
		}
		name := filepath.Base(pkg)
		round := namesakes[name]
		namesakes[name]++
		out := filepath.Join(dir, strconv.Itoa(round)) + "/"
		if round == len(plan.Commands) {
			plan.Commands = append(plan.Commands, slices.Concat([]string{"go", "test", "-c", "-vet=off", "-ldflags=-w", "-o", out}, flags))
		}
		plan.Commands[round] = append(plan.Commands[round], "./"+pkg)
		plan.Binaries[pkg] = out + name + ".test"
	}
	return plan
}

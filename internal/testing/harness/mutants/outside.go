package mutants

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// The ways in which a bug outside the core fails.
var (
	ErrReuse   = errors.New("a nonce gave two shares")
	ErrNoReuse = errors.New("no reuse was seen, though what the core trusts is broken")
	ErrIdle    = errors.New("the bug changed no run, or nothing was signed")
)

// Bug is a mistake outside internal/safety. It may break anything but rule 9.
type Bug struct {
	What string
	// Trusted means that it is in what the core has to believe, and so must show reuse.
	Trusted bool
	Edits   []Edit
}

// Outside is bugs, and the simulator's tests to run them under. Its own edits keep
// a ledger of all shares, and let runs go on past every other failure.
type Outside struct {
	Package, Tests string
	Edits          []Edit
	Bug            []Bug
}

// Tally is what the ledger held, over all runs.
type Tally struct {
	Runs, Nonces, Reused int
	traces               []string // sorted
}

var ledgerLine = regexp.MustCompile(`(?m)^ledger: (\d+) nonces, (\d+) reused, trace (\w+)$`)

// LoadOutside reads the probe and the bugs in dir.
func LoadOutside(dir string) (*Outside, error) {
	o := new(Outside)
	return o, errors.Join(decode(filepath.Join(dir, "probe.toml"), o), decode(filepath.Join(dir, "bugs.toml"), o))
}

// Apply returns the text of each file with the probe and the bug in it.
func (o *Outside) Apply(root string, bug *Bug) (map[string]string, error) {
	return (&Break{Edits: slices.Concat(o.Edits, bug.Edits)}).Apply(root)
}

// Run runs the tests with a bug, one at a time since they share the ledger. Their
// own verdicts do not count.
func (o *Outside) Run(ctx context.Context, root string, bug *Bug) (tally Tally, _ error) {
	files, err := o.Apply(root, bug)
	if err != nil {
		return tally, err
	}
	dir, err := os.MkdirTemp("", "oncesig-mutant-")
	if err != nil {
		return tally, err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir, files)
	if err != nil {
		return tally, err
	}
	cmd := exec.CommandContext(ctx, "go", "test", "-v", "-vet=off", "-count=1", "-cpu=1", "-parallel=1", "-timeout=20m",
		"-overlay", overlay, "-run", o.Tests, "./internal/"+o.Package)
	cmd.Dir = root
	out, err := cmd.CombinedOutput()
	for _, line := range ledgerLine.FindAllStringSubmatch(string(out), -1) {
		nonces, _ := strconv.Atoi(line[1]) // the pattern takes only digits
		reused, _ := strconv.Atoi(line[2])
		tally = Tally{tally.Runs + 1, tally.Nonces + nonces, tally.Reused + reused, append(tally.traces, line[3])}
	}
	if slices.Sort(tally.traces); tally.Runs == 0 {
		return tally, errors.Join(fmt.Errorf("%w:\n%.2000s", ErrNoResult, out), err)
	}
	return tally, nil
}

// Judge is nil if the bug's tally is as it must be, beside that of no bug.
func (b *Bug) Judge(tally, sound Tally) error {
	switch {
	case tally.Runs != sound.Runs:
		return fmt.Errorf("%w: %d runs of %d", ErrNoResult, tally.Runs, sound.Runs)
	case tally.Reused > 0 && !b.Trusted:
		return ErrReuse
	case tally.Reused == 0 && b.Trusted:
		return ErrNoReuse
	case tally.Reused == 0 && (tally.Nonces == 0 || slices.Equal(tally.traces, sound.traces)):
		return ErrIdle
	}
	return nil
}

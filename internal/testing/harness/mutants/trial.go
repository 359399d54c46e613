package mutants

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"keelway.example/oncesig/internal/testing/testbuild"
)

// Trial is a break that is ready to be tried.
type Trial struct {
	Break *Break

	root string
	// dir is for a binary of the break's own, if it needs one.
	dir string
	// shared is the binary of the test's package that holds every switched break.
	shared string
	// setting turns the break on in shared. It is empty if the break cannot be switched.
	setting string
	// baseline runs the test with no break, once for all the breaks that name it.
	baseline func() error
}

// Prepare builds the tests of the breaks under dir. Each package's are built once,
// with every break that a switch can turn on.
func Prepare(ctx context.Context, root, dir string, breaks []Break) ([]Trial, error) {
	switches := newSwitchboard()
	trials := make([]Trial, len(breaks))
	var packages []string
	for i := range breaks {
		b := &breaks[i]
		setting := strconv.Itoa(i)
		trials[i] = Trial{Break: b, root: root, dir: filepath.Join(dir, "break-"+setting)}
		switched, err := switches.add(root, b, setting)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", b, err)
		}
		if switched {
			trials[i].setting = setting
		}
		packages = append(packages, b.Package())
	}
	binaries, err := buildTests(ctx, root, dir, switches.files(), packages...)
	if err != nil {
		return nil, err
	}
	baselines := map[string]func() error{}
	for i := range trials {
		t := &trials[i]
		t.shared = binaries[t.Break.Package()]
		if baselines[t.Break.Test] == nil {
			baselines[t.Break.Test] = sync.OnceValue(func() error { return t.passesUnbroken(ctx) })
		}
		t.baseline = baselines[t.Break.Test]
	}
	return trials, nil
}

// Run is nil if the test passes without the break, and fails with it.
func (t *Trial) Run(ctx context.Context) error {
	if err := t.baseline(); err != nil {
		return err
	}
	binary, err := t.brokenBinary(ctx)
	if err != nil {
		return err
	}
	passed, _, err := t.test(ctx, binary, t.setting)
	if passed {
		return ErrSurvived
	}
	return err
}

func (t *Trial) passesUnbroken(ctx context.Context) error {
	passed, out, err := t.test(ctx, t.shared, "")
	if err == nil && !passed {
		return fmt.Errorf("%w:\n%.2000s", ErrBaseline, out)
	}
	return err
}

func (t *Trial) brokenBinary(ctx context.Context) (string, error) {
	if t.setting != "" {
		return t.shared, nil
	}
	files, err := t.Break.Apply(t.root)
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(t.dir, 0o700); err != nil {
		return "", err
	}
	binaries, err := buildTests(ctx, t.root, t.dir, files, t.Break.Package())
	return binaries[t.Break.Package()], err
}

// test takes only the test's own verdict, so that a binary which hangs, or lacks
// the test, is not mistaken for one that caught the break. One failed subtest settles
// that verdict, so the others are not waited for.
func (t *Trial) test(ctx context.Context, binary, setting string) (passed bool, out []byte, _ error) {
	name := t.Break.testName()
	scratch, err := os.MkdirTemp("", "") // a test that is cut short cannot clean up
	if err != nil {
		return false, nil, err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, os.ModeSticky|0o777); err != nil { // some tests run servers as other users
		return false, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Only in this mode is a subtest's verdict printed before its parent ends.
	cmd := exec.CommandContext(ctx, binary, "-test.v=test2json", "-test.timeout=20m", "-test.run=^"+name+"$")
	cmd.Dir = filepath.Join(t.root, t.Break.Package())
	cmd.Env = append(cmd.Environ(), switchVariable+"="+setting, "TMPDIR="+scratch)
	log := &testLog{failure: regexp.MustCompile("\x16--- FAIL: " + name + "[ /]"), stop: cancel}
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.WaitDelay = time.Minute
	err = cmd.Run()
	out = log.text
	switch {
	case err == nil && bytes.Contains(out, []byte("--- PASS: "+name+" ")):
		return true, out, nil
	case log.failure.Match(out):
		return false, out, nil
	}
	return false, out, errors.Join(fmt.Errorf("%w:\n%.2000s", ErrNoResult, out), err)
}

// testLog collects a test's output, and calls stop once that shows a failure.
type testLog struct {
	failure *regexp.Regexp
	stop    func()
	text    []byte
}

func (l *testLog) Write(more []byte) (int, error) {
	openLine := bytes.LastIndexByte(l.text, '\n') + 1
	l.text = append(l.text, more...)
	if l.failure.Match(l.text[openLine:]) {
		l.stop()
	}
	return len(more), nil
}

// buildTests builds the packages' tests under dir, with files in place of the module's own.
func buildTests(ctx context.Context, root, dir string, files map[string]string, packages ...string) (map[string]string, error) {
	overlay, err := writeOverlay(dir, files)
	if err != nil {
		return nil, err
	}
	plan := testbuild.New(dir, packages, "-overlay", overlay)
	for _, command := range plan.Commands {
		cmd := exec.CommandContext(ctx, command[0], command[1:]...)
		cmd.Dir = root
		if out, err := cmd.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%w: %w:\n%.2000s", ErrNoResult, err, out)
		}
	}
	return plan.Binaries, nil
}

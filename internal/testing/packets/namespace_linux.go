package packets

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// leftVariable names the namespace that a process left, so that nothing is ever set up in that one.
const leftVariable = "ONCESIG_LEFT_NAMESPACE"

func namespace() string {
	name, _ := os.Readlink("/proc/self/ns/net") // empty without /proc, and then never isolated
	return name
}

func isolated() bool {
	left := os.Getenv(leftVariable)
	return strings.HasPrefix(left, "net:") && left != namespace()
}

// leaving is the environment for the new namespace, from which no proxy can be reached.
func leaving() []string {
	environment := slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "NO_PROXY=") })
	return append(environment, "NO_PROXY=*", leftVariable+"="+namespace())
}

// Isolate starts the program over, with the same arguments, in a new network
// namespace. It returns nil when it is called again there.
func Isolate() error {
	if isolated() {
		return configure("link set lo up")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	environment, failed := leaving(), make(chan error)
	go func() {
		runtime.LockOSThread() // for good, since the thread is no longer like the others
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			failed <- fmt.Errorf("%w (%w)", ErrUnavailable, err)
			return
		}
		failed <- syscall.Exec(self, os.Args, environment)
	}()
	return <-failed
}

// Rerun runs the calling test again, in a child that has a new network namespace,
// and reports whether this is that child. If not, the test should return: it has
// the child's outcome, or is skipped for want of root.
func Rerun(t *testing.T) bool {
	t.Helper()
	if isolated() {
		if err := Isolate(); err != nil {
			t.Fatal(err)
		}
		return true
	}
	if err := unix.Access("/dev/net/tun", unix.W_OK); err != nil {
		t.Skipf("%v (/dev/net/tun: %v)", ErrUnavailable, err)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern, fmt.Sprint("-test.short=", testing.Short()))
	cmd.Env, cmd.SysProcAttr = leaving(), &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	out, err := cmd.CombinedOutput()
	switch text := strings.ReplaceAll("\n"+string(out), "\n", "\n| "); {
	case errors.Is(err, os.ErrPermission):
		t.Skipf("%v (%v)", ErrUnavailable, err)
	case err == nil && strings.Contains(text, "--- SKIP: "+t.Name()+" "):
		t.Skip(text)
	case err == nil && strings.Contains(text, "--- PASS: "+t.Name()+" "):
		t.Log(text)
	default:
		t.Error(err, text)
	}
	return false
}

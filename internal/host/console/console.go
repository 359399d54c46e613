// Package console is what a process tells its host: its log, and its last words.
//
// Go's tracebacks print argument words and registers, which in a party are parts
// of nonces and shares. No setting stops them all, so [Shield] takes away the
// descriptor that they go to (rule 26). What is reported instead is made from
// program counters alone.
//
// A node never waits for the reader of its log. Past a backlog of 1 MiB it drops lines, and counts
// them.
package console

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// discreet is whether a crash must keep the panic's value to itself.
var discreet atomic.Bool

// Shield moves os.Stderr to another descriptor, points descriptor 2 at the null
// device, and turns off core dumps and debuggers. It belongs before the first
// goroutine and the first secret. Later calls repeat the first one's result.
func Shield() error { return shield() }

var shield = sync.OnceValue(func() error {
	if Profiling {
		return nil
	}
	discreet.Store(true)
	if err := divert(); err != nil {
		return fmt.Errorf("cannot keep tracebacks out of the log: %w", err)
	}
	if err := unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}); err != nil {
		return fmt.Errorf("cannot turn off core dumps: %w", err)
	}
	if err := refuseDebuggers(); err != nil {
		return fmt.Errorf("cannot turn off dumpability: %w", err)
	}
	return nil
})

// descriptor2 is kept, or the collector would close it and the next file to be
// opened would get the tracebacks.
var descriptor2 = os.Stderr

func divert() error {
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	moved, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return err
	}
	os.Stderr = os.NewFile(uintptr(moved), descriptor2.Name())
	return unix.Dup2(int(null.Fd()), unix.Stderr)
}

// ShowTracebacks lets a crash say all that it knows again. It is for a process
// that holds no party's secret.
func ShowTracebacks() error {
	if !discreet.Swap(false) {
		return nil
	}
	return debug.SetCrashOutput(os.Stderr, debug.CrashOptions{})
}

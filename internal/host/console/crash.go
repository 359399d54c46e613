package console

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// crashStatus is the runtime's own exit status after a panic.
const crashStatus = 2

// EndOnPanic is to be deferred. It logs where a panic happened and ends the process.
// No caller gets to recover and carry on with a lock held or a step half done.
func EndOnPanic() {
	value := recover()
	if value == nil {
		return
	}
	callers := make([]uintptr, 64)
	fields := []any{"type", fmt.Sprintf("%T", value), "at", places(callers[:runtime.Callers(2, callers)])}
	if !discreet.Load() {
		fields = append(fields, "value", fmt.Sprint(value))
	}
	slog.Error("crashed", fields...)
	Flush()
	os.Exit(crashStatus)
}

// Group is a sync.WaitGroup whose goroutines say where they panic.
type Group struct{ sync.WaitGroup }

// Go starts f, under EndOnPanic.
func (g *Group) Go(f func()) {
	g.WaitGroup.Go(func() {
		defer EndOnPanic()
		f()
	})
}

// LogGoroutines logs where every goroutine is, one line for all that are in one place.
func LogGoroutines() {
	var records []runtime.StackRecord
	n, fits := runtime.NumGoroutine(), false
	for !fits {
		records = make([]runtime.StackRecord, 2*n)
		n, fits = runtime.GoroutineProfile(records)
	}
	counts := map[string]int{}
	for _, r := range records[:n] {
		counts[places(r.Stack())]++
	}
	for _, at := range slices.Sorted(maps.Keys(counts)) {
		slog.Error("goroutines", "count", counts[at], "at", at)
	}
}

// places gives function names and lines, innermost first.
func places(callers []uintptr) string {
	var all []string
	for frames, more := runtime.CallersFrames(callers), true; more; {
		var f runtime.Frame
		f, more = frames.Next()
		all = append(all, fmt.Sprintf("%s:%d", f.Function[strings.LastIndexByte(f.Function, '/')+1:], f.Line))
	}
	return strings.Join(all, " < ")
}

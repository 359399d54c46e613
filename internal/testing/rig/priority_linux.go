package rig

import (
	"os"

	"golang.org/x/sys/unix"
)

// lead is how much less nice than its children the harness is while it is favoured.
const lead = 10

// usualNice is what the process started with.
var usualNice = niceOf(0)

func niceOf(thread int) int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, thread) // fails only if the thread has ended
	return 20 - priority
}

// Favour has this process's threads run ahead of its children's, until the returned function is
// called. It does nothing without the right to.
func Favour() (end func()) {
	const leastNice = -20
	favoured := max(usualNice-lead, leastNice)
	renice(usualNice, favoured)
	return func() { renice(favoured, usualNice) }
}

// renice changes the threads that have one value. Later threads inherit it.
func renice(from, to int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, entry := range threads {
		thread := int(number([]byte(entry.Name())))
		if niceOf(thread) == from {
			_ = unix.Setpriority(unix.PRIO_PROCESS, thread, to)
		}
	}
}

// disfavour undoes Favour for the calling thread, and so for the processes that it starts.
func disfavour() {
	if niceOf(0) < usualNice {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, usualNice) // anyone may be nicer
	}
}

package daemon

import (
	"syscall"
	"time"
)

// slackenTimers lets the kernel end sleeps a little late. The runtime's monitor
// thread sleeps 20 us at a time while anything runs, and on a virtual machine
// those wake-ups were a tenth of all CPU time.
func slackenTimers(slack time.Duration) {
	// Builds with cgo refuse the call, and merely keep the default.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

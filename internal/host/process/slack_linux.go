package process

import (
	"sync/atomic"
	"syscall"
	"time"
)

// workerSlack is for the threads that run jobs, in nanoseconds. Zero leaves them alone.
var workerSlack atomic.Int64

// SlackenTimers lets the kernel end sleeps a little late. The runtime's monitor
// thread sleeps 20 us at a time while anything runs, and on a virtual machine
// those wake-ups were a tenth of all CPU time.
//
// It stops the whole program until every thread is out of its system call, which
// for a sync can take seconds. So it is only for before the disk is opened.
func SlackenTimers(slack time.Duration) {
	// Builds with cgo refuse the call, and merely keep the default.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0) //nolint:forbidigo // see above
}

// SetWorkerSlack changes the slack of each thread when that next starts a job.
func SetWorkerSlack(slack time.Duration) { workerSlack.Store(int64(slack)) }

func adoptSlack() {
	if slack := workerSlack.Load(); slack != 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0) // it cannot fail
	}
}

package dev

import "syscall"

// childAttributes keep Ctrl-C from the child, so that its parent decides the
// order of stopping, and have the kernel kill it if the parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

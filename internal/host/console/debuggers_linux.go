package console

import "golang.org/x/sys/unix"

// refuseDebuggers also stops the dumps that are piped to a program, which no limit does.
func refuseDebuggers() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }

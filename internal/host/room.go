package host

import (
	"errors"
	"syscall"
)

// NoRoom reports whether a Disk failed because its volume, or its user's quota, is full.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

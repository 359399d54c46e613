//go:build !linux

package rig

import (
	"errors"
	"os"
	"syscall"
	"time"
)

var errNotLinux = errors.New("the harness needs Linux")

func childAttributes() *syscall.SysProcAttr { return nil }

// ThreadTime is not measured outside Linux.
func ThreadTime() time.Duration { return 0 }

// Sleep is time.Sleep.
func Sleep(d time.Duration) { time.Sleep(d) }

// Favour does nothing outside Linux.
func Favour() (end func()) { return func() {} }

func disfavour() {}

func mayUse(int) bool { return true }

func inSync(string) bool { return false }

func identify(path string) (fileID, error) {
	var stat syscall.Stat_t
	err := syscall.Stat(path, &stat)
	return fileID{inode: stat.Ino}, err
}

func interceptSyncs(func(string) func()) error { return errNotLinux }

func uncache(*os.File) error { return errNotLinux }

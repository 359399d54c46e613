//go:build !linux

package dev

import "syscall"

// childAttributes leave the child in its parent's group, to share its signals.
func childAttributes() *syscall.SysProcAttr { return nil }

//go:build !linux

package process

import "time"

// SlackenTimers does nothing but on Linux.
func SlackenTimers(time.Duration) {}

// SetWorkerSlack does nothing but on Linux.
func SetWorkerSlack(time.Duration) {}

func adoptSlack() {}

//go:build !linux

package daemon

import "time"

func slackenTimers(time.Duration) {}

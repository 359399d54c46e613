//go:build !linux

package transport

import "time"

func roundTrip(*socket) time.Duration { return 0 }

// sendRoom is known only on Linux. Elsewhere pipes simply take turns.
func sendRoom(*socket) int { return maxInline }

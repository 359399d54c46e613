//go:build !linux

package transport

// sendRoom is known only on Linux. Elsewhere pipes simply take turns.
func sendRoom(*socket) int { return maxInline }

//go:build !linux

package store

func birthOf(string) uint64 { return 0 }

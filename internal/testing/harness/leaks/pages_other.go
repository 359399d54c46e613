//go:build !linux

package leaks

func preferHugePages([]uint64) {}

//go:build !linux

package console

// refuseDebuggers has no portable form. Releases are for Linux alone.
func refuseDebuggers() error { return nil }

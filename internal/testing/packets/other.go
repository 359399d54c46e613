//go:build !linux

package packets

import "testing"

// New fails outside Linux.
func New(Config) (*Network, error) { return nil, ErrUnavailable }

func routeLoopback() error { return ErrUnavailable }

// Errors has nothing to count outside Linux.
func (*Network) Errors() Errors { return Errors{} }

// Isolate fails outside Linux.
func Isolate() error { return ErrUnavailable }

// Rerun skips the test outside Linux.
func Rerun(t *testing.T) bool {
	t.Skip(ErrUnavailable)
	return false
}

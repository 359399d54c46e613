//go:build !linux

package paced

import "net"

// Listen needs Linux to do more than return l.
func Listen(l *net.TCPListener, _ Config) (net.Listener, error) { return l, nil }

//go:build !linux

package links

import "net"

// hungUp leaves it to a later read to tell.
func hungUp(net.Conn) bool { return false }

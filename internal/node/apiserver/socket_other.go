//go:build !linux

package apiserver

import "net"

func dropWhenSilent(net.Conn) {}

package main

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"
)

// forward passes one link's datagrams on, from a socket for each that the dialer uses, as a NAT would.
func (w *network) forward(near net.PacketConn, from, to node, target string) {
	fars := map[string]net.Conn{}
	for buffer := make([]byte, 64<<10); ; {
		n, sender, err := near.ReadFrom(buffer)
		if err != nil {
			return
		}
		far := fars[sender.String()]
		if far == nil {
			if far, err = net.Dial("udp", target); err != nil {
				continue
			}
			fars[sender.String()] = far
			context.AfterFunc(w.closed, func() { far.Close() })
			go w.forwardBack(far, way{to, from}, func(b []byte) (int, error) { return near.WriteTo(b, sender) })
		}
		w.pass(way{from, to}, buffer[:n], far.Write)
	}
}

func (w *network) forwardBack(far net.Conn, back way, send func([]byte) (int, error)) {
	for buffer := make([]byte, 64<<10); ; {
		if n, err := far.Read(buffer); err == nil {
			w.pass(back, buffer[:n], send)
		} else if errors.Is(err, net.ErrClosed) { // any other error only says that the party is down
			return
		}
	}
}

// pass sends a datagram on, now, later or never. One that cannot be sent is lost, as on any network.
func (w *network) pass(along way, datagram []byte, send func([]byte) (int, error)) {
	switch delay := time.Duration(w.delays[along.from][along.to].Load()); {
	case delay == never || w.tcpOnly.Load():
	case delay == 0:
		_, _ = send(datagram)
	default:
		held := slices.Clone(datagram)
		time.AfterFunc(delay, func() { _, _ = send(held) })
	}
}

package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Forwarders listen this far above the cluster's first port.
	forwardPorts = 50
	// never is the delay of a cut link.
	never = time.Duration(1<<63 - 1)
)

// network forwards every link between nodes, both its stream and its datagrams, so that the host can cut, delay and reset them.
type network struct {
	port    int
	delays  [parties + coordinators + 1][parties + coordinators + 1]atomic.Int64 // by sender and receiver
	tcpOnly atomic.Bool                                                          // every datagram is lost
	era     atomic.Pointer[era]
	closed  context.Context
	close   context.CancelFunc
}

// era lasts until the connections are next reset.
type era struct {
	context.Context
	end context.CancelFunc
}

func listen(c *cluster) *network {
	w := &network{port: c.port + forwardPorts}
	w.closed, w.close = context.WithCancel(context.Background())
	w.reset()
	for _, from := range allNodes() {
		for _, to := range allParties() {
			if from != to {
				l := must(net.Listen("tcp", w.address(from, to)))
				context.AfterFunc(w.closed, func() { l.Close() })
				go w.serve(l, from, to, c.cells[0].addresses[to-1])
				u := must(net.ListenPacket("udp", w.address(from, to)))
				context.AfterFunc(w.closed, func() { u.Close() })
				go w.forward(u, from, to, c.cells[0].addresses[to-1])
			}
		}
	}
	return w
}

func (w *network) address(from, to node) string {
	return fmt.Sprint("127.0.0.1:", w.port+int(from-1)*parties+int(to-1))
}

// reset closes every connection.
func (w *network) reset() {
	var next era
	next.Context, next.end = context.WithCancel(w.closed)
	if last := w.era.Swap(&next); last != nil {
		last.end()
	}
}

func (w *network) serve(l net.Listener, from, to node, target string) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			far, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			defer far.Close()
			ctx, end := context.WithCancel(w.era.Load())
			go carry(ctx, end, near, far, &w.delays[from][to])
			go carry(ctx, end, far, near, &w.delays[to][from])
			<-ctx.Done()
		}()
	}
}

// carry moves one direction's bytes, and then its end. A cut holds both back, as TCP would until the link returned.
func carry(ctx context.Context, end func(), from, to net.Conn, delay *atomic.Int64) {
	type parcel struct {
		bytes []byte // nil at the end
		sent  time.Time
	}
	queue := make(chan parcel, 1024)
	go func() {
		for buffer := make([]byte, 64<<10); ; {
			var p parcel
			n, err := from.Read(buffer)
			if p.sent = time.Now(); err == nil {
				p.bytes = slices.Clone(buffer[:n])
			}
			select {
			case queue <- p:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	defer end()
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-queue:
			for time.Since(p.sent) < time.Duration(delay.Load()) && ctx.Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
			if _, err := to.Write(p.bytes); err != nil || p.bytes == nil {
				return
			}
		}
	}
}

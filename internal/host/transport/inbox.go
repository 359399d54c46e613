package transport

import (
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/protocol/wire"
)

// inbox takes a connection's messages from its session to the machine, in order.
// Nobody waits in it: what the machine has no room for stays in the session.
type inbox struct {
	conn *conn
	step func() // receive, bound once

	// wanted counts the calls of deliver that are still to be served. Whoever raises it from zero owns these.
	wanted   atomic.Int32
	payloads [][]byte
	decoded  []wire.Message

	mu      sync.Mutex
	arrived []wire.Message // a step is bound to take them
	bytes   int
	held    bool // more wait in the session

	spare []wire.Message // used in steps
}

// deliver decodes the messages that have become whole, and asks for their step.
// The loop runs that itself, once it has read all its sockets.
func (in *inbox) deliver(onLoop bool) {
	if in.wanted.Add(1) == 1 {
		in.serve(onLoop)
	}
}

func (in *inbox) serve(onLoop bool) {
	defer console.EndOnPanic()
	turn := in.conn.network.turn
	for calls := in.wanted.Load(); calls > 0; calls = in.wanted.Add(-calls) {
		// A socket drops what it cannot hold, so under load the loop keeps to reading.
		if onLoop && in.conn.datagrams.ready() >= handOverBytes {
			go in.serve(false)
			return
		}
		if in.decode() {
			if turn.Leave(in.step); !onLoop {
				turn.Run()
			}
		}
	}
}

// decode reports whether the caller must ask for a step.
func (in *inbox) decode() (first bool) {
	in.mu.Lock()
	held := in.bytes >= maxArrived
	in.held = held
	in.mu.Unlock()
	if held {
		return false
	}
	bytes := 0
	in.payloads = in.conn.datagrams.take(in.payloads[:0])
	for _, payload := range in.payloads {
		m, err := wire.Decode(payload)
		if err != nil {
			in.conn.fail(err)
			break
		}
		in.decoded, bytes = append(in.decoded, m), bytes+len(payload)
	}
	clear(in.payloads)
	in.mu.Lock()
	first = len(in.arrived) == 0 && len(in.decoded) > 0
	in.arrived, in.bytes = append(in.arrived, in.decoded...), in.bytes+bytes
	in.mu.Unlock()
	clear(in.decoded)
	in.decoded = in.decoded[:0]
	return first
}

func (in *inbox) receive() {
	in.mu.Lock()
	messages, held := in.arrived, in.held
	in.arrived, in.bytes, in.held = in.spare, 0, false
	in.mu.Unlock()
	if held {
		go in.deliver(false)
	}
	for _, m := range messages {
		if c := in.conn; c.attached && c.link.up {
			c.network.machine.Receive(c.peer, m)
		}
	}
	clear(messages)
	in.spare = messages[:0]
}

package arena

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/hosted"
)

// cloneTick is how often the clones' clock moves when nothing else happens.
const cloneTick = 10 * time.Millisecond

// ErrNotClones means that processes with the same inputs sent different things.
var ErrNotClones = errors.New("the memory clones differed before they were treated differently")

// Clones is the host of several processes with one memory. To everyone else they
// are one incarnation on one set of links. Until Split each gets every input.
type Clones struct {
	station *station
	record  *Record
	self    ident.Peer
	copies  []*clone

	split bool
	turn  int
}

// clone's fields belong to the station's steps.
type clone struct {
	name  capture.Process
	inbox []hosted.Event
	wake  chan struct{}
	past  []byte // hash of all that it sent before the split, once that is known
}

// Clone replaces a party with memory clones. They start on an empty disk, and get
// their key shares from their peers.
func (a *Arena) Clone(p *Party, copies int) (c *Clones, err error) {
	p.Kill()
	seed := rand.Uint64()
	c = &Clones{record: a.Record, self: ident.Peer{Party: p.Number(), Incarnation: hosted.IncarnationOf(seed)}}
	for i := range copies {
		c.copies = append(c.copies, &clone{name: capture.Process{Peer: c.self, Copy: i}, wake: make(chan struct{}, 1)})
	}
	a.Record.edit(func(r *Record) { r.cloned = r.cloned.With(p.Number()) })
	_, err = a.connect(c.self, a.layout.Cluster.Parties[p.Number()-1], a.Everyone(), func(s *station) host.Machine {
		c.station = s
		host.Every(s, cloneTick, func() { c.feed(c.copies, hosted.Event{Kind: hosted.Tick}) })
		return c
	})
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", p.node.Address)
	if err != nil {
		return nil, err
	}
	c.station.net.Serve(listener.(*net.TCPListener))
	for _, one := range c.copies {
		err = errors.Join(err, a.runClone(c, one, append(a.argv(a.cfg.Harness, "clone", p), "--seed", fmt.Sprint(seed))))
	}
	return c, err
}

// runClone starts one process, which ends when its input does.
func (a *Arena) runClone(c *Clones, one *clone, argv []string) error {
	var log bytes.Buffer
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = &log
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return err
	}
	stop := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		defer in.Close()
		for encoder := gob.NewEncoder(in); ; {
			select {
			case <-stop:
				return
			case <-one.wake:
			}
			var events []hosted.Event
			c.station.Step(func() { events, one.inbox = one.inbox, nil })
			if encoder.Encode(events) != nil {
				return
			}
		}
	})
	running.Go(func() {
		readErr := c.forward(one, gob.NewDecoder(out))
		out.Close()
		if err := errors.Join(readErr, cmd.Wait()); err != nil {
			a.fail(fmt.Errorf("memory clone %d failed: %w\n%s", one.name.Copy, err, &log))
		}
	})
	a.onClose(func() {
		close(stop)
		running.Wait()
	})
	return nil
}

// forward records all that a clone sends. It passes on the first one's messages, and
// after the split everyone's.
func (c *Clones) forward(one *clone, in *gob.Decoder) error {
	past, heard := sha256.New(), one.name.Copy == 0
	for {
		var outputs []hosted.Event
		if err := in.Decode(&outputs); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, e := range outputs {
			if e.Kind == hosted.Mark {
				c.station.Step(func() { one.past, heard = past.Sum(nil), true })
				continue
			}
			m, err := wire.Decode(e.Message)
			if err != nil {
				return err
			}
			past.Write(e.Message)
			c.record.see(one.name, capture.Process{Peer: e.Peer}, m)
			if heard {
				c.station.Step(func() { c.station.Send(e.Peer, m) })
			}
		}
	}
}

func (c *Clones) feed(copies []*clone, e hosted.Event) {
	e.Now = c.station.Now()
	for _, one := range copies {
		one.inbox = append(one.inbox, e)
		select {
		case one.wake <- struct{}{}:
		default:
		}
	}
}

// LinkUp implements host.Machine.
func (c *Clones) LinkUp(peer ident.Peer) {
	c.feed(c.copies, hosted.Event{Kind: hosted.LinkUp, Peer: peer})
}

// LinkDown implements host.Machine.
func (c *Clones) LinkDown(peer ident.Peer) {
	c.feed(c.copies, hosted.Event{Kind: hosted.LinkDown, Peer: peer})
}

// Receive implements host.Machine.
func (c *Clones) Receive(from ident.Peer, m wire.Message) {
	copies := c.copies
	if c.split && m.Type() == wire.TypeSpend {
		c.turn++
		copies = copies[c.turn%len(copies):][:1]
	}
	e := hosted.Event{Kind: hosted.Message, Peer: from, Message: wire.Append(nil, m)}
	own, _ := wire.Decode(e.Message) // it was just encoded; the record keeps it
	for _, one := range copies {
		c.record.see(capture.Process{Peer: from}, one.name, own)
	}
	c.feed(copies, e)
}

// Split deals batches out among the clones in turn from now on. It first checks
// that they have so far sent the very same bytes, commitments and shares included.
func (c *Clones) Split(ctx context.Context) error {
	c.station.Step(func() {
		c.split = true
		c.feed(c.copies, hosted.Event{Kind: hosted.Mark})
	})
	pasts := map[string]bool{}
	err := Await(ctx, "the clones to catch up", func() bool {
		clear(pasts)
		c.station.Step(func() {
			for _, one := range c.copies {
				pasts[string(one.past)] = true
			}
		})
		return !pasts[""]
	})
	if err == nil && len(pasts) != 1 {
		return ErrNotClones
	}
	return err
}

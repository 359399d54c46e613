package load

import (
	"sync"
	"time"

	"keelway.example/oncesig/client"
)

// inbox holds what the links have to tell the driver, in order, until a sender or the clerk
// next has its lock. Were thousands to queue for that, the senders would wait behind them all.
type inbox struct {
	mu     sync.Mutex
	events []event
	spare  []event // under the driver's lock
	wake   chan struct{}
}

// event is an errand, or the end of one of an SDK's tries, or else an answer.
type event struct {
	errand func()
	from   *tie
	at     time.Time
	try    client.Try
	answer client.Answer
}

// tie says which line a link's answers belong to.
type tie struct{ line *line }

func (in *inbox) add(e event) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.events = append(in.events, e)
}

func (in *inbox) receive(from *tie, answers []client.Answer) {
	now := time.Now()
	for i := range answers {
		in.add(event{from: from, at: now, answer: answers[i]})
	}
}

// do has a function run under the driver's lock, and waits for that.
func (d *Driver) do(errand func()) {
	done := make(chan struct{})
	d.inbox.add(event{errand: func() {
		errand()
		close(done)
	}})
	signal(d.inbox.wake)
	<-done
}

// clerk empties the inbox when no sender does, until it is dismissed.
func (d *Driver) clerk(dismissed <-chan struct{}) {
	for ticks, ticked := time.Tick(5*time.Millisecond), false; ; ticked = false {
		select {
		case <-ticks:
			ticked = true
		case <-d.inbox.wake:
		case <-dismissed:
			return
		}
		d.mu.Lock()
		if d.collect(); ticked && !d.start.IsZero() && d.stopped.Err() == nil {
			d.noticeSilence()
			d.repeatOverdue()
		}
		d.mu.Unlock()
	}
}

// collect empties the inbox. It needs the driver's lock.
func (d *Driver) collect() {
	in := &d.inbox
	in.mu.Lock()
	events := in.events
	in.events = in.spare[:0]
	in.mu.Unlock()
	for i := range events {
		switch e := &events[i]; {
		case e.errand != nil:
			e.errand()
		case e.try.ID != "":
			d.timeTry(e.from.line, &e.try, e.at.Sub(d.start))
		default:
			d.receive(e.from.line, &e.answer, e.at.Sub(d.start))
		}
	}
	clear(events)
	in.spare = events
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

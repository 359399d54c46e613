package client

import (
	"context"
	"errors"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/caller/line"
)

// clock is the machine's time. Unlike Go's monotonic clock, it counts a suspension of the system.
type clock struct {
	last time.Time
	now  time.Duration
}

func (c *clock) advance(t time.Time) time.Duration {
	passed := t.Sub(c.last)
	if wall := t.Round(0).Sub(c.last.Round(0)); wall > passed+caller.Frozen {
		passed = wall
	}
	c.last, c.now = t, c.now+passed
	return c.now
}

func (c *clock) timeOf(d time.Duration) time.Time { return c.last.Add(d - c.now) }

// lock gives sole use of the machine, and the time to tell it.
func (c *Client) lock() time.Duration {
	c.mu.Lock()
	return c.clock.advance(time.Now())
}

// lobbySize new calls may wait for the lock. No wait for a mutex can be given up, and in a program
// that calls faster than its cores can serve, the line for it would hold every call past its deadline.
const lobbySize = 64

// enter is lock for a new call. It fails, without the lock, if the call's time runs out first.
func (c *Client) enter(ctx context.Context) (time.Duration, error) {
	select {
	case c.lobby <- struct{}{}:
	default:
		ctx, cancel := bound(ctx, c.cfg.Timeout)
		defer cancel()
		select {
		case c.lobby <- struct{}{}:
		case <-ctx.Done():
			return 0, line.GaveUp(ctx.Err(), caller.ErrBacklog)
		}
	}
	defer func() { <-c.lobby }()
	return c.lock(), nil
}

// unlock sets the timer for the machine's next tick, and then tells others what the machine did.
func (c *Client) unlock() {
	if due := c.machine.Due(); c.closed {
		c.timer.Stop()
	} else if due != c.due {
		c.due = due
		c.timer.Reset(due - c.clock.now)
	}
	finished, ended := c.finished, c.ended
	c.finished, c.ended = nil, nil
	c.mu.Unlock()
	for _, call := range finished {
		call.done <- struct{}{}
	}
	for _, try := range ended {
		c.cfg.OnTry(try)
	}
}

func (c *Client) tick() {
	now := c.lock()
	defer c.unlock()
	if c.closed {
		return
	}
	for c.timed.first != nil && c.timed.first.Deadline <= now {
		c.quit(now, c.timed.first, context.DeadlineExceeded)
	}
	c.machine.Tick(now)
	c.due = -1
}

// dialing is one of the machine's connections.
type dialing struct {
	hangUp context.CancelFunc
	stream *line.Stream // set before the machine hears that it is open
}

func lineOf(conn *caller.Conn) *dialing {
	l, _ := conn.Owner.(*dialing)
	return l
}

func callOf(c *caller.Call) *call {
	call, _ := c.Owner.(*call)
	return call
}

// serve holds one stream, from its dial to its end.
func (c *Client) serve(ctx context.Context, conn *caller.Conn, again bool) {
	if again {
		c.redials.await(ctx)
	}
	own, began := lineOf(conn), time.Now()
	stream, err := line.Connect(ctx, c.cfg.Coordinators[conn.Link], line.Config{
		Access: c.cfg.inner(), Hints: true, Linger: c.cfg.Linger, Heartbeat: true, Patience: line.DialTimeout,
		OnAnswers: func(batch *pb.AnswerBatch) { c.receive(conn, batch) },
	})
	if err == nil {
		defer context.AfterFunc(ctx, stream.Close)()
		own.stream = stream
		c.machine.Opened(c.lock(), conn, caller.Greeting{News: stream.News(), Took: time.Since(began)})
		c.unlock()
		stream.Run()
		err = stream.Err()
	}
	now := c.lock()
	defer c.unlock()
	c.machine.Closed(now, conn, err, !errors.Is(err, ErrRetry))
}

// receive takes a batch from one of the streams.
func (c *Client) receive(conn *caller.Conn, batch *pb.AnswerBatch) {
	c.machine.Heard(c.lock(), conn, lineOf(conn).stream.News())
	defer c.unlock()
	for _, a := range batch.Answers {
		switch {
		case a.Refusal == nil:
			if signed := c.machine.Answered(conn, a.Ref, caller.Signed, nil); signed != nil {
				c.check(callOf(signed), a)
			}
		case Code(a.Refusal.Code) == ErrRetry && a.Refusal.InDoubt:
			c.machine.Answered(conn, a.Ref, caller.InDoubt, line.RefusalOf(a.Refusal))
		case Code(a.Refusal.Code) == ErrRetry:
			c.machine.Answered(conn, a.Ref, caller.Retry, line.RefusalOf(a.Refusal))
		case Code(a.Refusal.Code) == ErrOutcomeUnknown:
			c.machine.Answered(conn, a.Ref, caller.Unknown, line.RefusalOf(a.Refusal))
		case c.cfg.Identity == nil && doubtful(line.RefusalOf(a.Refusal)):
			c.machine.Answered(conn, a.Ref, caller.Denied, line.RefusalOf(a.Refusal))
		default:
			c.machine.Answered(conn, a.Ref, caller.Refused, line.RefusalOf(a.Refusal))
		}
	}
}

// driver is the client as its machine sees it. Each method runs under the lock.
type driver Client

func (d *driver) Dial(conn *caller.Conn) {
	if d.closed {
		return
	}
	ctx, hangUp := context.WithCancel(context.Background())
	conn.Owner = &dialing{hangUp: hangUp}
	again := d.machine.Link(conn.Link).Grade == caller.Down
	d.streams.Go(func() { (*Client)(d).serve(ctx, conn, again) })
}

func (*driver) HangUp(conn *caller.Conn) {
	if own := lineOf(conn); own != nil {
		own.hangUp()
	}
}

func (*driver) Ping(conn *caller.Conn) { lineOf(conn).stream.Ping() }

func (*driver) Send(t *caller.Try) {
	r := callOf(t.Call).request.inner()
	r.Ref = t.Ref
	r.Sending = t.Number
	r.Urgent = t.Urgent
	// If the stream has ended, the machine is about to hear so. If it is full, it falls silent.
	_ = lineOf(t.Conn).stream.Send(&r)
}

func (d *driver) Ended(t *caller.Try, answered bool, err error) {
	call, began := callOf(t.Call), t.Sent
	if err != nil && !call.Over() {
		call.doubt.note(err)
	}
	if d.cfg.OnTry == nil {
		return
	}
	if t.Number == 1 {
		began = call.began
	}
	url := d.cfg.Coordinators[t.Conn.Link]
	d.ended = append(d.ended, Try{ID: call.request.ID, Coordinator: url, Began: d.clock.timeOf(began), Answered: answered, Err: blame(url, err)})
}

func (d *driver) Finish(c *caller.Call, err error) { (*Client)(d).finish(callOf(c), err) }

func (d *driver) Changed() {
	close(d.change)
	d.change = make(chan struct{})
}

package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// idleLimit is how long a gateway keeps a second connection that it does not need, or does without one that it was refused.
const idleLimit = 3 * time.Second

// pool keeps connections to PostgreSQL between transactions. One is enough, since another gateway may need the server's last.
type pool struct {
	dialer

	mu      sync.Mutex
	idle    []idleConn // the last is the latest
	busy    int        // those in use, or being made
	freed   chan struct{}
	refused time.Time // when it was last given none, though it had another
	closed  bool
}

type idleConn struct {
	*pgconn.PgConn
	since time.Time
}

// use may run do several times. After a restart of the server every idle connection is broken, and a transaction
// that has lost a race is rolled back. After any other failure, the next tries the other addresses first.
func (p *pool) use(ctx context.Context, do func(*pgconn.PgConn) error) error {
	const lostRace, deadlock = "40001", "40P01"
	for {
		conn, wasIdle, err := p.take(ctx)
		if err != nil {
			return err
		}
		err = do(conn)
		state, broken := stateOf(err), conn.IsClosed()
		raced := state == lostRace || state == deadlock
		damaged := errors.Is(causes[state], ErrDamagedRow)
		if err == nil || (raced || damaged) && conn.TxStatus() == 'I' {
			p.give(conn)
		} else {
			hangUp(conn)
			p.give(nil)
		}
		switch {
		case err == nil:
			return nil
		case raced && ctx.Err() == nil:
		case damaged:
			return fmt.Errorf("%w (%w)", ErrDamagedRow, err)
		case broken && wasIdle && ctx.Err() == nil:
			p.dropIdle()
		default:
			return p.leave(cmp.Or(causes[state], err))
		}
	}
}

// stateOf is the SQLSTATE of an error from the server.
func stateOf(err error) string {
	if refused, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refused.Code
	}
	return ""
}

func (p *pool) leave(why error) error {
	p.dropIdle()
	if address := p.passOver(); address != "" {
		return &leftError{address, why}
	}
	return why
}

// leftError is the fault of the server at one address.
type leftError struct {
	address string
	why     error
}

func (e *leftError) Error() string { return fmt.Sprintf("at %s: %v", e.address, e.why) }
func (e *leftError) Unwrap() error { return e.why }

func hangUp(conn *pgconn.PgConn) {
	ctx, cancel := context.WithTimeout(context.Background(), stall)
	defer cancel()
	_ = conn.Close(ctx) // the socket is closed either way
}

// take must be followed by give, unless it fails.
func (p *pool) take(ctx context.Context) (_ *pgconn.PgConn, wasIdle bool, _ error) {
	for {
		p.mu.Lock()
		if last := len(p.idle) - 1; last >= 0 {
			defer p.mu.Unlock()
			conn := p.idle[last].PgConn
			p.idle, p.busy = p.idle[:last], p.busy+1
			return conn, true, nil
		}
		if p.busy == 0 || p.busy < connections && time.Since(p.refused) > idleLimit {
			if conn, alone, err := p.add(ctx); err == nil || alone {
				return conn, false, err
			}
			continue
		}
		if p.freed == nil {
			p.freed = make(chan struct{})
		}
		freed := p.freed
		p.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

// add takes the lock over from its caller.
func (p *pool) add(ctx context.Context) (conn *pgconn.PgConn, alone bool, err error) {
	alone = p.busy == 0
	p.busy++
	p.mu.Unlock()
	if conn, err = p.connect(ctx); err != nil {
		p.mu.Lock()
		p.refused = time.Now()
		p.mu.Unlock()
		p.give(nil)
	}
	return conn, alone, err
}

// give takes nil for a connection that has been closed.
func (p *pool) give(conn *pgconn.PgConn) {
	p.mu.Lock()
	if p.busy--; conn != nil {
		p.idle = append(p.idle, idleConn{conn, time.Now()})
	}
	if p.freed != nil {
		close(p.freed)
		p.freed = nil
	}
	closed := p.closed
	p.mu.Unlock()
	if closed {
		p.dropIdle()
	} else {
		p.dropIdleSince(time.Now().Add(-idleLimit))
	}
}

func (p *pool) dropIdle() { p.dropIdleSince(time.Now()) }

func (p *pool) dropIdleSince(at time.Time) {
	p.mu.Lock()
	young := 0
	for young < len(p.idle) && !p.idle[young].since.After(at) {
		young++
	}
	old := p.idle[:young:young]
	p.idle = p.idle[young:]
	p.mu.Unlock()
	for _, conn := range old {
		hangUp(conn.PgConn)
	}
}

func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.dropIdle()
}

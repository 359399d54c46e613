package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
)

// pool keeps connections to PostgreSQL between transactions.
type pool struct {
	dialer

	mu     sync.Mutex
	idle   []*pgconn.PgConn
	closed bool
}

// use may run do several times. After a restart of the server every idle connection is broken, and a transaction
// that has lost a race is rolled back. After any other failure, the next tries the other addresses first.
func (p *pool) use(ctx context.Context, do func(*pgconn.PgConn) error) (err error) {
	const lostRace, deadlock = "40001", "40P01"
	for {
		conn := p.takeIdle()
		wasIdle := conn != nil
		if !wasIdle {
			if conn, err = p.connect(ctx); err != nil {
				return err
			}
		}
		err = do(conn)
		state, broken := stateOf(err), conn.IsClosed()
		raced := state == lostRace || state == deadlock
		if err == nil || raced && conn.TxStatus() == 'I' {
			p.putIdle(conn)
		} else {
			hangUp(conn)
		}
		switch {
		case err == nil:
			return nil
		case raced && ctx.Err() == nil:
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

func (p *pool) takeIdle() *pgconn.PgConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	conn := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return conn
}

func (p *pool) putIdle(conn *pgconn.PgConn) {
	p.mu.Lock()
	p.idle = append(p.idle, conn)
	closed := p.closed
	p.mu.Unlock()
	if closed {
		p.dropIdle()
	}
}

func (p *pool) dropIdle() {
	for conn := p.takeIdle(); conn != nil; conn = p.takeIdle() {
		hangUp(conn)
	}
}

func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.dropIdle()
}

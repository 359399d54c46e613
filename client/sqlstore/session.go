package sqlstore

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"io"
	"time"
)

// Work whose caller has left goes on for finishFor, since interrupting it costs a connection, and at
// a pooler the driver's cancel request may hit another client. The driver then has quitFor to give up.
// That is more than pgx ever takes. lib/pq would wait on a silent server for good, and use up the pool.
const finishFor, quitFor = time.Second, 6 * time.Second

// inSession runs do on one connection, and returns by the time that ctx ends, whatever the driver does.
// It may repeat do, and may leave it running. An error closes the connection, and so rolls back.
func inSession[T any](ctx context.Context, db *sql.DB, do func(context.Context, *sql.Conn) (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		// After a restart of the server, each idle connection fails once.
		for spare := db.Stats().Idle + 1; spare >= 0; spare-- {
			if result, err = onConn(ctx, db, do); !errors.Is(err, driver.ErrBadConn) {
				break
			}
		}
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return none, errors.Join(err, ctx.Err())
		}
		return result, nil
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func onConn[T any](ctx context.Context, db *sql.DB, do func(context.Context, *sql.Conn) (T, error)) (result T, _ error) {
	conn, err := db.Conn(ctx)
	if err != nil {
		return result, err
	}
	defer conn.Close()
	var socket io.Closer
	if err := conn.Raw(func(raw any) error { socket, _ = raw.(io.Closer); return nil }); err != nil {
		return result, err
	}
	work, interrupt := context.WithCancel(context.WithoutCancel(ctx))
	defer interrupt()
	finished := make(chan struct{})
	defer context.AfterFunc(ctx, func() {
		if outlasts(finished, finishFor) {
			if interrupt(); outlasts(finished, quitFor) {
				_ = socket.Close()
			}
		}
	})()
	result, err = do(work, conn)
	if close(finished); err != nil || work.Err() != nil {
		_ = conn.Raw(func(any) error { return driver.ErrBadConn })
	}
	return result, err
}

func outlasts(finished <-chan struct{}, wait time.Duration) bool {
	select {
	case <-finished:
		return false
	case <-time.After(wait):
		return true
	}
}

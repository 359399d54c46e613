package store

import (
	"context"
	"errors"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"keelway.example/oncesig/internal/node/config"
)

// hostLimit keeps a silent host from taking all of a transaction's time from the next ones.
const hostLimit = 2 * time.Second

// dialer makes connections to whichever of PostgreSQL's addresses takes writes.
type dialer struct {
	cfg config.Jobs

	mu     sync.Mutex
	failed map[string]bool // the addresses that gave no connection, or the wrong server, when last tried
	latest string          // that gave a connection
}

// parse reads the password's file and the certificates, so each connection does it anew.
func (d *dialer) parse() (*pgconn.Config, error) {
	settings, err := pgconn.ParseConfig(d.cfg.Postgres)
	if err != nil { // which quotes the address, and so perhaps a password
		return nil, errors.Join(d.cfg.CheckFiles(),
			errors.New("the address of PostgreSQL is neither a URL nor a list of keyword=value, or a file that it names cannot be read"))
	}
	if settings.ValidateConnect == nil {
		settings.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	return settings, nil
}

// connect gives a short time to each address that has not failed, and then tries them all as the settings say.
func (d *dialer) connect(ctx context.Context) (*pgconn.PgConn, error) {
	settings, err := d.parse()
	if err != nil {
		return nil, err
	}
	quick := settings.Copy()
	if quick.ConnectTimeout == 0 || quick.ConnectTimeout > hostLimit {
		quick.ConnectTimeout = hostLimit
	}
	d.mu.Lock()
	skip := maps.Clone(d.failed)
	d.mu.Unlock()
	conn, err := d.try(ctx, quick, skip)
	if err != nil && ctx.Err() == nil && len(skip) > 0 {
		d.mu.Lock()
		if len(d.failed) == 1 { // there is no other to save time for
			quick = settings
		}
		clear(d.failed)
		d.mu.Unlock()
		conn, err = d.try(ctx, quick, nil)
	}
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		conn, err = d.try(ctx, settings, nil)
	}
	if err != nil { // the library passes over a passfile that it cannot read
		return nil, errors.Join(d.cfg.CheckFiles(), err)
	}
	return conn, nil
}

// passOver counts the address of the latest connection as failed, and returns it.
func (d *dialer) passOver() (address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if address, d.latest = d.latest, ""; address != "" {
		d.failed[address] = true
	}
	return address
}

func (d *dialer) try(ctx context.Context, settings *pgconn.Config, skip map[string]bool) (*pgconn.PgConn, error) {
	var dialed []string
	noting := settings.Copy()
	noting.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if skip[address] || ctx.Err() != nil {
			return nil, errors.New("it was not tried this time")
		}
		d.mu.Lock() // the library dials again later, to cancel a statement
		dialed = append(dialed, address)
		d.mu.Unlock()
		return settings.DialFunc(ctx, network, address)
	}
	conn, err := pgconn.ConnectConfig(ctx, noting)
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, address := range dialed {
		if d.failed[address] = true; err == nil && i == len(dialed)-1 {
			delete(d.failed, address)
			d.latest = address
		}
	}
	return conn, err
}

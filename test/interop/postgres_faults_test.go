package interop_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/client/sqlstore"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// relay listens at one of a database's ports, and passes connections on to another. If passes is
// false for something that a client sends, that connection falls silent for good, and stays open.
func (d *database) relay(port, to int, passes func(sent []byte) bool) {
	socket := func(port int) string { return fmt.Sprintf("%s/.s.PGSQL.%d", d.dir, port) }
	listener, err := net.Listen("unix", socket(port))
	d.must(err)
	d.must(os.Chmod(socket(port), 0o777))
	ctx := d.Context()
	context.AfterFunc(ctx, func() { listener.Close() })
	serve := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("unix", socket(to))
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		for sent := make([]byte, 1<<16); ; {
			n, err := near.Read(sent)
			if err != nil {
				return
			}
			if !passes(sent[:n]) {
				<-ctx.Done()
				return
			}
			_, _ = far.Write(sent[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
}

func (d *database) await(db *sql.DB, condition string) {
	d.Helper()
	for end, holds := time.Now().Add(testcluster.Patience), false; !holds; time.Sleep(10 * time.Millisecond) {
		if d.must(db.QueryRow("SELECT " + condition).Scan(&holds)); time.Now().After(end) {
			d.Fatalf("it never held that %s", condition)
		}
	}
}

// startSwap offers a first ID in the background. Its function waits for the outcome.
func (d *database) startSwap(ctx context.Context, db *sql.DB, job string) func() error {
	done := make(chan error, 1)
	go func() {
		_, err := sqlstore.New(db).Swap(ctx, job, "", client.JobState{RequestID: "first"})
		done <- err
	}()
	return func() error {
		d.Helper()
		select {
		case err := <-done:
			return err
		case <-time.After(testcluster.Patience):
			d.Fatalf("the swap of %s hangs", job)
			return nil
		}
	}
}

// The link falls silent at the commit. To the server that is a dead worker, and to the worker a dead server.
func TestASilentLinkHoldsUpNeitherSide(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	direct := d.open("postgres", postgresPort)
	var afterwards []func() error
	for i, driver := range drivers {
		ctx, leave := context.WithCancel(t.Context())
		var cut atomic.Bool
		d.relay(i+1, postgresPort, func(sent []byte) bool {
			if !bytes.Contains(bytes.ToUpper(sent), []byte("COMMIT;")) && !bytes.Contains(bytes.ToUpper(sent), []byte("COMMIT\x00")) || cut.Swap(true) {
				return true
			}
			leave()
			return false
		})
		db := d.open(driver, i+1)
		db.SetMaxOpenConns(1)
		if err := d.startSwap(ctx, db, driver)(); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: %v", driver, err)
		}
		afterwards = append(afterwards, d.startSwap(t.Context(), direct, driver), d.startSwap(t.Context(), db, "another"))
	}
	// Another worker gets the job's row, and this one gets its only connection back.
	for _, outcome := range afterwards {
		d.must(outcome())
	}
}

// The worker stops for good after each message of a swap in turn. The server runs no timer after some.
func TestAWorkerThatStopsAfterAnyMessageLocksNoJob(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	direct, port := d.open("postgres", postgresPort), 10
	for _, driver := range drivers {
		for passed, whole := int64(1), false; !whole; passed++ {
			var left atomic.Int64
			left.Store(math.MaxInt64)
			ctx, leave := context.WithCancel(t.Context())
			port++
			d.relay(port, postgresPort, func([]byte) bool {
				if left.Add(-1) >= 0 {
					return true
				}
				leave()
				return false
			})
			db, job := d.open(driver, port), fmt.Sprint(driver, passed)
			d.must(d.startSwap(t.Context(), direct, job)()) // so that it must be read too
			left.Store(passed)
			_, err := sqlstore.New(db).Swap(ctx, job, "", client.JobState{RequestID: "second"})
			whole = err == nil
			var idle int
			d.must(direct.QueryRow("SELECT count(*) FROM pg_stat_activity WHERE state LIKE 'idle%' AND backend_xid IS NOT NULL").Scan(&idle))
			if idle > 0 {
				t.Fatalf("with %s, the server holds a row after %d writes, and waits for the worker", driver, passed)
			}
			d.must(d.startSwap(t.Context(), direct, job)())
		}
	}
	d.await(direct, "NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'oncesig_jobs'::regclass)")
}

func TestAWriteThatIsKeptTakesOneTrip(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	for i, driver := range drivers {
		var trips atomic.Int64
		d.relay(i+1, postgresPort, func(sent []byte) bool {
			if !bytes.Contains(sent, []byte("-- ping")) { // pgx's own, on a connection that has been idle
				trips.Add(1)
			}
			return true
		})
		db := d.open(driver, i+1)
		trips.Store(0)
		first, firstErr := d.swap(db, driver, "", "first")
		second, secondErr := d.swap(db, driver, "first", "second")
		if d.must(errors.Join(firstErr, secondErr)); first != "first" || second != "second" || trips.Load() != 2 {
			t.Errorf("with %s, %q and %q took %d trips", driver, first, second, trips.Load())
		}
	}
}

func TestAJobsNameIsStoredAsAParameterWouldBe(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	for _, driver := range drivers {
		db, job := d.open(driver, postgresPort), driver+` '); DROP TABLE oncesig_jobs; -- \ $1 %s é 鍵`
		id, err := d.swap(db, job, "", `it's \x00 é`)
		d.must(err)
		var stored client.RequestID
		d.must(db.QueryRow("SELECT request_id FROM oncesig_jobs WHERE job = $1", job).Scan(&stored))
		if id != `it's \x00 é` || stored != id {
			t.Errorf("%s: got %q, and stored %q", driver, id, stored)
		}
	}
}

func TestAJobThatDriversSpellDifferentlyIsNotBegun(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.open("postgres", postgresPort, "CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'")
	for _, driver := range drivers {
		db, err := sql.Open(driver, fmt.Sprintf("user=test dbname=latin sslmode=disable host=%s port=%d", d.dir, postgresPort))
		d.must(err)
		t.Cleanup(func() { db.Close() })
		_, err = db.Exec(sqlstore.Schema)
		d.must(err)
		if _, err := d.swap(db, "müller", "", "first"); err == nil || !strings.Contains(err.Error(), "UTF8") {
			t.Errorf("%s began it: %v", driver, err)
		}
		_, err = db.Exec("INSERT INTO oncesig_jobs VALUES ($1, $2, 'earlier', '')", "schön "+driver, make([]byte, 32))
		d.must(err)
		for job, want := range map[string]client.RequestID{"schön " + driver: "earlier", "mueller": "first"} {
			if id, err := d.swap(db, job, "", "first"); id != want {
				t.Errorf("with %s, %s has %q: %v", driver, job, id, err)
			}
		}
	}
}

func TestIdleConnectionsToARestartedServerFailNoJob(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	db := d.open("postgres", postgresPort)
	var conns []*sql.Conn
	for range 8 {
		conn, err := db.Conn(t.Context())
		d.must(err)
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		d.must(conn.Close())
	}
	d.crash()
	d.start()
	d.open("postgres", postgresPort)
	d.must(d.startSwap(t.Context(), db, "job")())
}

// endingAt is a context that is cancelled when it is looked at for the nth time.
type endingAt struct {
	context.Context
	looksLeft atomic.Int64
	cancel    func()
}

func (e *endingAt) Done() <-chan struct{} {
	if e.looksLeft.Add(-1) == 0 {
		e.cancel()
		time.Sleep(5 * time.Millisecond) // for whatever watches it to act first
	}
	return e.Context.Done()
}

func TestACallerThatLeavesSpoilsNoServerOfAPooler(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.startPooler(1)
	for _, driver := range drivers {
		db := d.open(driver, poolerPort)
		for n := range 60 {
			ctx, cancel := context.WithCancel(t.Context())
			ending := &endingAt{Context: ctx, cancel: cancel}
			ending.looksLeft.Store(int64(1 + n%12))
			_, err := d.swap(db, fmt.Sprint(driver, n), "", "another's") // so that it must be read too
			d.must(err)
			if err := d.startSwap(ending, db, fmt.Sprint(driver, n))(); err != nil && ctx.Err() == nil {
				t.Errorf("%s: %v", driver, err)
			}
			cancel()
			if _, err := db.Exec("DO $$ BEGIN ASSERT NOT EXISTS (SELECT FROM pg_prepared_statements); END $$"); err != nil {
				t.Fatalf("with %s, a statement was left on the server: %v", driver, err)
			}
		}
	}
}

func TestACommitThatTheStandbyLacksIsNoSuccess(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	admin := d.open("postgres", postgresPort, sqlstore.Schema+"; CREATE ROLE worker; GRANT ALL ON oncesig_jobs TO worker")
	var stalled atomic.Bool
	d.relay(1, postgresPort, func([]byte) bool { return !stalled.Load() })
	d.copyForStandby(1)
	d.launch(d.bin+"/postgres", "-h", "", "-k", d.dir, "-p", "2", "-D", "standby")
	exec := func(db *sql.DB, statement string) {
		_, err := db.Exec(statement)
		d.must(err)
	}
	for _, c := range []struct{ names, state string }{{"*", "sync"}, {`ANY 1 ("2", walreceiver)`, "quorum"}} {
		exec(admin, "ALTER SYSTEM SET synchronous_standby_names = '"+c.names+"'")
		exec(admin, "SELECT pg_reload_conf()")
		d.await(admin, "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = '"+c.state+"')")
		d.must(d.startSwap(t.Context(), admin, c.state)())
	}

	worker := d.open("postgres", postgresPort)
	worker.SetMaxOpenConns(1)
	exec(worker, "SET ROLE worker")
	if err := d.startSwap(t.Context(), worker, "unseen")(); err == nil || !strings.Contains(err.Error(), "GRANT pg_read_all_stats TO worker") {
		t.Errorf("a user who cannot see the standby got %v", err)
	}
	exec(admin, "GRANT pg_read_all_stats TO worker")
	exec(worker, "SET ROLE worker")
	d.must(d.startSwap(t.Context(), worker, "seen")())

	pools := []*sql.DB{d.open(drivers[0], postgresPort), d.open(drivers[1], postgresPort)}
	stalled.Store(true)
	var outcomes []func() error
	for i, db := range pools {
		outcomes = append(outcomes, d.startSwap(t.Context(), db, drivers[i]))
	}
	const waiting = " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'"
	d.await(admin, "count(*) = 2"+waiting)
	exec(admin, "SELECT pg_cancel_backend(pid)"+waiting)
	for i, outcome := range outcomes {
		if err := outcome(); err == nil || !strings.Contains(err.Error(), "standbys have not confirmed") {
			t.Errorf("%s: %v", drivers[i], err)
		}
	}
}

func TestJobsAreComparedAsBytes(t *testing.T) {
	t.Parallel()
	var collation string
	err := postgres(t).QueryRow("SELECT collation_name FROM information_schema.columns WHERE table_name = 'oncesig_jobs' AND column_name = 'job'").Scan(&collation)
	if collation != "C" {
		t.Errorf("the collation is %q: %v", collation, err)
	}
}

func (d *database) copyForStandby(port int) {
	if out, err := d.command(d.bin+"/pg_basebackup", "-N", "-R", "-c", "fast", "-h", d.dir, "-p", fmt.Sprint(port), "-U", "test", "-D", "standby").CombinedOutput(); err != nil {
		d.Fatalf("%v: %s", err, out)
	}
}

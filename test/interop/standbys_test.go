package interop_test

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/client/sqlstore"
)

// withStandby starts a server with one standby, which has the default name, walreceiver.
func withStandby(t *testing.T) (*database, *sql.DB) {
	d := startPostgres(t)
	db := d.open("postgres", postgresPort)
	d.copyForStandby(postgresPort)
	d.launch(d.bin+"/postgres", "-h", "", "-k", d.dir, "-p", "2", "-D", "standby", "-F") // or it first syncs a thousand files
	d.await(db, "EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')")
	return d, db
}

// nameStandbys returns a connection on which the setting is in force.
func (d *database) nameStandbys(admin *sql.DB, names string) *sql.DB {
	_, err := admin.Exec("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'")
	d.must(err)
	_, err = admin.Exec("SELECT pg_reload_conf()")
	d.must(err)
	db := d.open("postgres", postgresPort, "SELECT")
	db.SetMaxOpenConns(1)
	d.await(db, "current_setting('synchronous_standby_names') = '"+names+"'")
	return db
}

// The server takes each of these to ask for one standby, or its commit would never end.
func TestOneStandbyIsEnoughWhereverTheServerSaysSo(t *testing.T) {
	t.Parallel()
	d, admin := withStandby(t)
	for _, names := range []string{
		`"db3 (east)", walreceiver`, `walreceiver, "ANY 2 (a)"`, `2, walreceiver`, `"a""3(", *`,
		`1 ("3 (b)", walreceiver)`, "\tfirst\t01(walreceiver, b2)", `Any 1 (7, walreceiver)`,
	} {
		if err := d.startSwap(t.Context(), d.nameStandbys(admin, names), names)(); err != nil {
			t.Errorf("%s: %v", names, err)
		}
	}
}

func TestTooFewStandbysAreNoSuccessHoweverTheyAreNamed(t *testing.T) {
	t.Parallel()
	for _, names := range []string{`"db0 (east)"`, ` first 2(walreceiver, "1 (")`, `2 (walreceiver, b)`} {
		t.Run(names, func(t *testing.T) {
			t.Parallel()
			d, admin := withStandby(t)
			db := d.nameStandbys(admin, names)
			// A commit whose wait is cancelled reports success.
			const waiting = " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'"
			go func() {
				for err := error(nil); err == nil; {
					_, err = admin.ExecContext(t.Context(), "SELECT pg_sleep(0.05), (SELECT count(pg_cancel_backend(pid))"+waiting+")")
				}
			}()
			if err := d.startSwap(t.Context(), db, "job")(); err == nil || !strings.Contains(err.Error(), "standbys have not confirmed") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAStandbyThatWasOnceSynchronousTakesNoLostJob(t *testing.T) {
	t.Parallel()
	d, admin := withStandby(t)
	s := d.makeStore(postgresPort)
	d.must(d.startSwap(t.Context(), d.nameStandbys(admin, "*"), "kept")())
	s.want("1:", "ours", offer("kept", "", "1", ""))
	standby := d.open("postgres", 2, "SELECT pg_promote()")
	d.must(d.startSwap(t.Context(), d.nameStandbys(admin, ""), "job")())
	d.must(errors.Join(standby.Close(), d.command(d.bin+"/pg_ctl", "stop", "-D", "standby").Run()))
	d.takeOver()

	db := d.open("postgres", postgresPort)
	if id, err := d.swap(db, "job", "", "second"); !strings.Contains(fmt.Sprint(err), "AcceptLoss") {
		t.Errorf("a worker's job got the ID %q and %v", id, err)
	}
	d.must(sqlstore.New(db).AcceptLoss(t.Context()))
	d.must(d.startSwap(t.Context(), db, "later")())
	s.soon("1:", offer("kept", "", "2", "")) // it has every mark
}

package interop_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/client/sqlstore"
	"keelway.example/oncesig/internal/caller/job/durable"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/mark"
)

// wrapped hides all of a store but its Swap.
type wrapped struct{ client.JobStore }

// ownJobs is a program that keeps its jobs in sqlstore.
type ownJobs struct {
	cluster *testcluster.Cluster
	client  *client.Client
	db      *sql.DB
}

// end signs or cancels a job, until it has its end or the store is refused.
func (o ownJobs) end(name string, cancel bool) (end []byte, refused bool) {
	job, store := client.Job{ID: name, Key: o.cluster.Keys[0].ID, Message: []byte("pay 5")}, wrapped{sqlstore.New(o.db)}
	o.cluster.Await(func() (err error) {
		if cancel {
			var c client.Cancellation
			c, err = o.client.CancelJob(context.Background(), store, job)
			end = append([]byte(c.Outcome), c.Signature...)
		} else {
			end, err = o.client.SignJob(context.Background(), store, job)
		}
		if refused = strings.Contains(fmt.Sprint(err), "AcceptLoss"); refused {
			return nil
		}
		return err
	})
	return end, refused
}

func TestSignJobSignsNoJobAgainAfterASnapshotIsRestoredInPlace(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, c := range map[string]struct {
		driver string
		cancel bool
		// heir takes the job up again. It is given the worker that ended it, and one that has been idle since before the snapshot.
		heir func(worker, idle ownJobs) ownJobs
	}{
		"the same process": {"postgres", false, func(worker, _ ownJobs) ownJobs { return worker }},
		"an idle process":  {"pgx", false, func(_, idle ownJobs) ownJobs { return idle }},
		"a cancel":         {"postgres", true, func(worker, _ ownJobs) ownJobs { return ownJobs{cluster, cluster.Client(), worker.db} }},
		"a new process, once every node has restarted": {"pgx", false, func(worker, _ ownJobs) ownJobs {
			cluster.Restart(cluster.Nodes()...)
			return ownJobs{cluster, cluster.Client(cluster.Coordinators[1]), worker.db}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			d := startPostgres(t)
			db := d.open(c.driver, postgresPort)
			worker, idle := ownJobs{cluster, cluster.Client(), db}, ownJobs{cluster, cluster.Client(), db}
			kept, _ := idle.end("kept", false)
			worker.end("kept", false)
			d.copyFiles()
			first, _ := worker.end("payout", false)
			d.startFrom("data", "", postgresPort)
			if again, refused := worker.end("payout", false); refused || !bytes.Equal(again, first) {
				t.Fatal("a crash that lost nothing changed the job's end")
			}

			d.takeOver()
			heir := c.heir(worker, idle)
			if second, refused := heir.end("payout", c.cancel); !refused || len(second) > 0 {
				t.Fatalf("the job got another end: %q", second)
			}
			if _, err := d.swap(db, "later", "", "first"); !strings.Contains(fmt.Sprint(err), "AcceptLoss") {
				t.Errorf("a worker that asks no party got %v", err)
			}
			d.must(sqlstore.New(db).AcceptLoss(t.Context()))
			for _, o := range []ownJobs{heir, worker, idle} {
				if again, refused := o.end("kept", false); refused || !bytes.Equal(again, kept) {
					t.Error("the store did not go on once its loss was accepted")
				}
			}

			// That excuses no later loss, even of a worker that was there before.
			d.execute("CREATE TABLE earlier AS SELECT * FROM oncesig_jobs WHERE job NOT LIKE 'oncesigmark%'")
			worker.end("next", false)
			d.execute("DELETE FROM oncesig_jobs WHERE job NOT LIKE 'oncesigmark%'", "INSERT INTO oncesig_jobs SELECT * FROM earlier")
			if _, refused := idle.end("next", false); !refused {
				t.Error("a second loss passed")
			}
		})
	}
}

// Its marks would bear times from before the acceptance.
func TestAnAcceptanceByAFastClockExcusesNoLaterLossOfARunningWorker(t *testing.T) {
	t.Parallel()
	cluster, d := testcluster.Start(t, testcluster.Options{}), startPostgres(t)
	worker := ownJobs{cluster, cluster.Client(), d.open("postgres", postgresPort)}
	worker.end("kept", false)
	d.execute("UPDATE oncesig_jobs SET digest = int8send((extract(epoch FROM now() + '1 hour') * 1e6)::bigint) WHERE job LIKE 'oncesigmark%'")
	d.must(sqlstore.New(worker.db).AcceptLoss(t.Context()))
	d.copyFiles()
	worker.end("payout", false)
	d.takeOver()
	if _, refused := (ownJobs{cluster, cluster.Client(), worker.db}).end("payout", false); !refused {
		t.Error("the loss passed")
	}
}

// dumpTo loads a dump into a new database, whose table Schema may have made first, and accepts the loss there.
func (d *database) dumpTo(name string, schemaFirst bool) *sql.DB {
	d.execute("CREATE DATABASE " + name)
	db, err := sql.Open("pgx", fmt.Sprintf("user=test dbname=%s sslmode=disable host=%s port=%d", name, d.dir, postgresPort))
	d.must(err)
	d.Cleanup(func() { d.must(db.Close()) })
	d.tool("pg_dump", map[bool]string{true: "--data-only", false: "--no-owner"}[schemaFirst], "-f", "dump")
	if schemaFirst {
		_, err = db.Exec(sqlstore.Schema)
		d.must(err)
	}
	d.tool("psql", "-d", name, "-f", "dump")
	d.must(sqlstore.New(db).AcceptLoss(d.Context()))
	return db
}

func TestOnlyOneOfASQLStoreAndItsDumpEndsAJob(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, schemaFirst := range []bool{false, true} {
		for _, movedFirst := range []bool{true, false} {
			d := startPostgres(t)
			old := ownJobs{cluster, cluster.Client(), d.open("postgres", postgresPort)}
			old.end("kept", false)
			first, second := old, ownJobs{cluster, cluster.Client(), d.dumpTo("moved", schemaFirst)}
			if movedFirst {
				first, second = second, first
			}
			if _, refused := first.end("payout", false); refused {
				t.Fatalf("with the schema first (%t) and the dump first (%t), neither copy goes on", schemaFirst, movedFirst)
			}
			if _, refused := second.end("payout", false); !refused {
				t.Errorf("with the schema first (%t) and the dump first (%t), both copies ended the job", schemaFirst, movedFirst)
			}
		}
	}
}

// Its workers asked no party, as those of release 0.8.0 do not.
func TestADumpOfATableThatHasNoMarkYetIsTheSameStore(t *testing.T) {
	t.Parallel()
	cluster, d := testcluster.Start(t, testcluster.Options{}), startPostgres(t)
	old := ownJobs{cluster, cluster.Client(), d.open("postgres", postgresPort)}
	_, err := d.swap(old.db, "kept", "", "first")
	d.must(err)
	ownJobs{cluster, cluster.Client(), d.dumpTo("moved", true)}.end("payout", false)
	if _, refused := old.end("payout", false); !refused {
		t.Error("both copies ended the job")
	}
}

func TestASnapshotFromBeforeADumpWasLoadedIsRefused(t *testing.T) {
	t.Parallel()
	cluster, d := testcluster.Start(t, testcluster.Options{}), startPostgres(t)
	worker := ownJobs{cluster, cluster.Client(), d.open("postgres", postgresPort)}
	worker.end("kept", false)
	d.tool("pg_dump", "--data-only", "-f", "dump")
	d.execute("DROP TABLE oncesig_jobs", sqlstore.Schema)
	d.copyFiles()
	d.tool("psql", "-f", "dump")
	d.must(sqlstore.New(worker.db).AcceptLoss(t.Context()))
	worker.end("payout", false)
	d.takeOver()
	var fault error
	if _, refused := worker.end("payout", false); !refused {
		fault = errors.New("the empty table has signed the job again")
	}
	known.Bug(t, "snapshot-from-before-loaded-dump-signs-again", fault)
}

func TestATableWithTwoStoresRowsWaitsForItsOwner(t *testing.T) {
	t.Parallel()
	d, unheard := startPostgres(t), func(*mark.Signed) mark.Heard { return nil }
	db := d.open("postgres", postgresPort)
	d.must(d.swapWith(db, unheard))
	d.execute("DELETE FROM oncesig_jobs WHERE job = 'job'")
	d.tool("pg_dump", "--data-only", "-f", "dump")
	d.execute("TRUNCATE oncesig_jobs")
	d.must(d.swapWith(db, unheard))
	d.tool("psql", "-f", "dump")
	d.must(sqlstore.New(db).AcceptLoss(t.Context()))
	if err := d.swapWith(db, unheard); !strings.Contains(fmt.Sprint(err), "two stores") {
		t.Errorf("it got %v", err)
	}
	d.execute("DELETE FROM oncesig_jobs WHERE job = (SELECT min(job) FROM oncesig_jobs WHERE job LIKE 'oncesigidentity%')")
	d.must(d.swapWith(db, unheard))
}

func TestABacklogBeginsOnlyAsManyJobsAsThePoolCanEnd(t *testing.T) {
	t.Parallel()
	const backlog, atOnce = 200, 32
	d, heard := startPostgres(t), make(chan struct{})
	db := d.open("postgres", postgresPort)
	db.SetMaxOpenConns(2)
	parties := &durable.Parties{Show: func(context.Context, mark.Store, *mark.Signed) (mark.Heard, error) { <-heard; return nil, nil }}
	var jobs errgroup.Group
	for n := range backlog {
		jobs.Go(func() error {
			_, err := sqlstore.New(db).Swap(parties.Into(t.Context()), fmt.Sprint("job-", n), "", client.JobState{RequestID: "first"})
			return err
		})
	}
	begun := "(SELECT count(*) FROM oncesig_jobs WHERE job LIKE 'job-%')"
	d.await(d.admin(), fmt.Sprint(begun, " >= ", atOnce))
	time.Sleep(300 * time.Millisecond) // for any more to begin
	var got int
	if d.must(d.admin().QueryRow("SELECT " + begun).Scan(&got)); got != atOnce {
		t.Errorf("%d jobs have begun before any is witnessed", got)
	}
	close(heard)
	d.must(jobs.Wait())
}

func TestNoReleasesTableIsReadWholeForAJob(t *testing.T) {
	t.Parallel()
	for _, collation := range []string{"default", "C"} {
		t.Run(collation, func(t *testing.T) { startPostgres(t).mustUseIndex(collation) })
	}
}

func (d *database) mustUseIndex(collation string) {
	d.execute(`CREATE DATABASE early TEMPLATE template0 LOCALE "C.UTF-8" ENCODING 'UTF8'`)
	db, err := sql.Open("pgx", fmt.Sprintf("user=test dbname=early sslmode=disable host=%s port=%d", d.dir, postgresPort))
	d.must(err)
	defer db.Close()
	db.SetMaxOpenConns(1)
	_, err = db.Exec(`CREATE TABLE oncesig_jobs (job text COLLATE "` + collation + `" PRIMARY KEY, digest bytea NOT NULL, request_id text NOT NULL, signature bytea NOT NULL);
		INSERT INTO oncesig_jobs SELECT 'job-' || n, '', '', '' FROM generate_series(1, 20000) AS n;` + sqlstore.Schema + "; ANALYZE")
	d.must(err)
	read := func() (rows int) {
		_, err := db.Exec("SELECT pg_stat_force_next_flush()")
		d.must(errors.Join(err, db.QueryRow("SELECT sum(seq_tup_read) FROM pg_stat_user_tables").Scan(&rows)))
		return rows
	}
	before := read()
	d.must(d.swapWith(db, func(*mark.Signed) mark.Heard { return nil }))
	if rows := read() - before; rows > 0 {
		d.Errorf("scans read %d rows", rows)
	}
}

func TestASwapWaitsForThePartiesUntilItsOwnDeadline(t *testing.T) {
	t.Parallel()
	d, away := startPostgres(t), true
	parties := &durable.Parties{Show: func(ctx context.Context, _ mark.Store, _ *mark.Signed) (mark.Heard, error) {
		if !away {
			return nil, nil
		}
		<-ctx.Done()
		away = false
		return nil, ctx.Err()
	}}
	_, err := sqlstore.New(d.open("postgres", postgresPort)).Swap(parties.Into(t.Context()), "job", "", client.JobState{RequestID: "first"})
	d.must(err)
}

func TestARestoredSQLStoreSendsNoJobThatWasCancelled(t *testing.T) {
	t.Parallel()
	cluster, d := testcluster.Start(t, testcluster.Options{}), startPostgres(t)
	worker := ownJobs{cluster, cluster.Client(), d.open("postgres", postgresPort)}
	worker.end("kept", false)
	d.copyFiles()
	if end, _ := worker.end("payout", true); string(end) != string(client.NeverSigned) {
		t.Fatalf("the job ended as %q", end)
	}
	d.takeOver()
	job := client.Job{ID: "payout", Key: cluster.Keys[0].ID, Message: []byte("pay 5"), Approve: func(context.Context, client.Request) ([]byte, error) {
		t.Error("the job's request is sent")
		return nil, nil
	}}
	heir := cluster.Client()
	cluster.Await(func() error {
		if _, err := heir.SignJob(t.Context(), sqlstore.New(worker.db), job); !strings.Contains(fmt.Sprint(err), "AcceptLoss") {
			return fmt.Errorf("the job is not refused: %w", err)
		}
		return nil
	})
}

func TestAnIdleWorkerAtAStaleCopyStopsNoSoundOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, job := range []string{"kept", "new"} {
		d := startPostgres(t)
		db := d.open("postgres", postgresPort)
		busy, idle := ownJobs{cluster, cluster.Client(), db}, ownJobs{cluster, cluster.Client(), db}
		idle.end("kept", false)
		d.copyFiles()
		first, _ := busy.end("payout", false)
		d.takeOver()
		time.Sleep(300 * time.Millisecond) // to be idle
		if _, refused := idle.end(job, false); !refused {
			t.Fatalf("the stale copy ended job %q", job)
		}
		d.startFrom("data", "", postgresPort)
		if again, refused := busy.end("payout", false); refused || !bytes.Equal(again, first) {
			t.Errorf("after job %q, the sound copy is refused", job)
		}
	}
}

func TestMoreProcessesThanThePartiesKeepMarksOfMayFollowEachOther(t *testing.T) {
	t.Parallel()
	cluster, d := testcluster.Start(t, testcluster.Options{}), startPostgres(t)
	d.startPooler(3)
	for n := range wire.MaxStoreMarks + 8 {
		db := d.open(drivers[n%2], poolerPort, "SELECT")
		if _, refused := (ownJobs{cluster, cluster.Client(), db}).end("job", false); refused {
			t.Fatalf("process %d was refused", n)
		}
		d.must(db.Close())
	}
}

// swapWith ends a job, with parties that show has the word of.
func (d *database) swapWith(db *sql.DB, show func(*mark.Signed) mark.Heard) error {
	parties := &durable.Parties{Show: func(_ context.Context, _ mark.Store, own *mark.Signed) (mark.Heard, error) { return show(own), nil }}
	_, err := sqlstore.New(db).Swap(parties.Into(d.Context()), "job", "", client.JobState{RequestID: "first", Signature: []byte("signed")})
	return err
}

func TestNoMarkIsMadeInACopyThatLacksItsJob(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	db := d.open("postgres", postgresPort)
	if d.swapWith(db, func(own *mark.Signed) mark.Heard {
		if own != nil {
			t.Error("the parties were shown a mark")
		}
		d.execute("DELETE FROM oncesig_jobs WHERE job = 'job'")
		return nil
	}) == nil {
		t.Error("the job's end was given")
	}
}

func TestNoEndIsGivenFromACopyThatLacksAMarkWhichHasJustCome(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	db := d.open("postgres", postgresPort)
	var others mark.Heard
	show := func(own *mark.Signed) mark.Heard {
		if own == nil {
			return nil
		}
		others = append(others, own.Tagged)
		return others
	}
	d.must(d.swapWith(db, show))
	d.execute("DELETE FROM oncesig_jobs WHERE job LIKE 'oncesigwriter%'")
	if err := d.swapWith(db, show); !strings.Contains(fmt.Sprint(err), "AcceptLoss") {
		t.Errorf("it got %v", err)
	}
}

func TestNoCoordinatorStopsSQLStoreWithAMarkOfItsOwn(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	forged := mark.NewKey("another").Sign(mark.Mark{Number: 1, Time: time.Now().Add(time.Hour).UnixMicro()}, nil)
	d.must(d.swapWith(d.open("postgres", postgresPort), func(*mark.Signed) mark.Heard { return mark.Heard{forged.Tagged} }))
}

// A message that timed out in a network cut may still reach the server, after its writer's next.
func TestAMarkThatArrivesLateStopsNoSQLStore(t *testing.T) {
	t.Parallel()
	d, first := startPostgres(t), make(chan string, 1)
	d.relay(poolerPort, postgresPort, func(sent []byte) bool {
		const queryHeader = 5
		if bytes.Contains(sent, []byte("DO UPDATE SET digest")) && len(first) == 0 {
			first <- string(sent[queryHeader : len(sent)-1])
		}
		return true
	})
	db := d.open("postgres", poolerPort)
	var witnessed mark.Heard
	show := func(own *mark.Signed) mark.Heard {
		if own != nil {
			witnessed = append(witnessed, own.Tagged)
		}
		return witnessed
	}
	parties := &durable.Parties{Show: func(_ context.Context, _ mark.Store, own *mark.Signed) (mark.Heard, error) { return show(own), nil }}
	for _, job := range []string{"first", "second"} {
		_, err := sqlstore.New(db).Swap(parties.Into(t.Context()), job, "", client.JobState{RequestID: "id", Signature: []byte("signed")})
		d.must(err)
	}
	if len(first) == 0 || len(witnessed) != 2 || witnessed[0].Writer != witnessed[1].Writer {
		t.Fatalf("%d messages were kept, and the marks are %v", len(first), witnessed)
	}
	d.execute(<-first)
	d.must(d.swapWith(db, show))
}

package interop_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func (s jobStore) watch() { go s.Watch(s.Context()) }

func (s jobStore) awaitHealth(want error) {
	s.Helper()
	for end := time.Now().Add(testcluster.Patience); !errors.Is(s.Failing(), want); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			s.Fatalf("want %v, got %v", want, s.Failing())
		}
	}
}

func TestAGatewayPassesOverSilentHostsAndStandbys(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	cfg := d.makeStore(postgresPort).cfg
	d.copyForStandby(postgresPort)
	d.launch(d.bin+"/postgres", "-F", "-h", "", "-k", d.dir, "-p", "4", "-D", "standby")
	d.open("postgres", 4, "SELECT")
	for port := 1; port <= 3; port++ {
		d.relay(port, postgresPort, func([]byte) bool { return false })
	}
	cfg.Postgres += fmt.Sprintf(" connect_timeout=10 host=%s port=1,2,3,4,%d", strings.Repeat(d.dir+",", 4)+d.dir, postgresPort)
	openStore(t, cfg).soon("1:", offer("a", "", "1", ""))
}

func TestEachConnectionReadsThePasswordAnew(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	cfg, files := d.makeStore(postgresPort).cfg, shell{T: t}
	files.write(d.dir+"/data/pg_hba.conf", "local all test trust\nlocal all all password\n")
	d.execute("CREATE ROLE gateway SUPERUSER LOGIN PASSWORD 'new'")
	d.startFrom("data", "", postgresPort)
	passfile := t.TempDir() + "/pgpass"
	cfg.Postgres += " user=gateway passfile=" + passfile
	openStore(t, cfg).refuses("with no such file", passfile)
	files.write(passfile, "*:*:*:*:old\n")
	s := openStore(t, cfg)
	s.refuses("with the old password", "password")
	files.write(passfile, "*:*:*:*:new\n")
	s.want("1:", "ours", offer("a", "", "1", ""))
}

// The trigger stands in for a full volume, which refuses only a statement that has a row.
func TestACheckFailsForADatabaseWithNoRoom(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	cfg := d.makeStore(postgresPort).cfg
	d.must(store.Check(t.Context(), cfg))
	d.await(d.admin(), "count(*) = 0 FROM oncesig_gateway_jobs WHERE request_id <> ''")
	d.execute("CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END'",
		"CREATE TRIGGER no_room BEFORE INSERT ON oncesig_gateway_jobs FOR EACH ROW EXECUTE FUNCTION refuse()")
	if err := store.Check(t.Context(), cfg); !strings.Contains(fmt.Sprint(err), "disk_full") {
		t.Errorf("got %v", err)
	}
}

func TestASlowStoreIsReportedUntilItIsQuickAgain(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	var delay atomic.Int64
	d.relay(1, postgresPort, func([]byte) bool {
		time.Sleep(time.Duration(delay.Load()))
		return true
	})
	s := d.makeStore(1)
	s.watch()
	s.awaitHealth(nil)
	delay.Store(int64(time.Second / 2))
	if err := store.Check(t.Context(), s.cfg); err == nil {
		t.Error("the check passed")
	}
	s.awaitHealth(store.ErrSlow)
	delay.Store(0)
	s.awaitHealth(nil)
}

func TestAGatewaysCommitsDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s, admin := d.makeStore(postgresPort), d.admin()
	d.execute("CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); END'",
		"CREATE CONSTRAINT TRIGGER slow_commit AFTER INSERT ON oncesig_gateway_jobs INITIALLY DEFERRED FOR EACH ROW WHEN (new.name = 'slow') EXECUTE FUNCTION hold()")
	const held = "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')"
	go func() { _, _ = s.Swap(t.Context(), "ours", []store.Write{offer("slow", "", "1", "")}) }()
	d.await(admin, held)
	d.execute("ALTER ROLE test SET lock_timeout = '1ms'") // for its next connection
	s.want("2:", "ours", offer("quick", "", "2", ""))
}

func TestACheckFailsForADatabaseThatWritesSlowly(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	cfg := d.makeStore(postgresPort).cfg
	d.execute("CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.25); RETURN NULL; END'",
		"CREATE TRIGGER slow BEFORE INSERT ON oncesig_gateway_jobs EXECUTE FUNCTION hold()")
	if store.Check(t.Context(), cfg) == nil {
		t.Error("it passed")
	}
}

func TestAGatewayLeavesAPrimaryThatWasMadeReadOnly(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.cfg.Postgres += fmt.Sprintf(" host=%[1]s,%[1]s port=%d,1", d.dir, postgresPort)
	s = s.another()
	s.want("1:", "ours", offer("a", "", "1", ""))
	d.execute("ALTER SYSTEM SET default_transaction_read_only = on")
	d.copyFiles()
	d.execute("SELECT pg_reload_conf()")
	d.await(d.admin(), "current_setting('default_transaction_read_only') = 'on'")
	d.startBeside("standby", 1)
	s.soon("1:", offer("a", "", "2", ""))
}

// Some managed services keep no log of the usual kind.
func TestAGatewayNeedsNoFunctionAboutTheLog(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.execute(`DO $$ DECLARE f regprocedure; BEGIN FOR f IN SELECT oid FROM pg_proc WHERE proname ~ '^pg_.*(wal|control)' LOOP
	EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', f); END LOOP; END $$`, "CREATE ROLE gateway LOGIN", "CREATE DATABASE oncesig OWNER gateway")
	s := makeStore(t, config.Jobs{Postgres: d.address(postgresPort) + " user=gateway dbname=oncesig"})
	s.want("1:", "ours", offer("a", "", "1", ""))
	s.must(store.AcceptLoss(t.Context(), s.cfg))
}

// A row with an outcome is the longer, so a full volume refuses it first.
func TestAStoreThatCanEndNoJobIsFailingThoughItAnswersReads(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.watch()
	s.awaitHealth(nil)
	d.execute("ALTER TABLE oncesig_gateway_jobs ADD CONSTRAINT no_room CHECK (outcome = '') NOT VALID")
	for end := time.Now().Add(testcluster.Patience); !strings.Contains(fmt.Sprint(s.Failing()), "no_room"); time.Sleep(50 * time.Millisecond) {
		if _, err := s.try("ours", offer("a", "", "1", "end")); err == nil || time.Now().After(end) {
			t.Fatalf("it looks healthy, and a job gave %v", err)
		}
		_, _ = s.try("ours", store.Write{Name: "a"})
	}
	d.execute("ALTER TABLE oncesig_gateway_jobs DROP CONSTRAINT no_room")
	s.awaitHealth(nil)
}

// The trigger stands in for a bad page at the end of one namespace's part of an index.
func TestAStoreWhoseDamageEndsNoNewJobIsFailing(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.watch()
	s.awaitHealth(nil)
	d.execute("CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE index_corrupted; END'",
		"CREATE TRIGGER bad_page BEFORE INSERT ON oncesig_gateway_jobs_ended FOR EACH ROW WHEN (new.namespace = 'ours') EXECUTE FUNCTION refuse()")
	for end := time.Now().Add(testcluster.Patience); !errors.Is(s.Failing(), store.ErrDamagedRow); time.Sleep(50 * time.Millisecond) {
		if _, err := s.try("ours", offer("a", "", "1", "end")); err == nil || time.Now().After(end) {
			t.Fatalf("it looks healthy, and a job gave %v", err)
		}
	}
	d.execute("DROP TRIGGER bad_page ON oncesig_gateway_jobs_ended")
	s.awaitHealth(nil)
}

func TestAListingEndsWithItsCallAndLeavesConnectionsForJobs(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	var frozen atomic.Int32
	d.relay(1, postgresPort, func(sent []byte) bool {
		return !strings.Contains(string(sent), "WITH ended") || frozen.Add(1) < 0
	})
	s := d.makeStore(1)
	for range 8 {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		began := time.Now()
		if _, err := s.List(ctx, "ours", store.Span{Until: store.EndOfTime, Limit: 1}); err == nil || time.Since(began) > 4*time.Second {
			t.Errorf("after %v it gave %v", time.Since(began), err)
		}
		cancel()
	}
	if s.want("1:", "ours", offer("a", "", "1", "")); frozen.Load() > 2 {
		t.Errorf("%d listings had a connection", frozen.Load())
	}
}

// The test takes REINDEX's two locks, and a gateway's transaction comes between them.
func TestReindexDeadlocksWithNoGateway(t *testing.T) {
	t.Parallel()
	d := startPostgres(t, "deadlock_timeout=10min")
	s, admin := d.makeStore(postgresPort), d.admin()
	s.want("1:", "ours", offer("a", "", "1", ""))
	reindex, err := admin.Begin()
	d.must(err)
	_, err = reindex.Exec("LOCK oncesig_gateway_jobs_ended IN SHARE MODE")
	d.must(err)
	go func() { _, _ = s.Swap(t.Context(), "ours", []store.Write{offer("b", "", "1", "end")}) }()
	d.await(admin, "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock')")
	d.await(admin, "NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'oncesig_gateway_jobs_pkey'::regclass AND pid <> pg_backend_pid())")
	var gaveUp bool
	d.must(admin.QueryRow("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock')").Scan(&gaveUp))
	if _, err = reindex.Exec("REINDEX TABLE oncesig_gateway_jobs_ended"); errors.Join(err, reindex.Commit()) != nil || gaveUp {
		t.Errorf("it gave %v, and had to outwait the gateway: %v", err, gaveUp)
	}
}

func TestACheckSaysWhatTheStandbysWouldDoToJobs(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	cfg := d.makeStore(postgresPort).cfg
	d.must(store.CheckStandbys(t.Context(), cfg))
	d.copyForStandby(postgresPort)
	crash := d.launch(d.bin+"/postgres", "-F", "-h", "", "-k", d.dir, "-p", "2", "-D", "standby")
	d.await(d.admin(), "EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')")
	if err := store.CheckStandbys(t.Context(), cfg); !errors.Is(err, store.ErrAsynchronous) {
		t.Errorf("with an asynchronous standby it gave %v", err)
	}
	d.execute("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
	d.await(d.admin(), "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	d.must(store.CheckStandbys(t.Context(), cfg))
	crash()
	d.await(d.admin(), "NOT EXISTS (SELECT FROM pg_stat_replication)")
	if err := store.CheckStandbys(t.Context(), cfg); !strings.Contains(fmt.Sprint(err), "no standby") {
		t.Errorf("with its standby gone it gave %v", err)
	}
}

// A job ends just before each of the prune's transactions.
func TestAPruneLeavesTheJobsThatComeOfAgeMeanwhile(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.want("1:end", "ours", offer("old", "", "1", "end"))
	var later atomic.Int32
	d.relay(1, postgresPort, func(sent []byte) bool {
		if strings.Contains(string(sent), "WITH page") && later.Add(1) < 20 {
			_, _ = s.try("ours", offer(fmt.Sprint(later.Load()), "", "1", "end"))
		}
		return true
	})
	far := s.cfg
	far.Postgres = d.address(1)
	if pruned, err := store.Prune(t.Context(), far, "ours", 0, false); pruned != 1 || err != nil || later.Load() == 0 {
		t.Errorf("it pruned %d jobs, in %d transactions: %v", pruned, later.Load(), err)
	}
}

// A trigger stands for the pages of log that each job makes in a large table, behind which every gateway's commit waits.
func TestAPruneTakesFewJobsAtOnceWhereEachIsCostly(t *testing.T) {
	t.Parallel()
	const jobs = 1100
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.race("old", jobs, false)
	d.execute("CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.002); RETURN NEW; END $$",
		"CREATE TRIGGER costly BEFORE UPDATE ON oncesig_gateway_jobs_twins FOR EACH ROW EXECUTE FUNCTION dawdle()")
	pruned, err := store.Prune(t.Context(), s.cfg, "ours", 0, false)
	var most int
	d.must(d.admin().QueryRow("SELECT count(*) FROM oncesig_gateway_jobs_ended WHERE checksum = 'pruned' GROUP BY xmin::text ORDER BY 1 DESC").Scan(&most))
	if pruned != jobs || most > 200 || err != nil {
		t.Errorf("it pruned %d jobs, up to %d in a transaction: %v", pruned, most, err)
	}
}

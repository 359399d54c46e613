package interop_test

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/trust/mark"
)

// earlierStore loads a store of release 0.7.0, for a gateway that has only the rights that the manual named.
func (d *database) earlierStore(changes ...string) jobStore {
	dump, err := os.ReadFile("testdata/jobs-0.7.0.sql")
	d.must(err)
	d.execute(append([]string{string(dump), "CREATE ROLE gateway LOGIN", "GRANT SELECT, INSERT, UPDATE ON oncesig_gateway_jobs TO gateway"}, changes...)...)
	return makeStore(d.TB, config.Jobs{Postgres: d.address(postgresPort) + " user=gateway"})
}

func (s jobStore) wantEarlierJobs() {
	s.Helper()
	s.want("1: 2: 1:signature blank:cancelled", "ours", offer("open", "", "x", ""), offer("replaced", "", "x", ""), offer("ended", "", "x", ""), offer("cancelled", "", "x", ""))
	s.want("9:", "theirs", store.Write{Name: "ended"})
	s.want("2:end", "ours", offer("replaced", "2", "2", "end"))
}

func TestAStoreOfEachReleaseIsMigratedWhole(t *testing.T) {
	t.Parallel()
	for release, change := range map[string]string{
		"0.7.0": "SELECT",
		"0.6.0": "DELETE FROM oncesig_gateway_jobs WHERE namespace = '#'; UPDATE oncesig_gateway_jobs SET path = '' WHERE namespace = ''",
		"in a schema of its own": "CREATE SCHEMA jobs; GRANT USAGE ON SCHEMA jobs TO gateway; ALTER TABLE oncesig_gateway_jobs SET SCHEMA jobs;" +
			"ALTER TABLE jobs.oncesig_gateway_jobs OWNER TO gateway; ALTER ROLE gateway SET search_path = jobs; ALTER ROLE test SET search_path = public, jobs",
	} {
		t.Run(release, func(t *testing.T) {
			d := startPostgres(t)
			s := d.earlierStore(change)
			s.refuses("before the migration", "jobs migrate")
			if err := store.Migrate(t.Context(), s.cfg.Postgres); !strings.Contains(fmt.Sprint(err), "may create tables") {
				t.Errorf("with the gateway's rights it gave %v", err)
			}
			for range 2 {
				d.must(store.Migrate(t.Context(), d.address(postgresPort)))
			}
			s.wantEarlierJobs()
			d.await(d.admin(), `earlier_request_ids = '{1}' FROM oncesig_gateway_jobs WHERE kind = 'ended' AND name = 'replaced'`)
			d.await(d.admin(), `count(*) = 5 FROM oncesig_gateway_jobs_twins WHERE namespace <> '!'`)
		})
	}
}

// Release 0.8.0 has migrated the store of 0.7.0, on a server with checksums, and so with no twins.
func TestAStoreOfRelease080IsMigratedWholeThoughThatIsKilled(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t)
	d.execute("SET check_function_bodies = off;"+d.unpack("jobs-0.8.0.sql.gz"), "CREATE ROLE gateway LOGIN", "GRANT SELECT, INSERT, UPDATE ON oncesig_gateway_jobs TO gateway")
	s := makeStore(t, config.Jobs{Postgres: d.address(postgresPort) + " user=gateway"})
	var m mark.Mark
	var writer []byte
	d.must(d.admin().QueryRow("SELECT namespace FROM oncesig_gateway_jobs_ended WHERE length(namespace) = 16").Scan(&writer))
	m.Writer, m.Number, m.Time = mark.Writer(writer), 1, time.Now().UnixMicro()
	s.witness.Confirmed(m, nil)
	s.witness.Confirmed(mark.Mark{Number: 9}, nil) // as a note of 0.7.0 that was left behind

	d.killMigrations("count(*) = 1 FROM oncesig_gateway_jobs_twins")
	s.refuses("before the migration", "jobs migrate")
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	s.wantEarlierJobs()
	s.want("1: 1:end", "ours", offer("open in 0.8.0", "", "2", ""), offer("ended in 0.8.0", "", "2", ""))
	if _, names := s.listed(store.Span{Key: &ident.Key{2}, Path: "é", Until: store.EndOfTime, Limit: 2}); names != "cancelled ended ended in 0.8.0 replaced" {
		t.Errorf("a listing has %q", names)
	}
	d.await(d.admin(), "count(*) = 7 FROM oncesig_gateway_jobs_twins WHERE namespace <> '!'")
	d.await(d.admin(), "bool_and(has_table_privilege('gateway', relid, 'SELECT')) FROM pg_partition_tree('oncesig_gateway_jobs')")
	// That release's gateways call these, and its migration ends so.
	d.await(d.admin(), "NOT EXISTS (SELECT FROM pg_proc WHERE proname LIKE 'oncesig%1')")
	for _, needed := range []string{"", "twins"} {
		if _, err := d.admin().Exec("UPDATE oncesig_gateway_jobs SET path = '" + needed + "' WHERE kind = 'store'"); err == nil {
			t.Error("the earlier release could drop the twins")
		}
	}
}

// killMigrations crashes the server in the midst of some, after each of which a condition must hold.
func (d *database) killMigrations(unchanged string) {
	d.execute("CREATE FUNCTION hold() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); END'")
	for _, step := range []string{"CREATE INDEX", "CREATE PROCEDURE"} {
		d.execute("CREATE EVENT TRIGGER hold ON ddl_command_end WHEN TAG IN ('" + step + "') EXECUTE FUNCTION hold()")
		ended := make(chan error)
		go func() { ended <- store.Migrate(d.Context(), d.address(postgresPort)) }()
		d.await(d.admin(), "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
		if d.crash(); <-ended == nil {
			d.Fatal("it succeeded")
		}
		d.startFrom("data", "", postgresPort)
		d.execute("DROP EVENT TRIGGER hold")
		d.await(d.admin(), unchanged)
	}
}

func TestAMigrationThatIsKilledLeavesTheStoreAsItWas(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.earlierStore()
	d.killMigrations("count(*) = 9 AND to_regclass('oncesig_gateway_jobs_ended') IS NULL FROM oncesig_gateway_jobs")
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	s.wantEarlierJobs()
}

func TestAStoreThatAnEarlierReleaseFoundRestoredWaitsForItsOwner(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.earlierStore("UPDATE oncesig_gateway_jobs SET path = 'lost' WHERE namespace = ''")
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	s.refuses("after the migration", store.ErrLost.Error())
	d.must(store.AcceptLoss(t.Context(), s.cfg))
	s.wantEarlierJobs()
}

func TestADumpFromBeforeTheUpgradeTakesNoLostJob(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.earlierStore()
	d.tool("pg_dump", "--clean", "-f", "dump")
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	s.want("1:", "ours", offer("new", "", "1", ""))
	d.tool("psql", "-f", "dump")
	s.refuses("once it is restored", "jobs migrate")
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	s.another().refuses("once it is migrated again", store.ErrLost.Error())
}

// The messages are those with which release 0.7.0 began, ended and read a job, pruned, made the store and accepted a loss.
func TestAnEarlierReleaseFindsNoStoreInAMigratedOne(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.earlierStore()
	d.must(store.Migrate(t.Context(), d.address(postgresPort)))
	d.execute("CREATE TABLE before AS TABLE oncesig_gateway_jobs")
	for message := range strings.SplitSeq(d.unpack("jobs-0.7.0-messages.gz"), "\x00") {
		db := d.admin()
		_, _ = db.Exec(message)
		d.must(db.Close())
	}
	d.await(d.admin(), "NOT EXISTS ((TABLE before EXCEPT TABLE oncesig_gateway_jobs) UNION (TABLE oncesig_gateway_jobs EXCEPT TABLE before))")
	// Each believes a reply only if it finds this row.
	d.await(d.admin(), "NOT EXISTS (SELECT FROM oncesig_gateway_jobs WHERE namespace = '')")
}

func TestMakingAStoreTakesTheRightsThatTheManualNames(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.execute("CREATE ROLE gateway LOGIN", "REVOKE CREATE ON SCHEMA public FROM PUBLIC", "CREATE DATABASE oncesig OWNER gateway")
	address := d.address(postgresPort) + " user=gateway"
	if _, err := store.Create(t.Context(), config.Jobs{Postgres: address}); !strings.Contains(fmt.Sprint(err), "the database's owner") {
		t.Errorf("in another's database it gave %v", err)
	}
	makeStore(t, config.Jobs{Postgres: address + " dbname=oncesig"}).race("owner", 2, false)

	s := d.makeStore(postgresPort)
	d.execute("GRANT SELECT, INSERT, UPDATE ON oncesig_gateway_jobs TO gateway")
	s.cfg.Postgres = address
	s.another().race("granted", 2, false)
	d.execute("GRANT DELETE ON oncesig_gateway_jobs TO gateway")
	if pruned, err := store.Prune(t.Context(), s.cfg, "ours", 0, false); pruned != 2 {
		t.Errorf("pruning forgot %d jobs: %v", pruned, err)
	}
}

func TestAStoreThatIsRestoredInPartTakesNoJob(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.want("1: 1:end", "ours", offer("open", "", "1", ""), offer("ended", "", "1", "end"))
	d.tool("pg_dump", "--clean", "-f", "whole")
	for _, part := range [][]string{
		{"--exclude-table-data=*_open"}, {"--exclude-table-data=*_ended"}, {"--exclude-table-data=*_twins"}, {"--section=pre-data", "--section=data"},
	} {
		d.tool("pg_dump", append(part, "--clean", "-f", "part")...)
		d.tool("psql", "-f", "part")
		s.refuses(fmt.Sprint(part), store.ErrForeign.Error())
		d.tool("psql", "-f", "whole")
	}
	s.want("1: 1:end", "ours", offer("open", "", "2", ""), offer("ended", "", "2", ""))
}

// Each partition goes back in turn, past a job that is open and past one that has ended. Only two have jobs to lose.
func TestEndedJobsThatAreRestoredByThemselvesTakeNoLostJob(t *testing.T) {
	t.Parallel()
	for server, start := range map[string]func() *database{
		"checksums": func() *database { return startCheckedPostgres(t) }, "twins": func() *database { return startPostgres(t) },
	} {
		d := start()
		s := d.makeStore(postgresPort)
		d.await(d.admin(), "count(*) = 4 FROM pg_partition_tree('oncesig_gateway_jobs') WHERE isleaf")
		for part, hasJobs := range map[string]bool{"open": true, "ended": true, "twins": false, "state": false} {
			for _, end := range []string{"", "end"} {
				name, partition := server+" "+part+" "+end, "oncesig_gateway_jobs_"+part
				s.want("1:end", "ours", offer("before "+name, "", "1", "end"))
				d.tool("pg_dump", "--data-only", "-t", partition, "-f", "part")
				s.want("1:"+end, "ours", offer(name, "", "1", end))
				d.execute("TRUNCATE " + partition)
				d.tool("psql", "-f", "part")
				if !hasJobs {
					s.want("1:"+end, "ours", offer(name, "", "2", ""))
					continue
				}
				if got, err := s.another().try("ours", offer(name, "", "2", "")); !errors.Is(err, store.ErrLost) {
					t.Fatalf("%s: the job gave %q and %v", name, got, err)
				}
				d.must(store.AcceptLoss(t.Context(), s.cfg))
			}
		}
		d.crash()
	}
}

// A try whose reply was lost may commit after a later one, and so leave its writer a second row.
func TestAWriterWithTwoRowsGoesOn(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t)
	s := d.makeStore(postgresPort)
	for n := range 12 {
		s.want("1:end", "ours", offer(fmt.Sprint("job", n), "", "1", "end"))
		d.execute(`INSERT INTO oncesig_gateway_jobs (kind, namespace, name) SELECT DISTINCT ON (kind, namespace) kind, namespace, name || '\x00'
FROM oncesig_gateway_jobs WHERE length(namespace) = 16 ORDER BY kind, namespace, name DESC`)
	}
}

// spoil stops the server, and changes the file of a table or index.
func (d *database) spoil(relation string, change func([]byte) []byte) {
	var path string
	d.must(d.admin().QueryRow("SELECT pg_relation_filepath('" + relation + "')").Scan(&path))
	d.must(d.command(d.bin+"/pg_ctl", "stop", "-D", "data").Run())
	pages, err := os.ReadFile(d.dir + "/data/" + path)
	d.must(err)
	changed := change(bytes.Clone(pages))
	if bytes.Equal(pages, changed) {
		d.Fatalf("%s is as it was", relation)
	}
	d.must(os.WriteFile(d.dir+"/data/"+path, changed, 0o600))
	d.startFrom("data", "", postgresPort)
}

func TestDamageInAServerWithNoChecksumsHidesAndChangesNoJob(t *testing.T) {
	t.Parallel()
	flip := func(text string) func([]byte) []byte {
		flipped := []byte(text)
		flipped[len(flipped)-1] ^= 2
		return func(pages []byte) []byte { return bytes.ReplaceAll(pages, []byte(text), flipped) }
	}
	dropRow := func(pages []byte) []byte { // a pointer has its row's place in 15 bits, two flags, and its length
		for at := 24; at < int(binary.LittleEndian.Uint16(pages[12:])); at += 4 {
			if pointer := binary.LittleEndian.Uint32(pages[at:]); bytes.Contains(pages[pointer&0x7fff:][:pointer>>17], []byte("payout")) {
				pages[at+1] ^= 0x80
			}
		}
		return pages
	}
	for name, c := range map[string]struct {
		relation, end string
		change        func([]byte) []byte
	}{
		"an ended job's name in the index": {"_pkey", "end", flip("payout")},
		"an open job's name in the index":  {"_open_pkey", "", flip("payout")},
		"an ended job's row":               {"_ended", "end", dropRow},
		"a closed job's ID":                {"_open", "", flip("stamp#")},
	} {
		t.Run(name, func(t *testing.T) {
			d := startPostgres(t)
			s := d.makeStore(postgresPort)
			s.want("stamp#1:"+c.end, "ours", offer("payout", "", "stamp#1", c.end))
			d.spoil("oncesig_gateway_jobs"+c.relation, c.change)
			for _, w := range []store.Write{offer("payout", "", "2", ""), {Name: "payout"}} {
				if got, err := s.try("ours", w); err == nil {
					t.Errorf("it gave %q", got)
				}
			}
			s.want("1:", "ours", offer("another", "", "1", ""))
			if strings.HasSuffix(c.relation, "_pkey") {
				d.execute("REINDEX TABLE oncesig_gateway_jobs")
				s.want("stamp#1:"+c.end, "ours", offer("payout", "", "2", ""))
			}
		})
	}
}

func TestDamageInAServerWithNoChecksumsHidesNoJobOfSQLStore(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	db := d.open("postgres", postgresPort)
	d.must(d.startSwap(t.Context(), db, "payout-before-the-upgrade")())
	d.execute("DROP FUNCTION oncesig_jobs_twin CASCADE", "DROP TABLE oncesig_jobs_twins")
	d.must(d.startSwap(t.Context(), db, "pruned")())
	d.execute("CREATE ROLE worker LOGIN", "GRANT SELECT, INSERT, UPDATE, DELETE ON oncesig_jobs TO worker")
	worker, err := sql.Open("pgx", d.address(postgresPort)+" user=worker")
	d.must(err)
	defer worker.Close()
	d.must(d.startSwap(t.Context(), worker, "payout-after")())
	_, err = worker.Exec("DELETE FROM oncesig_jobs WHERE job = 'pruned'")
	d.must(err)
	d.spoil("oncesig_jobs_pkey", func(pages []byte) []byte { return bytes.ReplaceAll(pages, []byte("payout"), []byte("payouv")) })
	for _, job := range []string{"payout-before-the-upgrade", "payout-after"} {
		if id, err := d.swap(worker, job, "", "second"); !strings.Contains(fmt.Sprint(err), "damaged") {
			t.Errorf("%s got the ID %q and %v", job, id, err)
		}
	}
	if id, err := d.swap(worker, "pruned", "", "second"); id != "second" {
		t.Errorf("a pruned job got the ID %q and %v", id, err)
	}
}

// The second gateway's insert has found no ended job, and waits for the first's row, which then ends.
func TestAJobThatEndsWhileItIsBegunAgainHasOneRow(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t)
	s, admin := d.makeStore(postgresPort), d.admin()
	s.want("1:", "ours", offer("a", "", "1", ""))
	d.execute("DELETE FROM oncesig_gateway_jobs_twins WHERE name = 'a'") // as if the insert had begun before the job
	ending, err := admin.Begin()
	d.must(err)
	_, err = ending.Exec("UPDATE oncesig_gateway_jobs SET kind = 'ended', outcome = 'end', checksum = '' WHERE name = 'a';" + sumAgain)
	d.must(err)
	got := make(chan string)
	go func() { got <- fmt.Sprint(s.try("ours", offer("a", "", "2", ""))) }()
	d.await(admin, "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock')")
	if d.must(ending.Commit()); <-got != "[1:end] <nil>" {
		t.Error("the job began again")
	}
}

// Each write follows a row that has since moved, and whose place another job has.
func TestAWriteFindsItsJobWhereverItsRowHasGone(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t)
	s := d.makeStore(postgresPort)
	var begins, ends []store.Write
	for n := range 20 {
		begins, ends = append(begins, offer(fmt.Sprint(n), "", "1", "")), append(ends, offer(fmt.Sprint(n), "1", "1", fmt.Sprint("end", n)))
	}
	rows, err := s.Swap(t.Context(), "ours", begins)
	d.must(err)
	for n := range ends {
		ends[n].Follow(&rows[n])
	}
	s.want("1:end0", "ours", ends[0])
	d.execute("VACUUM FULL oncesig_gateway_jobs")
	s.want("1:end1 1:end10", "ours", ends[1], ends[10])
	for n := range ends {
		if n > 1 && n != 10 {
			s.want("1:", "ours", store.Write{Name: fmt.Sprint(n)})
		}
	}
}

func TestEndedJobsMayBeSplitByTime(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t)
	s := d.makeStore(postgresPort)
	first := s.race("first", 100, false)
	d.execute(`DO $$ BEGIN ALTER TABLE oncesig_gateway_jobs DETACH PARTITION oncesig_gateway_jobs_ended;
CREATE TABLE generations PARTITION OF oncesig_gateway_jobs FOR VALUES IN ('ended') PARTITION BY RANGE (written);
ALTER TABLE generations ATTACH PARTITION oncesig_gateway_jobs_ended FOR VALUES FROM (MINVALUE) TO (now());
CREATE TABLE young PARTITION OF generations (PRIMARY KEY (namespace, name)) DEFAULT; END $$`)
	if second := s.race("second", 200, false); second[99] != first[99] || second[100] != "second:second" {
		t.Errorf("got %q and %q", second[99], second[100])
	}
	d.await(d.admin(), "count(*) = 100 FROM young WHERE request_id <> ''")
	if pruned, err := store.Prune(t.Context(), s.cfg, "ours", 0, false); pruned != 200 {
		t.Errorf("pruning forgot %d jobs: %v", pruned, err)
	}
}

// Each connection makes its plans while the table is empty, and known to be.
func TestNoTransactionReadsMoreRowsAsTheTableGrows(t *testing.T) {
	t.Parallel()
	d := startPostgres(t, "autovacuum=off")
	s := d.makeStore(postgresPort)
	d.execute("VACUUM ANALYZE")
	const rounds, jobs = 20, 100
	for round := range rounds {
		for _, step := range [][2]string{{"", ""}, {"1", "end"}, {"", ""}} {
			writes := make([]store.Write, jobs)
			for n := range writes {
				writes[n] = offer(fmt.Sprint(round, " ", n), step[0], "1", step[1])
			}
			_, err := s.Swap(t.Context(), "ours", writes)
			d.must(err)
		}
	}
	s.Close() // so that the server publishes its counts
	d.await(d.admin(), fmt.Sprintf("n_tup_ins >= %d FROM pg_stat_user_tables WHERE relname = 'oncesig_gateway_jobs_ended'", rounds*jobs))
	var read int
	d.must(d.admin().QueryRow("SELECT (SELECT sum(seq_tup_read) FROM pg_stat_user_tables) + sum(idx_tup_read) FROM pg_stat_user_indexes").Scan(&read))
	if read > 8*rounds*jobs {
		t.Errorf("%d jobs read %d rows", rounds*jobs, read)
	}
}

func TestOrdinaryUseOfSQLiteStopsNoJob(t *testing.T) {
	t.Parallel()
	sqlite, err := exec.LookPath("sqlite3")
	need(t, "install Debian's sqlite3", err)
	s := makeFileStore(t)
	first := s.race("first", 300, false)
	for _, script := range []string{
		`sqlite3 "$1" VACUUM`, `sqlite3 "$1" ANALYZE`, `sqlite3 "$1" REINDEX`, `sqlite3 "$1" 'PRAGMA journal_mode = WAL; CREATE TABLE scratch (a)'`,
		`sqlite3 "$1" 'PRAGMA page_size = 8192; PRAGMA auto_vacuum = FULL; VACUUM'`, `sqlite3 "$1" ".backup '$1.2'" && mv "$1.2" "$1"`,
		`sqlite3 "$1" "VACUUM INTO '$1.2'" && mv "$1.2" "$1"`, `sqlite3 "$1" .dump | sqlite3 "$1.2" && mv "$1.2" "$1"`,
	} {
		if out, err := exec.Command("sh", "-c", script, "-", s.cfg.File).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, out)
		}
		if again := s.race("second", 300, false); fmt.Sprint(again) != fmt.Sprint(first) {
			t.Fatalf("after %s, the jobs are %.20q", script, again)
		}
	}

	ctx, leave := context.WithCancel(t.Context())
	shell := exec.CommandContext(ctx, sqlite, s.cfg.File)
	typed, typeErr := shell.StdinPipe()
	shown, showErr := shell.StdoutPipe()
	s.must(errors.Join(typeErr, showErr, shell.Start()))
	defer func() { leave(); _ = shell.Wait() }()
	_, typeErr = io.WriteString(typed, "BEGIN; SELECT count(*) FROM jobs;\n") // which holds its lock
	_, showErr = shown.Read(make([]byte, 1))
	s.must(errors.Join(typeErr, showErr))
	s.soon("1:", offer("beside an open shell", "", "1", ""))

	s.must(exec.Command(sqlite, s.cfg.File, "DELETE FROM jobs WHERE key = CAST('ours' || char(0) || '7' AS BLOB)").Run())
	s.refuses("with a job deleted", store.ErrDamaged.Error())
}

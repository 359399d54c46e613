package interop_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/caller/job/durable"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/trust/mark"
)

// address is for a gateway that reaches the database at a port.
func (d *database) address(port int) string {
	return fmt.Sprintf("user=test dbname=postgres sslmode=disable host=%s port=%d", d.dir, port)
}

// admin connects once the server is up.
func (d *database) admin() *sql.DB { return d.open("postgres", postgresPort, "SELECT") }

func (d *database) execute(statements ...string) {
	d.Helper()
	admin := d.admin()
	for _, statement := range statements {
		_, err := admin.Exec(statement)
		d.must(err)
	}
}

// jobStore is a store that has been made, and one gateway's use of it.
type jobStore struct {
	testing.TB
	*store.Store
	cfg     config.Jobs
	witness *witness
}

// witness is parties that learn each mark at once.
type witness struct {
	marks sync.Map
	found atomic.Pointer[[]mark.Mark]
	crowd int
}

func (w *witness) Required() (marks []mark.Mark) {
	for _, m := range w.marks.Range {
		marks = append(marks, m.(mark.Mark)) //nolint:forcetypeassert // it holds nothing else
	}
	return marks
}

func (w *witness) Confirmed(own mark.Mark, _ []mark.Mark) { w.marks.Store(own.Writer, own) }

func (w *witness) Found(marks []mark.Mark) { w.found.Store(&marks) }

func (w *witness) Hurried() bool { return false }

func (w *witness) Crowd() int { return w.crowd }

func makeStore(t testing.TB, cfg config.Jobs) jobStore {
	t.Helper()
	var err error
	cfg.ID, err = store.Create(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return openStore(t, cfg)
}

// openStore is a gateway that knows of no mark.
func openStore(t testing.TB, cfg config.Jobs) jobStore {
	return jobStore{TB: t, cfg: cfg, witness: &witness{}}.another()
}

// another is a new gateway, with the same parties.
func (s jobStore) another() jobStore {
	opened, err := store.Open(s.cfg, s.witness, nil)
	s.must(err)
	s.Cleanup(opened.Close)
	s.Store = opened
	return s
}

func (s jobStore) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (d *database) makeStore(port int) jobStore {
	d.open("postgres", port, "SELECT")
	return makeStore(d.TB, config.Jobs{Postgres: d.address(port)})
}

func makeFileStore(t testing.TB) jobStore {
	return makeStore(t, config.Jobs{File: filepath.Join(t.TempDir(), "jobs.db")})
}

func inEachStore(t *testing.T, test func(*testing.T, jobStore)) {
	t.Parallel()
	t.Run("file", func(t *testing.T) { test(t, makeFileStore(t)) })
	t.Run("postgres with checksums", func(t *testing.T) { test(t, startCheckedPostgres(t).makeStore(postgresPort)) })
	t.Run("postgres behind a pooler", func(t *testing.T) {
		d := startPostgres(t, "default_transaction_isolation=serializable", "standard_conforming_strings=off", "bytea_output=escape")
		d.startPooler(3)
		test(t, d.makeStore(poolerPort))
	})
}

func offer(name, was, id, end string) store.Write {
	return store.Write{Name: name, Was: was, Next: store.Row{State: job.State{Digest: [32]byte{1}, ID: id, End: []byte(end)}, Key: [32]byte{2}, Path: "é"}}
}

// try returns each row as ID:END.
func (s jobStore) try(namespace string, writes ...store.Write) (shown []string, _ error) {
	rows, err := s.Swap(s.Context(), namespace, writes)
	for _, row := range rows {
		if row.ID != "" && (row.Digest[0] != 1 || row.Key[0] != 2 || row.Path != "é") {
			s.Errorf("a row came back as %+v", row)
		}
		if row.Fault != nil {
			err, row.ID = row.Fault, "!"
		}
		shown = append(shown, row.ID+":"+string(row.End))
	}
	return shown, err
}

func (s jobStore) want(want, namespace string, writes ...store.Write) {
	s.Helper()
	if got, err := s.try(namespace, writes...); strings.Join(got, " ") != want {
		s.Fatalf("want %q, got %q and %v", want, got, err)
	}
}

// refuses checks a write and a read.
func (s jobStore) refuses(what, why string) {
	s.Helper()
	for _, w := range []store.Write{offer("new", "", "id", ""), {Name: "new"}} {
		if got, err := s.try("ours", w); err == nil || !strings.Contains(err.Error(), why) {
			s.Errorf("%s: got %q and %v", what, got, err)
		}
	}
}

func TestTheFirstWriteToAJobWins(t *testing.T) {
	inEachStore(t, func(_ *testing.T, s jobStore) {
		const name = `'); $$ {"a",} \x00 %s NULL 鍵`
		s.want(":", "ours", store.Write{Name: name})
		s.want("1:", "ours", offer(name, "", "1", ""))
		s.want("1:", "ours", offer(name, "", "rival", ""))
		s.want("2:", "ours", offer(name, "1", "2", ""))
		s.want("2:", "ours", offer(name, "1", "1", "of an earlier ID"))
		s.want("2:first", "ours", offer(name, "2", "2", "first"))
		s.want("2:first", "ours", offer(name, "2", "2", "second"))
		s.want("2:first", "ours", offer(name, "2", "3", ""))
		s.want("9:", "theirs", offer(name, "", "9", ""))
		s.want("2:first 7: 7: :", "ours", store.Write{Name: name}, offer("b", "", "7", ""), offer("b", "", "8", ""), store.Write{Name: "a"})
		if got, err := s.try("ours", offer("b", "", "rival", ""), offer("b", "7", "7", "first"), offer("b", "7", "7", "second")); err != nil || got[1] != "7:first" || got[2] != got[1] {
			s.Errorf("writes behind one that changes nothing gave %q and %v", got, err)
		}
	})
}

func TestAJobMayEndAsItBeginsOrAfterItWasPruned(t *testing.T) {
	inEachStore(t, func(_ *testing.T, s jobStore) {
		s.want("1:", "ours", offer("begun", "", "1", ""))
		s.want("1: 2:end", "ours", offer("begun", "", "1", "end"), offer("new", "", "2", "end"))
		s.want("2:end", "ours", offer("new", "", "2", "another"))
		s.want("3:end 4:", "ours", offer("pruned", "3", "3", "end"), offer("pruned too", "3", "4", ""))
		s.want("3:end 4:", "ours", store.Write{Name: "pruned"}, store.Write{Name: "pruned too"})
	})
}

func TestGatewaysThatRaceInAnyOrderAgree(t *testing.T) {
	inEachStore(t, func(t *testing.T, first jobStore) {
		const jobs = 500
		var racing sync.WaitGroup
		ends := make([][]string, 6)
		for i := range ends {
			s := first.another()
			racing.Go(func() { ends[i] = s.race(fmt.Sprint("gateway", i), jobs, i%2 == 0) })
		}
		racing.Wait()
		for i := range ends {
			if len(ends[i]) != jobs || !slices.Equal(ends[i], ends[0]) {
				t.Errorf("gateway %d got %.20q", i, ends[i])
			}
		}
	})
}

// Each commit takes long enough for a gateway to want a second connection.
func TestAGatewayNeedsOneConnectionAndInACrowdTakesNoMore(t *testing.T) {
	t.Parallel()
	d := startCheckedPostgres(t, "commit_delay=30000", "commit_siblings=0", "autovacuum=off")
	first := d.makeStore(postgresPort)
	d.execute("CREATE ROLE gateway LOGIN CONNECTION LIMIT 1", "GRANT SELECT, INSERT, UPDATE ON oncesig_gateway_jobs TO gateway")
	first.cfg.Postgres += " user=gateway"
	load := func(name string, gateways ...jobStore) {
		var calls sync.WaitGroup
		for n := range 40 {
			for _, s := range gateways {
				calls.Go(func() {
					if _, err := s.try("ours", offer(fmt.Sprint(name, n), "", "1", "")); err != nil {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			time.Sleep(5 * time.Millisecond)
		}
		calls.Wait()
	}
	alone := first.another()
	load("with one connection", alone)
	alone.Close()

	d.execute("ALTER ROLE gateway CONNECTION LIMIT -1")
	first.witness.crowd = 99
	load("in a crowd", first.another(), first.another(), first.another())
	d.await(d.admin(), "count(*) = 3 FROM pg_stat_activity WHERE usename = 'gateway'")
}

// race begins and ends some jobs, and returns their ends in the order of their numbers.
func (s jobStore) race(who string, jobs int, backwards bool) []string {
	writes := make([]store.Write, jobs)
	for n := range writes {
		writes[n] = offer(fmt.Sprint(n), "", who, "")
	}
	if backwards {
		slices.Reverse(writes)
	}
	begun, err := s.try("ours", writes...)
	for n, row := range begun {
		id, _, _ := strings.Cut(row, ":")
		writes[n] = offer(writes[n].Name, id, id, who)
	}
	ends, endErr := s.try("ours", writes...)
	if err != nil || endErr != nil {
		s.Error(err, endErr)
	}
	if backwards {
		slices.Reverse(ends)
	}
	return ends
}

func TestPruningLeavesOnlyTheNamesOfOneNamespacesOldJobs(t *testing.T) {
	inEachStore(t, func(t *testing.T, s jobStore) {
		const jobs = 2500 // which takes several transactions
		s.race("old", jobs, false)
		s.want("kept:", "ours2", offer("0", "", "kept", ""))
		s.want("1: 1:end", "ours", offer("unfinished", "", "1", ""), offer(store.ContentMark, "", "1", "end"))
		for _, c := range []struct {
			age  time.Duration
			want int
		}{{time.Hour, 0}, {0, jobs + 2}, {0, 0}} {
			if got, err := store.Prune(t.Context(), s.cfg, "ours", c.age, false); got != c.want || err != nil {
				t.Errorf("pruning at the age %v forgot %d: %v", c.age, got, err)
			}
		}
		if _, err := store.Prune(t.Context(), s.cfg, "", 0, false); err == nil {
			t.Error("the store's identity was pruned")
		}
		foreign := s.cfg
		foreign.ID = "another"
		if _, err := store.Prune(t.Context(), foreign, "ours2", 0, false); !errors.Is(err, store.ErrForeign) {
			t.Errorf("pruning another's store gave %v", err)
		}
		if _, err := s.try("ours", store.Write{Name: "0"}); !errors.Is(err, store.ErrPruned) {
			t.Errorf("a pruned job gave %v", err)
		}
		s.want("!: !: !: 2:", "ours", offer("1", "", "2", ""), offer("2", "", "2", "end"), offer("unfinished", "1", "1", "end"), offer(store.ContentMark, "", "2", ""))
		if _, names := s.listed(store.Span{Until: store.EndOfTime, Limit: 10}); names != "" {
			t.Errorf("a listing has %q", names)
		}
		for _, c := range []struct {
			age  time.Duration
			want int
		}{{time.Hour, 0}, {0, jobs + 2}, {0, 0}} {
			if got, err := store.Prune(t.Context(), s.cfg, "ours", c.age, true); got != c.want || err != nil {
				t.Errorf("at the age %v, %d were forgotten: %v", c.age, got, err)
			}
		}
		s.want(": 2:", "ours", store.Write{Name: "0"}, offer("unfinished", "", "2", ""))
		s.want("kept:", "ours2", store.Write{Name: "0"})
	})
}

func TestAStoreKeepsItsIdentityAndServesNoOther(t *testing.T) {
	inEachStore(t, func(t *testing.T, s jobStore) {
		s.want("1:", "ours", offer("a", "", "1", ""))
		if again := makeStore(t, s.cfg); again.cfg.ID != s.cfg.ID {
			t.Error("making the store again changed its identity")
		}
		cfg := s.cfg
		cfg.ID = "another"
		foreign := openStore(t, cfg)
		foreign.refuses("another's store", store.ErrForeign.Error())
		if _, err := foreign.try("ours", offer("a", "1", "1", "end")); err == nil || foreign.Space("ours") == s.Space("ours") {
			t.Errorf("another's store passes for this one: %v", err)
		}
		s.want("1: :", "ours", store.Write{Name: "a"}, store.Write{Name: "new"})
	})
}

func TestMakingAStoreAgainAsAnotherUserHidesNone(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	d.execute("CREATE ROLE gateway LOGIN", "CREATE SCHEMA AUTHORIZATION gateway", "GRANT SELECT, INSERT, UPDATE ON oncesig_gateway_jobs TO gateway")
	if again := makeStore(t, config.Jobs{Postgres: s.cfg.Postgres + " user=gateway"}); again.cfg.ID != s.cfg.ID {
		t.Error("it made a second store in front of the first")
	}
}

func TestACheckFailsForADatabaseThatTakesNoWrite(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	cfg := d.makeStore(postgresPort).cfg
	cfg.Postgres += " user=gateway"
	d.execute("CREATE ROLE gateway LOGIN")
	for _, spoil := range []string{
		"REVOKE INSERT ON oncesig_gateway_jobs FROM gateway", "REVOKE UPDATE ON oncesig_gateway_jobs FROM gateway",
		"ALTER ROLE gateway SET default_transaction_read_only = on",
	} {
		d.execute("GRANT SELECT, INSERT, UPDATE ON oncesig_gateway_jobs TO gateway")
		d.must(store.Check(t.Context(), cfg))
		if d.execute(spoil); store.Check(t.Context(), cfg) == nil {
			t.Errorf("it passed after %s", spoil)
		}
	}
}

func TestAFileThatIsLostOrDamagedIsNoFreshStart(t *testing.T) {
	t.Parallel()
	for what, spoil := range map[string]func(jobStore) error{
		"deleted":   func(s jobStore) error { return os.Remove(s.cfg.File) },
		"emptied":   func(s jobStore) error { return os.Truncate(s.cfg.File, 0) },
		"cut short": func(s jobStore) error { return os.Truncate(s.cfg.File, 3*int64(os.Getpagesize())) },
		"garbage":   func(s jobStore) error { return os.WriteFile(s.cfg.File, bytes.Repeat([]byte("x"), 1<<16), 0o600) },
		"made anew": func(s jobStore) error {
			defer makeStore(t, s.cfg)
			return os.Remove(s.cfg.File)
		},
	} {
		s := makeFileStore(t)
		s.race("first", 200, false)
		whole, err := os.ReadFile(s.cfg.File)
		if err := errors.Join(err, spoil(s)); err != nil {
			t.Fatal(err)
		}
		s.refuses(what, "")
		if err := os.WriteFile(s.cfg.File, whole, 0o600); err != nil {
			t.Fatal(err)
		}
		s.want("first:first", "ours", store.Write{Name: "0"})
	}
}

func TestADatabaseThatIsEmptiedIsNoFreshStart(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	for _, statement := range []string{"TRUNCATE oncesig_gateway_jobs", "DELETE FROM oncesig_gateway_jobs", "DROP TABLE oncesig_gateway_jobs"} {
		s := d.makeStore(postgresPort)
		s.want("1:", "ours", offer("a", "", "1", ""))
		d.execute(statement)
		s.refuses(statement, store.ErrForeign.Error())
		makeStore(t, s.cfg).want(":", "ours", store.Write{Name: "new"})
		s.refuses(statement+", and made anew", store.ErrForeign.Error())
	}
}

func TestAGatewayRefusesADatabaseThatMayForget(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	for _, part := range []string{"open", "ended", "twins", "state"} {
		d.execute("ALTER TABLE oncesig_gateway_jobs_" + part + " SET UNLOGGED")
		s.refuses("an unlogged table", durable.ErrUnlogged.Error())
		d.execute("ALTER TABLE oncesig_gateway_jobs_" + part + " SET LOGGED")
	}
	d.crash()
	d.start("fsync=off")
	d.admin()
	s.refuses("no fsync", durable.ErrNoFsync.Error())
}

func TestAGatewaysJobOutlivesACrashWithAsynchronousCommits(t *testing.T) {
	t.Parallel()
	d := startPostgres(t, "synchronous_commit=off", "wal_writer_delay=10s")
	s := d.makeStore(postgresPort)
	s.want(":", "ours", store.Write{Name: "so that it is enrolled"})
	d.execute("CHECKPOINT")
	s.want("first:", "ours", offer("a", "", "first", ""))
	d.crash()
	d.start()
	d.admin()
	s.want("first:", "ours", offer("a", "", "second", "")) // though its connection is broken
}

func TestAGatewayShowsNothingThatTheStandbyLacks(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	admin := d.admin()
	var stalled atomic.Bool
	d.relay(1, postgresPort, func([]byte) bool { return !stalled.Load() })
	d.copyForStandby(1)
	d.launch(d.bin+"/postgres", "-h", "", "-k", d.dir, "-p", "2", "-D", "standby")
	d.execute("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
	d.await(admin, "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	s.want("1:", "ours", offer("a", "", "1", ""))

	d.open("postgres", 2, "SELECT")
	if got, err := openStore(t, config.Jobs{ID: s.cfg.ID, Postgres: d.address(2)}).try("ours", store.Write{Name: "a"}); err == nil {
		t.Errorf("the standby itself gave %q", got)
	}

	stalled.Store(true)
	var calls sync.WaitGroup
	refused := func(w store.Write) {
		calls.Go(func() {
			if got, err := s.try("ours", w); err == nil {
				t.Errorf("it gave %q", got)
			}
		})
	}
	refused(store.Write{Name: "signed where the standby was promoted"})
	d.await(admin, "coalesce((SELECT bool_or(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'), false)")
	calls.Wait()
	refused(offer("a", "1", "1", "signature"))
	d.await(admin, "coalesce((SELECT bool_or(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'), false)"+
		" OR EXISTS (SELECT FROM oncesig_gateway_jobs WHERE outcome <> '')")
	d.await(admin, "EXISTS (SELECT FROM oncesig_gateway_jobs WHERE outcome <> '')")
	refused(store.Write{Name: "a"})
	calls.Wait()
}

// loseReplies is relay, but for a link that breaks once the server has done what loses has picked out.
func (d *database) loseReplies(port int, loses func(sent []byte) bool) {
	listener, err := net.Listen("unix", fmt.Sprintf("%s/.s.PGSQL.%d", d.dir, port))
	d.must(err)
	context.AfterFunc(d.Context(), func() { listener.Close() })
	pass := func(to, from net.Conn, goesOn func([]byte) bool) {
		defer to.Close()
		for read := make([]byte, 1<<16); ; {
			n, err := from.Read(read)
			if err != nil || !goesOn(read[:n]) {
				return
			}
			_, _ = to.Write(read[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("unix", fmt.Sprintf("%s/.s.PGSQL.%d", d.dir, postgresPort))
			if err != nil {
				near.Close()
				continue
			}
			var lost atomic.Bool
			go pass(near, far, func([]byte) bool { return !lost.Load() })
			go pass(far, near, func(sent []byte) bool {
				lost.CompareAndSwap(false, loses(sent))
				return true
			})
		}
	}()
}

// BenchmarkJobStore makes the two writes of each new job, under random names, with no cluster.
func BenchmarkJobStore(b *testing.B) {
	stores := map[string]jobStore{
		"file":     makeFileStore(b),
		"postgres": startCheckedPostgres(b, "shared_buffers=1GB", "max_wal_size=8GB").makeStore(postgresPort),
	}
	for kind, s := range stores {
		b.Run(kind+"/alone", func(b *testing.B) { timeStore(b, s.Store, 1, 1) })
		b.Run(kind+"/batches", func(b *testing.B) { timeStore(b, s.Store, 8, 200) })
	}
}

func timeStore(b *testing.B, s *store.Store, workers, batch int64) {
	id := strings.Repeat("i", 84)
	var begun atomic.Int64
	var working sync.WaitGroup
	for range workers {
		working.Go(func() {
			for begun.Add(batch)-batch < int64(b.N) {
				var begins, ends []store.Write
				for range batch {
					name := rand.Text()
					begins = append(begins, offer(name, "", id, ""))
					ends = append(ends, offer(name, id, id, id[:64]))
				}
				_, beginErr := s.Swap(b.Context(), "ours", begins)
				_, endErr := s.Swap(b.Context(), "ours", ends)
				if err := errors.Join(beginErr, endErr); err != nil {
					b.Error(err)
				}
			}
		})
	}
	working.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
}

package interop_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/client/sqlstore"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/mark"
)

func (d *database) tool(name string, args ...string) {
	if out, err := d.command(d.bin+"/"+name, append([]string{"-h", d.dir, "-U", "test", "-d", "postgres"}, args...)...).CombinedOutput(); err != nil {
		d.Fatalf("%v: %s", err, out)
	}
}

// startFrom replaces the server. It turns fsync on only after recovery, which would sync a thousand files.
func (d *database) startFrom(data, host string, port int) {
	d.crash()
	d.crash = d.startAt(data, host, port)
}

func (d *database) startBeside(data string, port int) { d.startAt(data, "", port) }

func (d *database) startAt(data, host string, port int) (crash func()) {
	d.must(os.WriteFile(d.dir+"/"+data+"/postgresql.auto.conf", []byte("fsync = off\n"), 0o600))
	crash = d.launch(d.bin+"/postgres", "-h", host, "-k", d.dir, "-p", fmt.Sprint(port), "-D", data)
	d.open("postgres", port, "ALTER SYSTEM RESET fsync")
	d.await(d.open("postgres", port, "SELECT pg_reload_conf()"), "current_setting('fsync') = 'on'")
	return crash
}

// takeOver puts the copy in the server's place, at its address.
func (d *database) takeOver() { d.startFrom("standby", "", postgresPort) }

func (d *database) copyFiles() {
	d.copyForStandby(postgresPort)
	d.must(os.Remove(d.dir + "/standby/standby.signal"))
}

func TestADatabaseThatMayHaveLostJobsWaitsForItsOwner(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		copy, goBack func(*database)
	}{
		"an asynchronous standby": {func(d *database) { d.copyForStandby(postgresPort) }, func(d *database) {
			d.takeOver()
			d.execute("SELECT pg_promote()")
		}},
		"a dump of the rows alone": {func(d *database) { d.tool("pg_dump", "--data-only", "-f", "dump") }, func(d *database) {
			d.execute("TRUNCATE oncesig_jobs, oncesig_gateway_jobs")
			d.tool("psql", "-f", "dump")
		}},
		"a dump": {func(d *database) { d.tool("pg_dump", "--clean", "-f", "dump") }, func(d *database) { d.tool("psql", "-f", "dump") }},
	} {
		t.Run(name, func(t *testing.T) {
			d := startPostgres(t)
			s, db := d.makeStore(postgresPort), d.open("postgres", postgresPort)
			s.want("1:", "ours", offer("kept", "", "1", ""))
			d.execute("VACUUM FULL FREEZE oncesig_jobs, oncesig_gateway_jobs")
			c.copy(d)
			s.want("1:", "ours", offer("new", "", "1", ""))
			d.must(d.startSwap(t.Context(), db, "job")())
			c.goBack(d)

			db = d.open("postgres", postgresPort)
			s = s.another()
			s.refuses("the gateways' store", store.ErrLost.Error())
			if id, err := d.swap(db, "job", "", "second"); !strings.Contains(fmt.Sprint(err), "AcceptLoss") {
				t.Errorf("a worker's job got the ID %q and %v", id, err)
			}

			d.must(store.AcceptLoss(t.Context(), s.cfg))
			s.want("1: 2:", "ours", offer("kept", "", "2", ""), offer("later", "", "2", ""))
			d.must(sqlstore.New(db).AcceptLoss(t.Context()))
			d.must(d.startSwap(t.Context(), db, "later")())
		})
	}
}

func TestOnlyAServerThatRecoversAtANewAddressIsDoubtedBySQLStore(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t)
	d := startPostgres(t, fmt.Sprint("port=", port), "listen_addresses=127.0.0.1")
	d.open("postgres", port)
	swapAt := func(host string) error {
		db, err := sql.Open("postgres", d.address(port)+" host="+host)
		d.must(err)
		defer db.Close()
		_, err = d.swap(db, "job", "", "first")
		return err
	}
	d.must(swapAt("127.0.0.1"))
	d.startFrom("data", "127.0.0.1", port)
	d.must(swapAt("127.0.0.1"))
	d.must(d.command(d.bin+"/pg_ctl", "stop", "-D", "data").Run())
	d.startFrom("data", "127.0.0.2", port)
	d.must(swapAt("127.0.0.2"))

	d.copyForStandby(port)
	d.must(os.Remove(d.dir + "/standby/standby.signal"))
	for _, when := range []string{"at first", "after a clean restart"} {
		d.startFrom("standby", "127.0.0.3", port)
		if err := swapAt("127.0.0.3"); !strings.Contains(fmt.Sprint(err), "AcceptLoss") {
			t.Errorf("%s, a standby that was not promoted gave %v", when, err)
		}
		d.must(d.command(d.bin+"/pg_ctl", "stop", "-D", "standby").Run())
	}
}

func TestADatabaseThatHasLostNothingGoesOnByItself(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t)
	d := startPostgres(t, fmt.Sprint("port=", port), "listen_addresses=127.0.0.1")
	s := d.makeStore(port)
	s.cfg.Postgres += " host=127.0.0.1,127.0.0.2,127.0.0.3"
	s = s.another()
	s.want("1:", "ours", offer("kept", "", "1", ""))
	goesOn := func() {
		t.Helper()
		s.want("1:", "ours", offer("kept", "", "2", ""))
		s.another().want("1:", "ours", offer("kept", "", "2", ""))
	}
	d.startFrom("data", "127.0.0.2", port) // a crash, and a new address
	goesOn()

	d.copyForStandby(port) // a switchover, after which an idle gateway has gone on trying the old server
	s.watch()
	d.await(d.open("postgres", port, "SELECT"), "max(written) > '"+time.Now().Format(time.RFC3339Nano)+"' FROM oncesig_gateway_jobs_open")
	d.startFrom("standby", "127.0.0.3", port)
	d.open("postgres", port, "SELECT pg_promote()")
	goesOn()

	d.tool("pg_dump", "-p", fmt.Sprint(port), "--clean", "-f", "dump") // as pg_upgrade does
	d.tool("psql", "-p", fmt.Sprint(port), "-f", "dump")
	s.soon("1:", offer("kept", "", "2", ""))
}

func TestAFileThatHasLostNothingMayBeCopiedElsewhere(t *testing.T) {
	t.Parallel()
	s, files := makeFileStore(t), shell{T: t}
	s.want("1:", "ours", offer("kept", "", "1", ""))
	whole := files.read(s.cfg.File)
	s.cfg.File += ".copy"
	files.write(s.cfg.File, string(whole))
	s.another().want("1:", "ours", offer("kept", "", "2", ""))
}

// inEachRestoredStore gives a gateway's store a job, and then puts back the files that it had before.
func inEachRestoredStore(t *testing.T, test func(*testing.T, jobStore)) {
	t.Parallel()
	t.Run("file", func(t *testing.T) {
		s := makeFileStore(t)
		files := shell{T: t}
		earlier := files.read(s.cfg.File)
		s.want("1:", "ours", offer("new", "", "1", ""))
		files.write(s.cfg.File, string(earlier))
		test(t, s)
	})
	t.Run("postgres", func(t *testing.T) {
		d := startPostgres(t, "autovacuum=off")
		s := d.makeStore(postgresPort)
		d.copyFiles()
		s.want("1:", "ours", offer("new", "", "1", ""))
		d.takeOver()
		test(t, s)
	})
}

func TestAGatewayThatSeesItsStoreGoBackStopsThemAll(t *testing.T) {
	inEachRestoredStore(t, func(t *testing.T, s jobStore) {
		for range 2 { // since a refusal must not take the store past the mark
			s.refuses("the gateway that ran throughout", store.ErrLost.Error())
		}
		openStore(t, s.cfg).refuses("one that has heard no party", store.ErrLost.Error())
		if err := store.Check(t.Context(), s.cfg); !errors.Is(err, store.ErrLost) {
			t.Errorf("the check gave %v", err)
		}
		s.must(store.AcceptLoss(t.Context(), s.cfg))
		s.want(": 2:", "ours", store.Write{Name: "new"}, offer("later", "", "2", ""))
	})
}

func TestAStoreThatIsRestoredWithItsGatewaysTakesNoLostJob(t *testing.T) {
	inEachRestoredStore(t, func(t *testing.T, s jobStore) {
		openStore(t, s.cfg).race("a gateway that has heard no party, whose commits must hide no loss", 1, false)
		s = s.another()
		s.refuses("a gateway that has only the parties' word", store.ErrLost.Error())
		s.must(store.AcceptLoss(t.Context(), s.cfg))
		s.want("2:", "ours", offer("later", "", "2", ""))
		s.another().want("2:", "ours", offer("later", "", "3", ""))
	})
}

func TestALossMayBeAcceptedBeforeAnyGatewayHasSeenIt(t *testing.T) {
	inEachRestoredStore(t, func(t *testing.T, s jobStore) {
		s.must(store.AcceptLoss(t.Context(), s.cfg))
		s.another().want("2:", "ours", offer("later", "", "2", ""))
	})
}

func TestAnAcceptedLossExcusesNoLaterOneWhateverTheClockSays(t *testing.T) {
	inEachStore(t, func(t *testing.T, s jobStore) {
		ahead := mark.Mark{Writer: mark.Writer{1}, Number: 1, Time: time.Now().Add(time.Hour).UnixMicro()}
		s.witness.Confirmed(ahead, nil)
		s.refuses("with a mark from a clock that was ahead", store.ErrLost.Error())
		s.must(store.AcceptLoss(t.Context(), s.cfg))
		s.want("1:", "ours", offer("a", "", "1", ""))

		for _, m := range s.witness.Required() {
			if m != ahead {
				m.Number++ // as another copy would have made it
				s.witness.Confirmed(m, nil)
			}
		}
		s.another().refuses("with a mark from after the acceptance", store.ErrLost.Error())
	})
}

func TestAStoreThatLacksWhatAGatewayOnlyReadIsRefused(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	writer := d.makeStore(postgresPort)
	d.tool("pg_dump", "--clean", "-f", "dump")
	writer.want("1:", "ours", offer("new", "", "1", ""))
	reader := openStore(t, writer.cfg)
	reader.want("1:", "ours", store.Write{Name: "new"})
	d.tool("psql", "-f", "dump")
	reader.another().refuses("a gateway that has only read the job", store.ErrLost.Error())
}

// The first copy takes a transaction, whose reply is lost. The gateway sends it again, and reaches the second.
func TestNoTwoCopiesGetOneMark(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	var loses atomic.Bool
	d.loseReplies(1, func([]byte) bool { return loses.Load() })
	s.cfg.Postgres += fmt.Sprintf(" host=%[1]s,%[1]s port=1,2", d.dir)
	s = s.another()
	s.want(":", "ours", store.Write{Name: "so that it has a connection"})
	d.copyFiles()
	d.startBeside("standby", 2)
	loses.Store(true)
	s.want("1:", "ours", offer("a", "", "1", ""))
	s.cfg.Postgres = d.address(postgresPort)
	s.another().refuses("the first copy", store.ErrLost.Error())
}

func TestOfTwoPrimariesTheOneWhoseLossIsAcceptedFencesTheOther(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	first := d.makeStore(postgresPort)
	d.copyFiles()
	d.startBeside("standby", 2)
	second := first
	second.cfg.Postgres = d.address(2)
	second = second.another()
	first.want("1:", "ours", offer("new", "", "1", ""))
	second.refuses("the copy that came second", store.ErrLost.Error())
	first.want("1:", "ours", offer("new", "", "2", ""))
	d.must(store.AcceptLoss(t.Context(), second.cfg))
	second.want("2:", "ours", offer("new", "", "2", ""))
	first.refuses("the other", store.ErrLost.Error())
}

func TestADumpLoadsIntoATableThatHasJustBeenMade(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	db := d.open("postgres", postgresPort)
	d.must(d.startSwap(t.Context(), db, "job")())
	for _, empty := range []string{"DROP TABLE oncesig_jobs", "TRUNCATE oncesig_jobs", "DELETE FROM oncesig_jobs"} {
		d.tool("pg_dump", "--data-only", "-f", "dump")
		d.execute(empty, sqlstore.Schema)
		d.tool("psql", "-f", "dump")
		if id, err := d.swap(db, "job", "", "second"); !strings.Contains(fmt.Sprint(err), "AcceptLoss") {
			t.Errorf("after %s, the job got the ID %q and %v", empty, id, err)
		}
		d.must(sqlstore.New(db).AcceptLoss(t.Context()))
		if id, err := d.swap(db, "job", "", "second"); id != "first" {
			t.Errorf("once that was accepted, it got %q and %v", id, err)
		}
	}
}

// soon is want, once the store answers.
func (s jobStore) soon(want string, w store.Write) {
	s.Helper()
	for end := time.Now().Add(testcluster.Patience); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if _, err := s.try("ours", w); err == nil {
			break
		}
	}
	s.want(want, "ours", w)
}

func TestAnIdleGatewayStopsAStoreThatHasGoneBack(t *testing.T) {
	inEachRestoredStore(t, func(t *testing.T, s jobStore) {
		s = s.another()
		s.watch()
		s.awaitHealth(store.ErrLost)
		openStore(t, s.cfg).refuses("a gateway that saw nothing", store.ErrLost.Error())
	})
}

func TestRefusedTransactionsTakeNoStorePastAMark(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	d.copyFiles()
	s.want("1:", "ours", offer("new", "", "1", ""))
	d.crash()
	d.crash = d.launch(d.bin+"/postgres", "-F", "-h", "", "-k", d.dir, "-D", "standby")
	d.admin()
	for range 4 {
		s.refuses("with fsync off", "")
	}
	d.takeOver()
	s.refuses("with fsync on again", store.ErrLost.Error())
}

func TestAGatewayLeavesAHostThatLacksItsJobs(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	d.copyFiles()
	s.want("1:", "ours", offer("new", "", "1", ""))
	d.launch(d.bin+"/postgres", "-F", "-h", "", "-k", d.dir, "-p", "1", "-D", "standby")
	d.open("postgres", 1, "SELECT")
	s.cfg.Postgres += fmt.Sprintf(" host=%[1]s,%[1]s port=1,%d", d.dir, postgresPort)
	s.another().soon("1:", offer("new", "", "2", ""))
	if err := store.Check(t.Context(), s.cfg); err != nil && !errors.Is(err, store.ErrSlow) {
		t.Errorf("the gateway signs, and the check gives %v", err)
	}
}

func TestAStoreIsVerifiedOnlyIfItHasEveryMark(t *testing.T) {
	inEachStore(t, func(t *testing.T, s jobStore) {
		s.want("1:", "ours", offer("a", "", "1", ""))
		s.another().want("1:", "ours", offer("b", "", "1", ""))
		s.must(s.Verify(t.Context(), "ours"))
		s.witness.Confirmed(mark.Mark{Writer: mark.Writer{9}, Number: 1, Time: time.Now().UnixMicro()}, nil)
		if err := s.Verify(t.Context(), "ours"); !errors.Is(err, store.ErrLost) {
			t.Errorf("with another copy's mark it gave %v", err)
		}
	})
}

func TestATransactionSaysHowFarEachWriterHasCome(t *testing.T) {
	t.Parallel()
	theirs := startPostgres(t).makeStore(postgresPort)
	theirs.want("1:", "ours", offer("a", "", "1", ""))
	ours := openStore(t, theirs.cfg)
	ours.witness.Confirmed(theirs.witness.Required()[0], nil)
	theirs.want("1:", "ours", offer("b", "", "1", ""))
	latest := theirs.witness.Required()[0]
	probing, stop := context.WithCancel(t.Context())
	defer stop()
	go theirs.Watch(probing)
	for first := theirs.witness.found.Load(); theirs.witness.found.Load() == first; { // until a probe has raised only the open partition's number
		time.Sleep(10 * time.Millisecond)
	}
	for _, transact := range []func(){func() { ours.must(ours.Verify(t.Context(), "ours")) }, func() { ours.want("1:", "ours", offer("c", "", "1", "")) }} {
		if transact(); (*ours.witness.found.Load())[0].Number != latest.Number {
			t.Errorf("it found %v, and the writer's last mark is %v", *ours.witness.found.Load(), latest)
		}
	}
}

package interop_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/client/sqlstore"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func (d *database) tool(name string, args ...string) {
	if out, err := d.command(d.bin+"/"+name, append([]string{"-h", d.dir, "-U", "test", "-d", "postgres"}, args...)...).CombinedOutput(); err != nil {
		d.Fatalf("%v: %s", err, out)
	}
}

// startFrom replaces the server. It turns fsync on only after recovery, which would sync a thousand files.
func (d *database) startFrom(data, host string, port int) {
	d.crash()
	d.must(os.WriteFile(d.dir+"/"+data+"/postgresql.auto.conf", []byte("fsync = off\n"), 0o600))
	d.crash = d.launch(d.bin+"/postgres", "-h", host, "-k", d.dir, "-p", fmt.Sprint(port), "-D", data)
	d.open("postgres", port, "ALTER SYSTEM RESET fsync")
	d.await(d.open("postgres", port, "SELECT pg_reload_conf()"), "current_setting('fsync') = 'on'")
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

func TestOnlyAServerThatRecoversAtANewAddressIsDoubted(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t)
	d := startPostgres(t, fmt.Sprint("port=", port), "listen_addresses=127.0.0.1")
	cfg := d.makeStore(port).cfg
	at := func(host string) jobStore {
		d.open("postgres", port, "SELECT")
		return openStore(t, config.Jobs{ID: cfg.ID, Note: cfg.Note, Postgres: cfg.Postgres + " host=" + host})
	}
	start := func(data, host string) jobStore {
		d.startFrom(data, host, port)
		return at(host)
	}
	at("127.0.0.1").want("1:", "ours", offer("kept", "", "1", ""))
	start("data", "127.0.0.1,127.0.0.9")
	_ = store.Check(t.Context(), at("127.0.0.9").cfg) // as doctor does, which must stop nobody
	at("127.0.0.1").want("1:", "ours", offer("kept", "", "2", ""))
	d.must(d.command(d.bin+"/pg_ctl", "stop", "-D", "data").Run())
	s := start("data", "127.0.0.2")
	s.want("1:", "ours", offer("kept", "", "2", ""))

	files := shell{T: t}
	note := string(files.read(cfg.Note))
	d.copyForStandby(port)
	d.must(os.Remove(d.dir + "/standby/standby.signal"))
	s.want("1:", "ours", offer("new", "", "1", ""))
	files.write(cfg.Note, note) // so that only the address shows the loss
	s = start("standby", "127.0.0.3")
	s.refuses("a standby that was not promoted", store.ErrLost.Error())
	d.must(d.command(d.bin+"/pg_ctl", "stop", "-D", "standby").Run())
	s = start("standby", "127.0.0.3")
	s.refuses("that standby after a clean restart", store.ErrLost.Error())
	d.must(store.AcceptLoss(t.Context(), s.cfg))
	s.want("1:", "ours", offer("kept", "", "2", ""))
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
		s.refuses("the gateway that ran throughout", store.ErrLost.Error())
		s.another().refuses("one that starts later", store.ErrLost.Error())
		if err := store.AcceptLoss(t.Context(), s.cfg); err != nil {
			t.Fatal(err)
		}
		s.want("2:", "ours", offer("later", "", "2", ""))
	})
}

func TestAStoreWhoseFilesAreRestoredWithNoGatewayRunningTakesNoLostJob(t *testing.T) {
	inEachRestoredStore(t, func(t *testing.T, s jobStore) {
		if err := store.Check(t.Context(), s.cfg); !errors.Is(err, store.ErrLost) {
			t.Errorf("the check gave %v", err)
		}
		s = openStore(t, s.cfg)
		s.refuses("a gateway that has been restarted", store.ErrLost.Error())
		if err := store.AcceptLoss(t.Context(), s.cfg); err != nil {
			t.Fatal(err)
		}
		s.want("2:", "ours", offer("later", "", "2", ""))
		openStore(t, s.cfg).want("2:", "ours", offer("later", "", "3", ""))
	})
}

func TestADumpFromBeforeTheUpgradeTakesNoLostJob(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	writer := d.makeStore(postgresPort)
	d.execute("UPDATE oncesig_gateway_jobs SET path = ''") // as 0.6.0 leaves it
	d.tool("pg_dump", "--clean", "-f", "dump")
	writer.want("1:", "ours", offer("new", "", "1", ""))
	reader := writer.another()
	reader.want("1:", "ours", store.Write{Name: "new"})
	d.tool("psql", "-f", "dump")
	openStore(t, reader.cfg).refuses("a gateway that has only read the job", store.ErrLost.Error())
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

func TestAnUpdateOfEveryRowStopsJobsUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.want("1:", "ours", offer("kept", "", "1", ""))
	d.execute("UPDATE oncesig_gateway_jobs SET earlier_request_ids = NULL WHERE namespace <> ''")
	s.want("1:", "ours", offer("kept", "", "2", ""))
	d.execute("UPDATE oncesig_gateway_jobs SET earlier_request_ids = NULL")
	s.refuses("after the update", "accept-loss")
	d.must(store.AcceptLoss(t.Context(), s.cfg))
	s.want("1: 2:", "ours", offer("kept", "", "2", ""), offer("later", "", "2", ""))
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

func TestAServerThatHasStartedAnewWaitsForTheGatewaysThatKnewIt(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	first := d.makeStore(postgresPort)
	second, kept := first.another(), offer("kept", "", "1", "")
	first.want("1:", "ours", kept)
	second.want("1:", "ours", kept)

	d.startFrom("data", "", postgresPort)
	first.another().refuses("a gateway with no note", store.ErrUnwitnessed.Error())
	if got, err := first.try("ours", kept); err == nil {
		t.Errorf("it gave %q before the other gateway could object", got)
	}
	second.want("1:", "ours", kept)
	first.want("1:", "ours", kept)
	first.another().want("1:", "ours", kept)

	d.startFrom("data", "", postgresPort)
	first.soon("1:", kept) // though the others never come

	d.startFrom("data", "", postgresPort)
	d.must(store.AcceptLoss(t.Context(), first.cfg))
	first.another().want("1:", "ours", kept)
}

func TestAnIdleGatewayStopsAStoreThatHasGoneBack(t *testing.T) {
	inEachRestoredStore(t, func(t *testing.T, s jobStore) {
		s = openStore(t, s.cfg)
		s.watch()
		s.awaitHealth(store.ErrLost)
		s.another().refuses("a gateway that saw nothing", store.ErrLost.Error())
	})
}

func TestAGatewayGivesNoRowThatItCannotNote(t *testing.T) {
	t.Parallel()
	cfg, files := makeFileStore(t).cfg, shell{T: t}
	dir := t.TempDir() + "/later"
	cfg.Note = dir + "/note"
	s := openStore(t, cfg)
	s.refuses("with nowhere to write", "jobs.note")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	s.want("1:", "ours", offer("a", "", "1", ""))
	note := string(files.read(cfg.Note))
	files.write(cfg.Note, strings.Replace(note, "commits 0", "commits 1", 1))
	s = openStore(t, cfg)
	s.refuses("with a damaged note", "damaged")
	files.write(cfg.Note, note)
	s.want("1:", "ours", offer("a", "", "2", ""))
}

func TestRefusedTransactionsTakeNoStorePastANote(t *testing.T) {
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

func TestAnotherGatewaysJobsTakeNoFilePastANote(t *testing.T) {
	t.Parallel()
	s, files := makeFileStore(t), shell{T: t}
	earlier := files.read(s.cfg.File)
	s.want("1:", "ours", offer("new", "", "1", ""))
	files.write(s.cfg.File, string(earlier))
	s.another().race("another", 1, false)
	s.refuses("the gateway that noted the job", store.ErrLost.Error())
}

func TestANoteCountsThoughItComesLateOrAnotherStoreWasUsed(t *testing.T) {
	t.Parallel()
	s, files := makeFileStore(t), shell{T: t}
	earlier := string(files.read(s.cfg.File))
	s.want("1:", "ours", offer("new", "", "1", ""))
	note := string(files.read(s.cfg.Note))

	files.write(s.cfg.File, earlier)
	early := s.another()
	early.want(":", "ours", store.Write{Name: "before its volume is mounted"})
	files.write(early.cfg.Note, note)
	early.refuses("as the note appears", "")
	early.refuses("after that", store.ErrLost.Error())

	files.write(s.cfg.File, earlier)
	other := makeFileStore(t).cfg
	other.Note = s.cfg.Note
	openStore(t, other).want("1:", "ours", offer("elsewhere", "", "1", ""))
	openStore(t, s.cfg).refuses("back from another store", store.ErrLost.Error())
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
	openStore(t, s.cfg).soon("1:", offer("new", "", "2", ""))
	if err := store.Check(t.Context(), s.cfg); err != nil && !errors.Is(err, store.ErrSlow) {
		t.Errorf("the gateway signs, and the check gives %v", err)
	}
}

// restoreLater backs some files up, and returns a function that puts them back as an archiver does.
func restoreLater(t *testing.T, paths ...string) func() {
	if born, _ := exec.Command("stat", "-c", "%W", paths[0]).Output(); len(born) < 4 {
		t.Skip("this file system does not say when a file was made")
	}
	archive := t.TempDir() + "/backup.tar"
	tar := func(args ...string) {
		if out, err := exec.Command("tar", append([]string{"-P", "-f", archive}, args...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	tar(append([]string{"-c"}, paths...)...)
	return func() {
		time.Sleep(20 * time.Millisecond) // files' times go by the kernel's tick
		tar("-x")
	}
}

func TestAFileFromABackupTakesNoLostJobWhateverTheNotes(t *testing.T) {
	t.Parallel()
	s := makeFileStore(t)
	s.want("1:", "ours", offer("kept", "", "1", ""))
	restore := restoreLater(t, s.cfg.File, s.cfg.Note)
	s.want("1:", "ours", offer("new", "", "1", ""))
	restore()
	s.another().refuses("a gateway with no note", store.ErrLost.Error())
	s = openStore(t, s.cfg)
	s.refuses("one whose note went back too", store.ErrLost.Error())
	moved := s.cfg
	moved.File += ".moved"
	if err := errors.Join(store.AcceptLoss(t.Context(), s.cfg), os.Rename(s.cfg.File, moved.File)); err != nil {
		t.Fatal(err)
	}
	openStore(t, moved).want("1: 2:", "ours", offer("kept", "", "2", ""), offer("later", "", "2", ""))
}

func TestANoteFromABackupVouchesForNoServer(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	s := d.makeStore(postgresPort)
	s.want("1:", "ours", offer("kept", "", "1", ""))
	restoreLater(t, s.cfg.Note)()
	s = openStore(t, s.cfg)
	s.want("1:", "ours", offer("kept", "", "2", "")) // a gateway may move while the server runs

	d.copyFiles()
	restore := restoreLater(t, s.cfg.Note)
	s.want("1:", "ours", offer("new", "", "1", ""))
	d.takeOver()
	restore()
	for range 2 {
		s = openStore(t, s.cfg)
		s.refuses("with the note and the server from one backup", store.ErrUnwitnessed.Error())
	}
	d.must(store.AcceptLoss(t.Context(), s.cfg))
	s.want("1: 2:", "ours", offer("kept", "", "2", ""), offer("later", "", "2", ""))
	d.takeOver()
	openStore(t, s.cfg).want("2:", "ours", offer("later", "", "3", ""))
}

// The files are overwritten in place, which leaves them as a snapshot of their volume would.
func TestAStoreThatIsRestoredWithEveryNoteTakesNoLostJob(t *testing.T) {
	t.Parallel()
	s, files := makeFileStore(t), shell{T: t}
	s.want("1:", "ours", offer("kept", "", "1", ""))
	jobs, note := files.read(s.cfg.File), files.read(s.cfg.Note)
	s.want("1:", "ours", offer("new", "", "1", ""))
	files.write(s.cfg.File, string(jobs))
	files.write(s.cfg.Note, string(note))
	var fault error
	if got, err := openStore(t, s.cfg).try("ours", offer("new", "", "2", "")); err == nil {
		fault = fmt.Errorf("the job has begun again as %q", got)
	}
	known.Bug(t, "job-store-restored-with-no-witness", fault)
}

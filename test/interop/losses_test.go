package interop_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"keelway.example/oncesig/client/sqlstore"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/testing/known"
)

func (d *database) tool(name string, args ...string) {
	if out, err := d.command(d.bin+"/"+name, append([]string{"-h", d.dir, "-U", "test", "-d", "postgres"}, args...)...).CombinedOutput(); err != nil {
		d.Fatalf("%v: %s", err, out)
	}
}

// takeOver puts the copy in the server's place, at its address.
func (d *database) takeOver() {
	d.crash()
	d.must(os.Rename(d.dir+"/data", d.dir+"/lost"))
	d.must(os.Rename(d.dir+"/standby", d.dir+"/data"))
	d.start()
	d.admin()
}

func (d *database) copyFiles() {
	d.copyForStandby(postgresPort)
	d.must(os.Remove(d.dir + "/standby/standby.signal"))
}

func TestADatabaseThatMayHaveLostJobsWaitsForItsOwner(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		copy, goBack func(*database)
		port         int
	}{
		"an asynchronous standby": {func(d *database) { d.copyForStandby(postgresPort) }, func(d *database) {
			d.takeOver()
			d.execute("SELECT pg_promote()")
		}, postgresPort},
		"a standby at another port that is not promoted": {(*database).copyFiles, func(d *database) {
			d.crash()
			d.launch(d.bin+"/postgres", "-h", "", "-k", d.dir, "-p", "2", "-D", "standby")
		}, 2},
		"a dump": {func(d *database) { d.tool("pg_dump", "--clean", "-f", "dump") }, func(d *database) { d.tool("psql", "-f", "dump") }, postgresPort},
	} {
		t.Run(name, func(t *testing.T) {
			d := startPostgres(t)
			s, db := d.makeStore(postgresPort), d.open("postgres", postgresPort)
			s.want("1:", "ours", offer("kept", "", "1", ""))
			c.copy(d)
			s.want("1:", "ours", offer("new", "", "1", ""))
			d.must(d.startSwap(t.Context(), db, "job")())
			c.goBack(d)

			db, s.cfg.Postgres = d.open("postgres", c.port), d.address(c.port)
			s = openStore(t, s.cfg)
			s.refuses("the gateways' store", "jobs accept-loss")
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
		s.refuses("the gateway that ran throughout", "jobs accept-loss")
		openStore(t, s.cfg).refuses("one that starts later", "jobs accept-loss")
		if err := store.AcceptLoss(t.Context(), s.cfg); err != nil {
			t.Fatal(err)
		}
		s.want("2:", "ours", offer("later", "", "2", ""))
	})
}

func TestAStoreWhoseFilesAreRestoredWithNoGatewayRunningTakesNoLostJob(t *testing.T) {
	inEachRestoredStore(t, func(t *testing.T, s jobStore) {
		var fault error
		if got, err := openStore(t, s.cfg).try("ours", offer("new", "", "2", "")); err == nil {
			fault = fmt.Errorf("the job has begun again as %q", got)
		}
		known.Bug(t, "restored-job-store-signs-again", fault)
	})
}

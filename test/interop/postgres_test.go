package interop_test

import (
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "github.com/lib/pq"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/client/sqlstore"
)

// These ports only name Unix sockets in a database's own directory.
const postgresPort, poolerPort = 5432, 6432

var drivers = []string{"postgres", "pgx"}

// database is a PostgreSQL server of a test's own.
type database struct {
	testing.TB
	bin, dir string
	owner    *syscall.Credential
	crash    func()
}

func (d *database) must(err error) {
	if d.Helper(); err != nil {
		d.Fatal(err)
	}
}

// startPostgres has no checksums before version 18.
func startPostgres(t testing.TB, settings ...string) *database {
	return startPostgresWith(t, "--no-sync", settings)
}

func startCheckedPostgres(t testing.TB, settings ...string) *database {
	return startPostgresWith(t, "--data-checksums", settings)
}

func startPostgresWith(t testing.TB, option string, settings []string) *database {
	servers, _ := filepath.Glob("/usr/lib/postgresql/*/bin/postgres")
	if len(servers) == 0 {
		need(t, "install Debian's postgresql", exec.ErrNotFound)
	}
	dir, err := os.MkdirTemp("", "postgres")
	d := &database{TB: t, bin: filepath.Dir(servers[0]), dir: dir}
	d.must(err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	if os.Geteuid() == 0 { // which it refuses to run as
		d.owner = &syscall.Credential{Uid: 65534, Gid: 65534}
		d.must(os.Chown(dir, int(d.owner.Uid), int(d.owner.Gid)))
	}
	if out, err := d.command(d.bin+"/initdb", "--no-sync", option, "-E", "UTF8", "--locale", "C", "-U", "test", "-D", "data").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	d.start(settings...)
	return d
}

func (d *database) command(path string, args ...string) *exec.Cmd {
	cmd := exec.Command(path, args...)
	cmd.Dir, cmd.SysProcAttr = d.dir, &syscall.SysProcAttr{Credential: d.owner}
	return cmd
}

// launch returns a function that ends the process at once, as in a crash.
func (d *database) launch(path string, args ...string) func() {
	cmd := d.command(path, args...)
	d.must(cmd.Start())
	end := sync.OnceFunc(func() { _, _ = cmd.Process.Signal(syscall.SIGQUIT), cmd.Wait() })
	d.Cleanup(end)
	return end
}

func (d *database) start(settings ...string) {
	args := []string{"-h", "", "-k", d.dir, "-D", "data"}
	for _, setting := range settings {
		args = append(args, "-c", setting)
	}
	d.crash = d.launch(d.bin+"/postgres", args...)
}

// open connects, once the server is up, and runs the schema, which is sqlstore's unless another is given.
func (d *database) open(driver string, port int, schema ...string) *sql.DB {
	db, err := sql.Open(driver, fmt.Sprintf("user=test dbname=postgres sslmode=disable host=%s port=%d", d.dir, port))
	d.must(err)
	d.Cleanup(func() { db.Close() })
	db.SetMaxOpenConns(16)
	db.SetMaxIdleConns(16)
	for end := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if _, err = db.Exec(append(schema, sqlstore.Schema)[0]); err == nil || time.Now().After(end) {
			d.must(err)
			return db
		}
	}
}

func (d *database) startPooler(servers int) {
	d.open("postgres", postgresPort)
	d.startPoolerTo(postgresPort, servers)
}

func (d *database) startPoolerTo(port, servers int) (crash func()) {
	const pooler = "/usr/sbin/pgbouncer"
	_, err := os.Stat(pooler)
	need(d, "install Debian's pgbouncer", err)
	d.must(os.WriteFile(d.dir+"/pooler.ini", fmt.Appendf(nil, "[databases]\npostgres = host=%[1]s port=%[2]d user=test\n[pgbouncer]\nunix_socket_dir = %[1]s\n"+
		"auth_type = any\npool_mode = transaction\ndefault_pool_size = %[3]d\nignore_startup_parameters = extra_float_digits\n", d.dir, port, servers), 0o644))
	return d.launch(pooler, "-q", "pooler.ini")
}

func (d *database) swap(db *sql.DB, job string, was, next client.RequestID) (client.RequestID, error) {
	state, err := sqlstore.New(db).Swap(d.Context(), job, was, client.JobState{RequestID: next})
	return state.RequestID, err
}

func TestAJobOutlivesACrashWithAsynchronousCommits(t *testing.T) {
	t.Parallel()
	d := startPostgres(t, "synchronous_commit=off", "wal_writer_delay=10s")
	db := d.open("postgres", postgresPort)
	_, err := db.Exec("CHECKPOINT")
	d.must(err)
	_, err = d.swap(db, "job", "", "first")
	d.must(err)
	d.crash()
	d.start()
	if id, err := d.swap(d.open("postgres", postgresPort), "job", "", "second"); id != "first" {
		t.Errorf("after the crash the job has the ID %q: %v", id, err)
	}
}

func TestADatabaseThatMayForgetIsRefused(t *testing.T) {
	t.Parallel()
	unlogged := startPostgres(t)
	for cause, db := range map[string]*sql.DB{
		"fsync":    startPostgres(t, "fsync=off").open("postgres", postgresPort),
		"unlogged": unlogged.open("postgres", postgresPort, sqlstore.Schema+"; ALTER TABLE oncesig_jobs SET UNLOGGED"),
	} {
		if _, err := unlogged.swap(db, "job", "", "first"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", cause, err)
		}
	}
}

// Each starts from the table of release 0.2.0, which racing workers must bring up to date.
func TestWorkersAgreeBehindAPoolerAtAnyIsolationLevel(t *testing.T) {
	t.Parallel()
	const released = `DROP TABLE IF EXISTS oncesig_jobs;
		CREATE TABLE oncesig_jobs (job text PRIMARY KEY, digest bytea NOT NULL, request_id text NOT NULL, signature bytea NOT NULL);
		INSERT INTO oncesig_jobs VALUES ('0', decode(repeat('00', 32), 'hex'), 'released', '')`
	d := startPostgres(t, "default_transaction_isolation=serializable")
	d.startPooler(3)
	for _, driver := range drivers {
		db := d.open(driver, poolerPort, released)
		for job := range 30 {
			var workers sync.WaitGroup
			ids, errs := make([]client.RequestID, 8), make([]error, 8)
			for i := range ids {
				workers.Go(func() { ids[i], errs[i] = d.swap(db, fmt.Sprint(job), "", client.RequestID(fmt.Sprint("by ", i))) })
			}
			workers.Wait()
			for i := range ids {
				if errs[i] != nil || ids[i] != ids[0] || (ids[i] == "released") != (job == 0) {
					t.Fatalf("with %s, job %d has the IDs %q: %v", driver, job, ids, errs[i])
				}
			}
		}
	}
}

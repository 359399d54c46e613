// sqlstore "always refuses a restored dump, until you call AcceptLoss". The table is emptied with DELETE, a program starts and runs sqlstore.Schema, and a data-only dump is loaded.
// Each job must then give its first outcome, or be refused. CONTROL=1 empties it with TRUNCATE. Needs Go and PostgreSQL.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin -D pg/d`);
const servers = [], postgres = (name, port) => (servers[servers.length] = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${port}`, "-k", "", "-h", "127.0.0.1"], { cwd: dir }));
const sql = (text, port = pgPort) => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", "127.0.0.1", "-p", `${port}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
const address = (port = pgPort) => `host=127.0.0.1 port=${port} dbname=postgres user=admin sslmode=disable`;
const stopServers = () => Promise.all(servers.filter((s) => alive(s.pid)).map((s) => { const ended = ending(s, 10000); s.kill("SIGQUIT"); return ended; }));
fs.writeFileSync(`${dir}/worker.go`, `package main
import ("context"; "database/sql"; "fmt"; "os"; "keelway.example/oncesig/client"; "keelway.example/oncesig/client/sqlstore"; _ "github.com/jackc/pgx/v5/stdlib")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
  db, ctx := must(sql.Open("pgx", os.Args[2])), context.Background()
  if os.Args[1] == "migrate" { must(db.Exec(sqlstore.Schema)); return }
  c := must(client.New(client.Config{Coordinators: os.Args[3:4], Access: client.Access{Token: os.Args[4]}}))
  for i := range 20 {
    job := client.Job{ID: fmt.Sprint("payout-", i), Key: must(client.ParseKeyID(os.Args[5])), Message: []byte("pay 5")}
    if os.Args[1] == "first" && i >= 15 { fmt.Println(must(c.CancelJob(ctx, sqlstore.New(db), job)).Outcome); continue }
    if signature, err := c.SignJob(ctx, sqlstore.New(db), job); err != nil { fmt.Println("refused") } else { fmt.Printf("%x\\n", signature) }
  }
}`);
const built = spawnSync("go", ["build", "-o", `${dir}/worker`, `${dir}/worker.go`], { encoding: "utf8", cwd: process.env.SDK });
if (built.status !== 0) throw new Error(`go build: ${built.stderr}`);
await start("--coordinators", "1");
postgres("d", pgPort);
if (!(await until(30, () => sql("SELECT 1") === "1"))) throw new Error("PostgreSQL did not start");
const work = (what, db) => { const r = spawnSync(`${dir}/worker`, [what, `${address()} dbname=${db}`, c.coordinators[0].url, c.token, c.key], { encoding: "utf8" }); if (r.status !== 0) throw new Error(r.stderr); return r.stdout.trim().split("\n"); };
work("migrate", "postgres");
const before = work("first", "postgres"), to = `-h 127.0.0.1 -p ${pgPort} -U admin`;
sh(`${pgBin}/pg_dump ${to} --data-only postgres > dump`);
sql(process.env.CONTROL ? "TRUNCATE oncesig_jobs" : "DELETE FROM oncesig_jobs");
work("migrate", "postgres");
const copied = sh(`${pgBin}/psql ${to} postgres < dump >/dev/null; echo "exit $?;"`);
const after = work("again", "postgres"), wrong = before.filter((end, i) => after[i] !== "refused" && after[i] !== end), revived = wrong.filter((end) => end === "never_signed").length;
await stopServers();
finish(wrong.length ? 1 : 0, `${wrong.length ? "FAULT" : "held"}: ${wrong.length - revived} of 15 signed jobs got a second signature, ${revived} of 5 never_signed jobs were signed, ${after.filter((end) => end === "refused").length} were refused; the copy gave ${copied.replace(/\s+/g, " ")}`);

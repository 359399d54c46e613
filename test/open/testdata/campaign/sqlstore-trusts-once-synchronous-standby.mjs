// docs/jobs.md: after `pg_promote`, jobs are refused "if `synchronous_standby_names` was empty", with no note. A synchronous standby goes down, and the setting is emptied so that
// commits go on, as Patroni and pg_auto_failover do. SignJob signs one job, and CancelJob cancels another. The primary dies, and the standby returns and is promoted.
// Both jobs should be refused until AcceptLoss. CONTROL=1 empties the setting, and signs a job, before the standby goes. Needs Go and PostgreSQL.
fs.writeFileSync(`${dir}/worker.go`, `package main
import ("context"; "database/sql"; "fmt"; "os"; "time"; _ "github.com/lib/pq"; "keelway.example/oncesig/client"; "keelway.example/oncesig/client/sqlstore")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
  c, db := must(client.New(client.Config{Coordinators: os.Args[1:2], Access: client.Access{Token: os.Args[2]}, Timeout: 10 * time.Second})), must(sql.Open("postgres", os.Args[4]))
  defer c.Close()
  job, ctx := client.Job{ID: os.Args[6], Key: must(client.ParseKeyID(os.Args[3])), Message: []byte("pay 5")}, context.Background()
  switch os.Args[5] {
  case "schema": must(db.Exec(sqlstore.Schema))
  case "sign": if signature, err := c.SignJob(ctx, sqlstore.New(db), job); err == nil { fmt.Printf("signature %x", signature[:8]) } else { fmt.Print(err) }
  case "cancel": fmt.Print(must(c.CancelJob(ctx, sqlstore.New(db), job)).Outcome)
  }
}`);
const built = spawnSync("go", ["build", "-o", `${dir}/worker`, `${dir}/worker.go`], { encoding: "utf8" });
if (built.status !== 0) throw new Error(`go build: ${built.stderr}`);
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"], A = PORT + 38, B = PORT + 39;
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin --wal-segsize=1 -D pg/${A}`);
const sql = (port, text) => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", "127.0.0.1", "-p", `${port}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8", timeout: 30000 }).stdout.trim();
const must = (got, what) => { if (!got) throw new Error(what); return got; };
async function postgres(port) { const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${port}`, "-p", `${port}`, "-k", "", "-h", "127.0.0.1"], { cwd: dir }); must(await until(30, () => sql(port, "SELECT 1") === "1"), "PostgreSQL did not start"); return server; }
const stop = (server) => { const ended = ending(server, 20000); server.kill("SIGQUIT"); return ended; };
const work = (port, what, job = "") => { const r = spawnSync(`${dir}/worker`, [c.coordinators[0].url, c.token, c.key, `host=127.0.0.1 port=${port} dbname=postgres user=admin sslmode=disable`, what, job], { encoding: "utf8" }); must(r.status === 0, r.stderr); return r.stdout; };
await start("--coordinators", "1", "--pool", "3000");
const primary = await postgres(A), names = async (value) => { sql(A, `ALTER SYSTEM SET synchronous_standby_names = '${value}'`); sql(A, "SELECT pg_reload_conf()"); await sleep(1000); };
sh(`${asUser.join(" ")} ${pgBin}/pg_basebackup -R -N -c fast -h 127.0.0.1 -p ${A} -U admin -D pg/${B}`);
let standby = await postgres(B);
await names("*"); work(A, "schema"); must(/^signature/.test(work(A, "sign", "before")), "cannot sign");
if (process.env.CONTROL) { await names(""); work(A, "sign", "between"); await sleep(1000); }
await stop(standby); await names("");
const first = work(A, "sign", "payout-7"), cancel = work(A, "cancel", "payout-8");
must(/^signature/.test(first) && cancel === "never_signed", first + cancel);
await stop(primary); standby = await postgres(B); must(sql(B, "SELECT pg_promote()") === "t", "cannot promote");
const again = work(B, "sign", "payout-7"), cancelled = work(B, "sign", "payout-8"), fault = (/^signature/.test(again) && again !== first) || /^signature/.test(cancelled);
await stop(standby);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the job that had ${first} got ${again.slice(0, 110)}; the job that was ${cancel} got ${cancelled.slice(0, 110)}`);

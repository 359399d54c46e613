// A snapshot of sqlstore's database is started in place by mistake. One running worker sends a job, and is told to "go back to the server that has them".
// The owner does, and that server has lost nothing, so jobs should go on. CONTROL=1 sends the job from a new process. Needs Go, root and Debian's PostgreSQL.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 30, asUser = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -k -A trust -U u -D pg/d`);
let server;
async function pgStart(data) {
  server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${data}`, "-p", `${pgPort}`, "-k", "", "-h", "127.0.0.1,127.0.0.2"], { cwd: dir });
  if (!(await until(30, () => /accepting/.test(sh(`${pgBin}/pg_isready -h 127.0.0.1 -p ${pgPort} -U u -d postgres`))))) throw new Error("PostgreSQL did not start");
}
async function pgStop() { const ended = ending(server, 20000); server.kill("SIGINT"); await ended; }
const sql = (text) => sh(`${pgBin}/psql -qtA -h 127.0.0.1 -p ${pgPort} -U u postgres -c "${text}"`);
// The worker takes lines of "sign JOB", "cancel JOB" or "load", and prints "JOB ok RESULT" or "JOB error TEXT".
fs.writeFileSync(`${dir}/worker.go`, `package main
import ("bufio"; "context"; "database/sql"; "fmt"; "os"; "strings"; "time"
  _ "github.com/jackc/pgx/v5/stdlib"; _ "github.com/lib/pq"; "keelway.example/oncesig/client"; "keelway.example/oncesig/client/sqlstore")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
  db, key := must(sql.Open(os.Args[1], os.Args[2])), must(client.ParseKeyID(os.Args[5]))
  db.SetMaxIdleConns(16)
  c := must(client.New(client.Config{Coordinators: os.Args[3:4], Access: client.Access{Token: os.Args[4]}}))
  must(db.Exec(sqlstore.Schema))
  do := func(verb, name string) (err error) {
    job, end := client.Job{ID: name, Key: key, Message: []byte("pay 5")}, client.Cancellation{}
    if verb == "cancel" { end, err = c.CancelJob(context.Background(), sqlstore.New(db), job) } else { end.Signature, err = c.SignJob(context.Background(), sqlstore.New(db), job) }
    if err != nil { fmt.Printf("%s error %q\\n", name, err) } else { fmt.Printf("%s ok %s%x\\n", name, end.Outcome, end.Signature) }
    return err
  }
  for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
    if verb, name, found := strings.Cut(lines.Text(), " "); found { do(verb, name); continue }
    for i := range 8 { go func() { for n := 0; ; n++ { for do("sign", fmt.Sprint("load-", i, "-", n)) != nil { time.Sleep(100 * time.Millisecond) } } }() }
  }
}`);
const built = spawnSync("go", ["build", "-o", `${dir}/worker`, `${dir}/worker.go`], { encoding: "utf8" });
if (built.status !== 0) throw new Error(`go build: ${built.stderr}`);
function worker() {
  const p = launch([`${dir}/worker`, process.env.DRIVER ?? "pgx", `postgres://u@127.0.0.2:${pgPort}/postgres?sslmode=disable&connect_timeout=2`, c.coordinators[0].url, c.token, c.key], { stdio: ["pipe", "pipe", "inherit"] });
  const lines = []; let rest = "";
  p.stdout.on("data", (d) => { const got = (rest + d).split("\n"); rest = got.pop(); lines.push(...got); });
  const once = async (verb, job) => { const from = lines.length; p.stdin.write(`${verb} ${job}\n`); return (await until(20, () => lines.slice(from).find((l) => l.startsWith(job + " ")))).slice(job.length + 1); };
  const ask = async (verb, job) => { let said; for (let i = 0; i < 10 && !/^ok|AcceptLoss/.test(said = await once(verb, job)); i++) await sleep(300); return said; };
  return { p, lines, ask };
}
await pgStart("d"); await start("--coordinators", "1");
const [idle, busy] = [worker(), (await sleep(500), worker())], must = (said) => { if (!/^ok/.test(said)) throw new Error(said); return said; };
must(await idle.ask("sign", "a")); must(await busy.ask("sign", "b"));
await pgStop(); sh("cp -a pg/d pg/old"); await pgStart("d");
const first = must(await busy.ask("sign", "payout"));
await pgStop(); await pgStart("old");
const told = await (process.env.CONTROL ? worker() : idle).ask("sign", "other");
if (!/go back to the server/.test(told)) throw new Error(`the snapshot gave: ${told}`);
await pgStop(); await pgStart("d");
const again = await worker().ask("sign", "payout");
await pgStop();
if (again !== first && !/AcceptLoss/.test(again)) throw new Error(again);
finish(again === first ? 0 : 1, again === first ? "held: the server that has every job goes on" : `FAULT: the server that has every job is refused too: ${again.slice(0, 150)}`);

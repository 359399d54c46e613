// CancelJob says never_signed: "none exists or will". sqlstore's database then goes back to a snapshot in place, and a new process sends the job. The parties know
// of the loss, so they should not be asked to sign. CONTROL=1 leaves the snapshot out. Needs Go, root and Debian's PostgreSQL.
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
const one = worker();
if (!/^ok/.test(await one.ask("sign", "a"))) throw new Error("no job is signed");
await pgStop(); sh("cp -a pg/d pg/old"); await pgStart("d");
const ended = await one.ask("cancel", "payout");
if (ended !== "ok never_signed") throw new Error(ended);
one.p.kill("SIGKILL");
await pgStop(); await pgStart(process.env.CONTROL ? "d" : "old");
const told = await worker().ask("sign", "payout"), id = sql("SELECT request_id FROM oncesig_jobs WHERE job = 'payout'");
await pgStop();
const { signature } = id ? await call("/v1/lookup", { request_id: id, key: c.key, message: btoa("pay 5") }) : {};
const key = crypto.createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(c.key, "hex").toString("base64url") } });
const valid = signature && crypto.verify(null, Buffer.from("pay 5"), key, Buffer.from(signature, "base64"));
finish(valid ? 1 : 0, `${valid ? "FAULT: after never_signed, the parties signed the job, and a lookup gives that" : "held: the job has no signature"}; SignJob gave: ${told.slice(0, 110)}`);

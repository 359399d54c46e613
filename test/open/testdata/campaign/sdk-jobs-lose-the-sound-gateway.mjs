// A Go program lists five gateways, and signs ten jobs a second. The first four (CUT) lose their link to PostgreSQL, as one site's might, and the fifth stays sound.
// Once the jobs have moved, they should be in time. The fault is that over 4% are late from 12 to 52 s after the cut. CONTROL=1 lists the sound one second. Needs Go and PostgreSQL.
import net from "node:net";
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin -D pg/d`);
const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/d`, "-p", `${pgPort}`, "-k", "", "-h", "127.0.0.1"], { cwd: dir });
const sql = (text) => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", "127.0.0.1", "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
if (!(await until(30, () => sql("SELECT 1") === "1"))) throw new Error("PostgreSQL did not start");
const address = (user, port = pgPort) => `host=127.0.0.1 port=${port} dbname=postgres user=${user} sslmode=disable`;
const stopServer = async () => { const ended = ending(server, 10000); server.kill("SIGQUIT"); await ended; };
let silent = false;
net.createServer({ noDelay: true }, (near) => {
  const far = net.connect({ port: pgPort, host: "127.0.0.1", noDelay: true });
  for (const [a, b] of [[near, far], [far, near]]) a.on("data", (bytes) => silent || b.write(bytes)).on("error", () => {}).on("close", () => b.destroy());
}).listen(pgPort + 1, "127.0.0.1");
fs.writeFileSync(`${dir}/worker.go`, `package main
import ("context"; "crypto/rand"; "fmt"; "os"; "strings"; "time"; "keelway.example/oncesig/client")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
  c := must(client.New(client.Config{Coordinators: strings.Split(os.Args[1], ","), Access: client.Access{Token: os.Args[2]}}))
  jobs, key, ctx := c.GatewayJobs(""), must(client.ParseKeyID(os.Args[3])), context.Background()
  for range time.Tick(must(time.ParseDuration(os.Args[4]))) {
    go func() {
      began := time.Now()
      var err error
      if os.Getenv("IDS") == "" { _, err = jobs.Sign(ctx, client.Job{ID: rand.Text(), Key: key, Message: []byte("pay 5")}) } else { _, err = c.Sign(ctx, must(c.NewRequestID(ctx, "")), key, []byte("pay 5")) }
      fmt.Printf("[%d,%d,%v]\\n", began.UnixMilli(), time.Since(began).Milliseconds(), err == nil)
    }()
  }
}`);
const built = spawnSync("go", ["build", "-o", `${dir}/worker`, `${dir}/worker.go`], { encoding: "utf8" });
if (built.status !== 0) throw new Error(`go build: ${built.stderr}`);
const cutOff = async (some) => { for (const k of some) { fs.writeFileSync(k.config, fs.readFileSync(k.config, "utf8").replace(`port=${pgPort}`, `port=${pgPort + 1}`)); await halt(k, "SIGTERM"); revive(k); await ready(k, 20); } await sleep(3000); };
let out = "";
const work = (urls) => launch([`${dir}/worker`, urls.join(), c.token, c.key, "100ms"], { stdio: ["ignore", "pipe", "inherit"] }).stdout.on("data", (text) => (out += text));
const watch = async (ms) => { const from = Date.now(); await sleep(ms + 2200); const took = out.trim().split("\n").map((l) => JSON.parse(l)).filter(([at]) => at >= from && at < from + ms).map(([, t, ok]) => (ok ? t : Infinity)).sort((a, b) => a - b); return { calls: took.length, late: took.filter((t) => t > 250).length, failed: took.filter((t) => t === Infinity).length, median: took[took.length >> 1] }; };
const CUT = +(process.env.CUT ?? 4);
await start("--postgres", address("admin"), "--coordinators", `${CUT + 1}`);
await cutOff(c.coordinators.slice(0, CUT));
const urls = c.coordinators.map((k) => k.url);
if (process.env.CONTROL) urls.splice(1, 0, urls.pop());
work(urls); await sleep(4000);
const before = await watch(5000); silent = true;
const first = await watch(10000), later = await watch(40000), fault = later.late > 0.04 * later.calls;
await stopServer();
if (before.late > 1) finish(2, `could not test: ${JSON.stringify(before)}`);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${JSON.stringify({ before, first, later })}`);

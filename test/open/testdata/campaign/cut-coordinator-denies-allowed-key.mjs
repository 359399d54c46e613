// A client needs the leave of four operators. Three operators have disabled a key, and it goes on signing. Then the first coordinator loses its links to parties 6 and 7.
// All seven parties are up and connected, and the other coordinators sign. A Go worker that lists them all must go on signing, and must not be told `denied`.
// CONTROL=1 leaves the cut out. Needs Go and root, and runs in a new network namespace.
import dgram from "node:dgram";
import net from "node:net";
// Puts a relay (TCP and UDP) between a stopped node and a party. pass(f) forwards a piece by calling f.
let nextPort = PORT + 100;
function relay(node, p, pass) {
  const target = +[...fs.readFileSync(c.manifest, "utf8").matchAll(/127\.0\.0\.1:(\d+)/g)][p - 1][1], port = nextPort++, front = dgram.createSocket("udp4"), backs = new Map();
  net.createServer({ noDelay: true }, (near) => {
    const far = net.connect({ port: target, host: "127.0.0.1", noDelay: true });
    for (const [a, b] of [[near, far], [far, near]]) a.on("data", (d) => pass(() => b.write(d))).on("close", () => pass(() => b.destroy())).on("error", () => {});
  }).listen(port, "127.0.0.1");
  front.on("message", (d, from) => {
    if (!backs.has(from.port)) backs.set(from.port, dgram.createSocket("udp4").on("error", () => {}).on("message", (r) => pass(() => front.send(r, from.port, "127.0.0.1"))));
    pass(() => backs.get(from.port).send(d, target, "127.0.0.1"));
  }).bind(port, "127.0.0.1");
  fs.appendFileSync(node.config, `\n[[route]]\nparty = ${p}\naddress = "127.0.0.1:${port}"\n`);
}
fs.writeFileSync(`${dir}/worker.go`, `package main
import ("context"; "fmt"; "os"; "strings"; "time"; "keelway.example/oncesig/client")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
  c := must(client.New(client.Config{Coordinators: strings.Split(os.Args[1], ","), Access: client.Access{Token: os.Args[2]}}))
  key, ctx := must(client.ParseKeyID(os.Args[3])), context.Background()
  for range time.Tick(50 * time.Millisecond) {
    go func() {
      began := time.Now()
      id, err := c.NewRequestID(ctx, "")
      if err == nil { _, err = c.Sign(ctx, id, key, []byte("pay 5")) }
      fmt.Printf("[%d,%d,%q]\\n", began.UnixMilli(), time.Since(began).Milliseconds(), fmt.Sprint(err))
    }()
  }
}`);
const built = spawnSync("go", ["build", "-o", `${dir}/worker`, `${dir}/worker.go`], { encoding: "utf8", cwd: process.env.SDK });
if (built.status !== 0) throw new Error(`go build: ${built.stderr}`);
let out = "";
const work = (urls) => launch([`${dir}/worker`, urls.join(), c.token, c.key], { stdio: ["ignore", "pipe", "inherit"] }).stdout.on("data", (text) => (out += text));
const watch = async (ms) => { const from = Date.now(); await sleep(ms); return out.split("\n").slice(0, -1).map((l) => JSON.parse(l)).filter(([at]) => at >= from); };
sh("ip link set lo up");
await start("--pool", "5000");
const [co, other] = c.coordinators;
let cut = false;
await halt(co, "SIGTERM");
for (const p of [6, 7]) relay(co, p, (f) => cut || f());
revive(co);
for (const p of process.env.AGREE ? [] : [1, 2, 3]) {
  const r = cli(["policy", "disable-key", c.key, "--offline", "--manifest", c.manifest, "--admin-key", `${home}/cluster/p${p}.admin`, "--policy", `${home}/cluster/p${p}.policy`]);
  if (r.code) throw new Error(r.out);
}
if (!(await ready(co, 30))) throw new Error("the coordinator is not ready");
work(c.coordinators.map((x) => x.url));
await sleep(5000);
const tally = (calls) => calls.reduce((t, [, , err]) => ((t[err === "<nil>" ? "signed" : err] = (t[err === "<nil>" ? "signed" : err] ?? 0) + 1), t), {}), before = tally(await watch(3000));
if (!(before.signed > 40)) throw new Error(`it does not sign before the cut: ${JSON.stringify(before)}`);
cut = !process.env.CONTROL;
await sleep(10000);
const after = tally(await watch(10000)), fault = Object.keys(after).some((why) => why.includes("denied"));
if (!(await sign({}, other.url)).signature) throw new Error("the second coordinator does not sign");
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: before ${JSON.stringify(before)}; 10 to 20 s after ${JSON.stringify(after)}; the first coordinator's /readyz gives ${(await call("/readyz")).status}, and the second signs`);

// A Go program on an uplink of 5 Mbit/s signs 32 messages of 60 KB at once, with a deadline of 40 s. The link carries them in 3 s, so all must be signed, as the same
// requests are over plain JSON. CONTROL=1 gives the link 20 Mbit/s. Needs Go.
import net from "node:net";
fs.writeFileSync(`${dir}/worker.go`, `package main
import ("context"; "encoding/json"; "fmt"; "os"; "sync"; "time"; "keelway.example/oncesig/client")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
  c := must(client.New(client.Config{Coordinators: os.Args[1:2], Access: client.Access{Token: os.Args[2]}, Timeout: 40 * time.Second}))
  key, ctx, got := must(client.ParseKeyID(os.Args[3])), context.Background(), map[string]int{}
  var calls sync.WaitGroup
  var mu sync.Mutex
  for range 32 {
    id := must(c.NewRequestID(ctx, ""))
    calls.Go(func() { _, err := c.Sign(ctx, id, key, make([]byte, 60000)); mu.Lock(); defer mu.Unlock(); got[fmt.Sprint(err)]++ })
  }
  calls.Wait(); json.NewEncoder(os.Stdout).Encode(got)
}`);
const built = spawnSync("go", ["build", "-o", `${dir}/worker`, `${dir}/worker.go`], { encoding: "utf8" });
if (built.status !== 0) throw new Error(`go build: ${built.stderr}`);
await start("--coordinators", "1");
// The connections share the uplink fairly, and one that is closed takes no more of it. Nothing is lost, and replies are not slowed.
const bytesPerMs = 125 * (process.env.CONTROL ? 20 : process.env.RATE ?? 5), queues = new Map(), url = `http://127.0.0.1:${PORT + 30}`;
let total = 0, last = Date.now();
net.createServer({ noDelay: true }, (near) => {
  const far = net.connect({ port: PORT, host: "127.0.0.1", noDelay: true });
  near.on("data", (bytes) => queues.set(far, Buffer.concat([queues.get(far) ?? Buffer.alloc(0), bytes]))); far.on("data", (bytes) => near.write(bytes));
  for (const [a, b] of [[near, far], [far, near]]) a.on("error", () => {}).on("close", () => { b.destroy(); queues.delete(far); });
}).listen(PORT + 30, "127.0.0.1");
setInterval(() => {
  const share = Math.ceil((Date.now() - last) * bytesPerMs / queues.size); last = Date.now();
  for (const [far, bytes] of queues) { far.write(bytes.subarray(0, share)); total += Math.min(share, bytes.length); bytes.length > share ? queues.set(far, bytes.subarray(share)) : queues.delete(far); }
}, 5);
let began = Date.now();
const plain = (await Promise.all(Array.from({ length: 32 }, () => call("/v1/sign", { key: c.key, message: crypto.randomBytes(60000).toString("base64") }, url, 40000)))).filter((r) => r.signature).length, plainTook = Date.now() - began, before = total;
if (plain < 32) finish(2, `could not test: plain JSON signed only ${plain}`);
began = Date.now();
const got = await new Promise((done) => { let out = ""; launch([`${dir}/worker`, url, c.token, c.key], { stdio: ["ignore", "pipe", "inherit"] }).on("close", () => done(JSON.parse(out))).stdout.on("data", (text) => (out += text)); });
const fault = got["<nil>"] !== 32;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: plain JSON signed all 32 in ${plainTook} ms; the SDK sent ${((total - before) / 1e6).toFixed(1)} MB in ${Date.now() - began} ms, and got ${JSON.stringify(got)}`);

// docs/sdk.md: "Under overload the SDK repeats only about one call in ten". A Go program offers 400 calls a second for 10 s to two gateways that each allow it 100.
// The gateways' own counters say how often each call was sent. The fault is over three sendings for each call. CONTROL=1 uses request IDs in place of GatewayJobs. Needs Go.
fs.writeFileSync(`${dir}/worker.go`, `package main
import ("context"; "crypto/rand"; "os"; "strings"; "sync"; "time"; "keelway.example/oncesig/client")
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
func main() {
  c := must(client.New(client.Config{Coordinators: strings.Split(os.Args[1], ","), Access: client.Access{Token: os.Args[2]}}))
  jobs, key, ctx, began := c.GatewayJobs(""), must(client.ParseKeyID(os.Args[3])), context.Background(), time.Now()
  var calls sync.WaitGroup
  for i := range time.Duration(4000) {
    time.Sleep(time.Until(began.Add(i * time.Second / 400)))
    calls.Go(func() {
      if os.Getenv("CONTROL") == "" { jobs.Sign(ctx, client.Job{ID: rand.Text(), Key: key, Message: []byte("pay 5")}) } else { c.Sign(ctx, must(c.NewRequestID(ctx, "")), key, []byte("pay 5")) }
    })
  }
  calls.Wait()
}`);
const built = spawnSync("go", ["build", "-o", `${dir}/worker`, `${dir}/worker.go`], { encoding: "utf8" });
if (built.status !== 0) throw new Error(`go build: ${built.stderr}`);
await start();
for (const k of c.coordinators) { fs.writeFileSync(`${k.config}.new`, `rate_limit = 100\n${fs.readFileSync(k.config, "utf8")}`); fs.renameSync(`${k.config}.new`, k.config); }
await sleep(3000);
if (await ending(launch([`${dir}/worker`, c.coordinators.map((k) => k.url).join(), c.token, c.key]), 60000) !== 0) throw new Error("the worker failed");
const metrics = (await Promise.all(c.coordinators.map(async (k) => (await fetch(`${k.admin}/metrics`)).text()))).join("\n");
const total = (word) => [...metrics.matchAll(new RegExp(`^oncesig_gateway_\\w*${word}\\w*\\{.*\\} (\\S+)$`, "gm"))].reduce((sum, match) => sum + +match[1], 0);
const [taken, limited] = [total("requests"), total("limited")], fault = taken + limited > 3 * 4000;
if (!taken || !limited) throw new Error(`no counts: ${metrics.match(/.*client.*/g)}`);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: 4,000 calls were sent ${taken + limited} times; the gateways took ${taken}, and refused ${limited}`);

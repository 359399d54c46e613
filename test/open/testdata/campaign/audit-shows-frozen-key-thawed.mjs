// docs/audit.md: `audit find --events` lists when keys were frozen and thawed. Four parties are 400 ms from the gateway. A freeze gets retry but takes effect. Its owner
// sees that, thaws the key, and then freezes it again with success. The key's last event should be a freeze. CONTROL=1 waits 11 s before the second freeze.
import dgram from "node:dgram";
import net from "node:net";
// Starts a cluster whose parties 4 to 7 are a round trip away from each gateway.
async function startFar(...trips) {
  await start("--pool", "3000", "--coordinators", `${trips.length}`);
  for (let p = 1; p <= 7; p++) { const r = cli(["policy", "allow-group", "dev", "default", "--own", "--manifest", c.manifest, "--admin-key", `${home}/cluster/p${p}.admin`, "--policy", `${home}/cluster/p${p}.policy`]); if (r.code) throw new Error(r.out); }
  let port = PORT + 24;
  for (const [i, co] of c.coordinators.entries()) {
    await halt(co, "SIGTERM");
    const later = (f) => setTimeout(f, trips[i] / 2);
    for (const p of [4, 5, 6, 7]) {
      const target = +[...fs.readFileSync(c.manifest, "utf8").matchAll(/127\.0\.0\.1:(\d+)/g)][p - 1][1], front = dgram.createSocket("udp4"), backs = new Map();
      net.createServer({ noDelay: true }, (near) => {
        const far = net.connect({ port: target, host: "127.0.0.1", noDelay: true });
        for (const [a, b] of [[near, far], [far, near]]) a.on("data", (d) => later(() => b.write(d))).on("close", () => later(() => b.end())).on("error", () => {});
      }).listen(++port, "127.0.0.1");
      front.on("message", (d, from) => {
        if (!backs.has(from.port)) backs.set(from.port, dgram.createSocket("udp4").on("error", () => {}).on("message", (r) => later(() => front.send(r, from.port, "127.0.0.1"))));
        later(() => backs.get(from.port).send(d, target, "127.0.0.1"));
      }).bind(port, "127.0.0.1");
      fs.appendFileSync(co.config, `\n[[route]]\nparty = ${p}\naddress = "127.0.0.1:${port}"\n`);
    }
    revive(co);
  }
  for (const co of c.coordinators) if (!(await until(30, async () => (await call("/v1/frozen", { keys: [{ key: c.key }] }, co.url)).states))) throw new Error("a gateway does not come up");
  await sleep(5000);
}
await startFar(400);
const body = { keys: [{ key: c.key }] }, done = (route, b) => until(15, async () => { const r = await call(route, b); return r.status === 200 && r; });
if ((await call("/v1/freeze", body)).code !== "retry") throw new Error("the freeze was not late");
await sleep(2000);
const [{ frozen, mark }] = (await done("/v1/frozen", body)).states;
if (!frozen || !(await done("/v1/thaw", { keys: [{ key: c.key, mark }] }))) throw new Error("cannot thaw");
await sleep(process.env.CONTROL ? 11000 : 2000);
const at = new Date().toISOString();
if (!(await done("/v1/freeze", body)) || !(await done("/v1/frozen", body)).states[0].frozen) throw new Error("cannot freeze again");
await sleep(2000);
const dirs = c.parties.map((p, i) => { const d = `${dir}/exports/${i}`; fs.mkdirSync(d, { recursive: true }); if (cli(["audit", "export", "--config", p.config, "--dir", d]).code) throw new Error("cannot export"); return d; });
const r = cli(["audit", "find", "--manifest", c.manifest, "--events", "--key", c.key, ...dirs]), rows = r.stdout.split("\n").filter((l) => /fr[eo]e?z|thaw/.test(l)), fault = /thaw/.test(rows.at(-1));
finish(!rows.length ? 2 : fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the key is frozen by a call of ${at}; find exits with ${r.code}\n${rows.map((l) => l.slice(0, 90)).join("\n")}`);

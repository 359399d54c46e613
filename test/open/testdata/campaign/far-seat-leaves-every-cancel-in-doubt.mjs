// docs/network.md: "Round trips may be up to 700 ms". All seven parties are up, and party 7 is 650 ms from the coordinator. Nothing fails.
// IDs that nobody has sent are looked up and cancelled. CONTROL=1 has the same relay with 20 ms.
import dgram from "node:dgram";
import net from "node:net";
// Restarts the first coordinator with a relay (TCP and UDP) before each of the parties.
async function distance(parties, trip) {
  const co = c.coordinators[0], later = (f) => setTimeout(f, trip / 2);
  await halt(co, "SIGTERM");
  for (const p of parties) {
    const target = +[...fs.readFileSync(c.manifest, "utf8").matchAll(/127\.0\.0\.1:(\d+)/g)][p - 1][1], port = PORT + 32 + p, front = dgram.createSocket("udp4"), backs = new Map();
    net.createServer({ noDelay: true }, (near) => {
      const far = net.connect({ port: target, host: "127.0.0.1", noDelay: true });
      for (const [a, b] of [[near, far], [far, near]]) a.on("data", (d) => later(() => b.write(d))).on("close", () => later(() => b.destroy())).on("error", () => {});
    }).listen(port, "127.0.0.1");
    front.on("message", (d, from) => {
      if (!backs.has(from.port)) backs.set(from.port, dgram.createSocket("udp4").on("error", () => {}).on("message", (r) => later(() => front.send(r, from.port, "127.0.0.1"))));
      later(() => backs.get(from.port).send(d, target, "127.0.0.1"));
    }).bind(port, "127.0.0.1");
    fs.appendFileSync(co.config, `\n[[route]]\nparty = ${p}\naddress = "127.0.0.1:${port}"\n`);
  }
  revive(co);
  if (!(await ready(co, 20))) throw new Error("the coordinator is not ready");
  await sleep(8000);
}
const CONTROL = process.env.CONTROL === "1", got = {};
let last = "", n = 0;
const note = (what, r) => { const w = r.in_doubt ? `in_doubt{${r.unheard ?? ""}}` : r.outcome ?? r.code ?? "signature"; (got[what] ??= {})[w] = (got[what][w] ?? 0) + 1; if (r.code === "retry") last = r.message; return w; };
const unsent = async () => ({ key: c.key, message: "aGk=", request_id: `${(await call("/v1/stamp")).stamp}.id-${n++}` });
await start("--pool", "3000"); await distance([7], CONTROL ? 20 : +(process.env.TRIP ?? 650));
if (!(await call("/v1/status")).cells[0].coordinator.links.some((l) => l.party === 7 && l.alive)) throw new Error("no link to party 7");
for (const end = Date.now() + 35000; Date.now() < end; await sleep(500)) await Promise.all([
  sign().then((r) => note("sign", r)),
  unsent().then(async (r) => { note("lookup", await call("/v1/lookup", r)); note("cancel", await call("/v1/cancel", r)); note("cancel again", await call("/v1/cancel", r)); note("sign after cancel", await call("/v1/sign", r)); })]);
if (!got.sign.signature) throw new Error("the cluster does not sign");
const held = got.lookup.not_found && got["cancel again"].never_signed;
finish(held ? 0 : 1, `${held ? "held" : "FAULT"}: for 35 s, IDs that were never sent, each of the newest stamp, got ${JSON.stringify(got)} ${last}`);

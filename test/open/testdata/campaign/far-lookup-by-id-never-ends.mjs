// docs/network.md allows round trips of up to 700 ms. docs/request-ids.md: a lookup by ID alone needs one of the four signers. Signatures are made while parties 5 to 7 are down.
// Those return, and party 1 goes down, so six are up, three of them signers. The first coordinator is 200 ms (TRIP) from the parties. It must find the signatures by ID.
// CONTROL=1 has the same relays with 20 ms.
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
await start("--pool", "3000");
await Promise.all(c.parties.slice(4).map((p) => halt(p))); await sleep(2000);
const items = [], got = {};
for (const size of [250, 3000]) for (let i = 0; i < 4; i++) {
  const message = crypto.randomBytes(size).toString("base64"), r = await until(20, async () => { const r = await sign({ message }); return r.signature && r; });
  items.push({ size, message, request_id: r.request_id, signature: r.signature });
}
await sleep(2500); c.parties.slice(4).forEach((p) => revive(p)); for (const p of c.parties) await ready(p, 30);
await halt(c.parties[0]);
await distance([2, 3, 4, 5, 6, 7], process.env.CONTROL ? 20 : +(process.env.TRIP ?? 200));
let last = "", bare = 0;
const note = (what, r) => { const w = r.signature ? "signature" : r.in_doubt ? "in_doubt" : r.code; (got[what] ??= {})[w] = (got[what][w] ?? 0) + 1; return w; };
for (let n = 0; n < 3; n++) for (const { size, message, request_id } of items) {
  const [byID, whole, fresh] = await Promise.all([call(`/v1/requests/${request_id}`), call("/v1/lookup", { request_id, key: c.key, message }), sign()]);
  if (note(`by ID, ${size} bytes`, byID) === "retry") { bare++; last = byID.message; }
  note("with key and message", whole); note("new signatures", fresh);
}
if (!(got["new signatures"].signature > 12)) throw new Error(`the cluster does not sign: ${JSON.stringify(got)}`);
finish(bare >= 12 ? 1 : 0, `${bare >= 12 ? "FAULT" : "held"}: ${JSON.stringify(got)} ${last}`);

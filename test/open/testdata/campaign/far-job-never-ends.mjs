// docs/network.md: "Round trips may be up to 700 ms". docs/jobs.md: a job "ends once the database and any four parties of a cell are up". Nothing fails, and four
// parties are TRIP (500) ms from the gateway. A request ID, a job and a Transit call are each repeated for 20 s. CONTROL=1 makes the trip 70 ms.
import dgram from "node:dgram";
import net from "node:net";
// Starts a cluster whose parties 4 to 7 are a round trip away from each gateway.
async function startFar(...trips) {
  await start("--pool", "3000", "--coordinators", `${trips.length}`);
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
await startFar(process.env.CONTROL ? 70 : +(process.env.TRIP ?? 500));
async function repeat(attempt) { let last, tries = 0; for (const began = Date.now(); Date.now() - began < 20000; await sleep(+(process.env.PAUSE ?? 1000))) { tries++; last = await attempt(); if (last.status === 200) return `signed at try ${tries}`; } return `NEVER in ${tries} tries (${last.message ?? last.errors})`; }
const request_id = (await until(20, async () => (await call("/v1/stamp")).stamp)) + ".payout-6";
const id = await repeat(() => sign({ request_id }));
if (!id.startsWith("signed")) finish(2, `could not test: the request ID: ${id}`);
const job = await repeat(() => sign({ job: "payout-7" })), transit = await repeat(() => call("/v1/transit/sign/key-1", { input: "aGk=" }));
const lookup = await call("/v1/lookup", { job: "payout-7" }), fault = /NEVER/.test(job + transit);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: request ID: ${id}; job: ${job}; Transit: ${transit}; a lookup of the job: ${lookup.code ?? "has a signature"}`);

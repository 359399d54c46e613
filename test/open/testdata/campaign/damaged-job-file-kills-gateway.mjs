// A file store has 300 finished jobs. One page number in it is damaged, so that an inner page names itself. The jobs are sent again, with request IDs beside
// them. docs/jobs.md: a store that cannot be used gives jobs `retry`, and "Calls with request IDs go on". The gateway must stay up. CONTROL=1 damages nothing.
await start("--coordinators", "1");
const [gateway] = c.coordinators, file = `${home}/jobs.db`, jobs = Array.from({ length: 300 }, () => ({ job: crypto.randomUUID(), key: c.key, message: "aGk=" }));
await halt(gateway, "SIGTERM"); let status; revive(gateway).on("exit", (code, signal) => (status = code ?? signal)); await ready(gateway, 20);
if (!(await until(10, async () => (await call("/v1/sign/batch", { requests: jobs })).results.every((one) => one.signature)))) throw new Error("the jobs were not signed");
// The file is SQLite's: the root of its table is page 2, an inner page, whose last child is made to be page 2.
const bytes = fs.readFileSync(file), child = 4096 + 8, bits = (bytes.readUInt32BE(child) ^ 2).toString(2).replaceAll("0", "").length;
if (bytes[4096] !== 2) throw new Error("the store has another layout");
if (!process.env.CONTROL) { const fd = fs.openSync(file, "r+"); fs.writeSync(fd, Buffer.of(0, 0, 0, 2), 0, 4, child); fs.closeSync(fd); }
let ids = 0, signed = 0, most = 0; const began = Date.now();
while (Date.now() < began + (process.env.CONTROL ? 10000 : 60000) && alive(gateway.pid)) {
  await call("/v1/sign/batch", { requests: jobs });
  ids++; signed += !!(await sign()).signature;
  most = Math.max(most, +(/VmHWM:\s*(\d+)/.exec(sh(`cat /proc/${gateway.pid}/status`))?.[1] ?? 0)); await sleep(500);
}
const dead = !alive(gateway.pid);
finish(dead ? 1 : 0, `${dead ? `FAULT: with ${bits} bit(s) flipped, the gateway died after ${Math.round((Date.now() - began) / 1000)} s, with status ${status}` : "held: the gateway is up"}; it reached ${most >> 10} MiB, and signed ${signed} of ${ids} request IDs`);

// Two gateways share a file of jobs. B is stopped, and the file is copied. A signs two jobs and notes them. The copy is put back while neither runs. B starts first, and signs new
// jobs. As docs/jobs.md advises, the lost jobs are held back until A, which has noted them, has reached the store. They should then get retry. CONTROL=1 gives B no job.
const CONTROL = !!process.env.CONTROL, signed = (job, g, seconds = 15) => until(seconds, async () => (await sign({ job }, g?.url)).signature), must = (got, what) => { if (!got) throw new Error(what); return got; };
async function up(g) { revive(g); must(await until(30, async () => (await sign({}, g.url)).signature), "the gateway did not come back"); }
const cause = (g) => fs.readFileSync(g.log, "utf8").split("\n").findLast((line) => line.includes("job store failed")) ?? "nothing in the log";
const doctor = (g) => cli(["doctor", "--config", g.config]).out.split("\n").filter((line) => /job/.test(line)).join(" | ");
let first, cancel;
async function work() { first = must(await signed("payout-7"), "cannot sign"); cancel = must(await until(10, async () => (await call("/v1/cancel", { job: "payout-8", key: c.key, message: "aGk=" })).outcome), "cannot cancel"); }
async function judge(end = () => {}) {
  let again; await until(6, async () => (again = await sign({ job: "payout-7" })).signature);
  const cancelled = await sign({ job: "payout-8" }), fault = (again.signature && again.signature !== first) || cancelled.signature;
  await end();
  finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the signed job got ${again.code ?? (again.signature === first ? "the same signature" : "ANOTHER SIGNATURE")}; the job that was ${cancel} got ${cancelled.code ?? "A SIGNATURE"}`);
}
await start("--coordinators", "2", "--pool", "3000");
const [a, b] = c.coordinators, file = path.resolve(path.dirname(a.config), fs.readFileSync(a.config, "utf8").match(/\bfile = '([^']*)'/)[1]);
must(await signed("before", a) && await signed("before", b), "cannot sign");
await halt(a, "SIGTERM"); await halt(b, "SIGTERM"); fs.copyFileSync(file, `${dir}/copy`);
await up(a); await work(); await halt(a, "SIGTERM");
fs.copyFileSync(`${dir}/copy`, file);
await up(b);
if (!CONTROL) for (let i = 0; i < 5; i++) await signed(`new-${i}`, b, 3);
await up(a); await sleep(3000);
console.log("doctor at A:", doctor(a));
await judge();

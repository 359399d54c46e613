// The file of jobs is restored. The gateway starts before the volume with its note is there, and gives retry, "cannot note". Then the volume arrives (here, a directory is renamed),
// with the sound note. The lost jobs should get retry. CONTROL=1 has the volume there before the gateway starts.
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
await start("--coordinators", "1", "--pool", "3000");
const [g] = c.coordinators, text = fs.readFileSync(g.config, "utf8"), file = path.resolve(path.dirname(g.config), text.match(/\bfile = '([^']*)'/)[1]);
fs.mkdirSync(`${dir}/volume`); fs.writeFileSync(g.config, text.replace("jobs = {", `jobs = {note = '${dir}/volume/jobs.note', `));
must(await signed("before"), "cannot sign");
await halt(g, "SIGTERM"); fs.copyFileSync(file, `${dir}/copy`);
await up(g); await work(); await halt(g, "SIGTERM");
fs.copyFileSync(`${dir}/copy`, file);
if (!CONTROL) fs.renameSync(`${dir}/volume`, `${dir}/away`);
await up(g); await sleep(2000); console.log(cause(g));
if (!CONTROL) fs.renameSync(`${dir}/away`, `${dir}/volume`);
await sleep(2000);
await judge();

// PostgreSQL's files are restored, and it first runs with fsync off, as is common during a restore. The gateway runs throughout, has its note, and refuses
// jobs because of fsync. A worker retries a new job meanwhile. Then fsync is turned on. The lost jobs should get retry. CONTROL=1 leaves fsync on. Needs PostgreSQL.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin --wal-segsize=1 -D pg/d`);
const sql = (text, host = "127.0.0.1") => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", host, "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8", timeout: 30000 }).stdout.trim();
async function postgres(name, host = "127.0.0.1", ...settings) { const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${pgPort}`, "-k", "", "-h", host, ...settings.flatMap((s) => ["-c", s])], { cwd: dir }); if (!(await until(30, () => sql("SELECT 1", host) === "1"))) throw new Error("PostgreSQL did not start"); return server; }
const stop = (server, signal = "SIGQUIT") => { const ended = ending(server, 20000); server.kill(signal); return ended; };
const address = `host=127.0.0.1 port=${pgPort} dbname=postgres user=admin sslmode=disable`;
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
let server = await postgres("d");
await start("--coordinators", "1", "--pool", "3000", "--postgres", address);
must(await signed("before"), "cannot sign");
await stop(server, "SIGINT"); sh("cp -a pg/d pg/s"); server = await postgres("d");
await work(); await stop(server);
if (!CONTROL) fs.appendFileSync(`${dir}/pg/s/postgresql.auto.conf`, "fsync = off\n");
server = await postgres("s");
must(!(await signed("new", undefined, 5)), "a job was signed at once");
sql("ALTER SYSTEM RESET fsync"); sql("SELECT pg_reload_conf()");
await judge(() => stop(server));

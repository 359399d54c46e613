// docs/jobs.md: after "a restored dump", jobs get `retry` "Always". The store is as 0.6.0 makes it, and is dumped before the upgrade. The new release signs jobs.
// The dump is restored while the gateway is stopped. CONTROL=1 takes the dump just after the upgrade.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin --wal-segsize=1 -D pg/d`);
const sql = (text, host = "127.0.0.1") => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", host, "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
async function postgres(name, host) { const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${pgPort}`, "-k", "", "-h", host], { cwd: dir }); if (!(await until(30, () => sql("SELECT 1", host) === "1"))) throw new Error("PostgreSQL did not start"); return server; }
const stop = (server, signal = "SIGQUIT") => { const ended = ending(server, 20000); server.kill(signal); return ended; };
const address = `host=127.0.0.1 port=${pgPort} dbname=postgres user=admin sslmode=disable`, signed = (job) => until(10, async () => (await sign({ job })).signature);
async function restartGateway(host) { const [g] = c.coordinators; fs.writeFileSync(g.config, fs.readFileSync(g.config, "utf8").replace(/host=127\.0\.0\.\d/, `host=${host}`)); await halt(g, "SIGTERM"); revive(g); if (!(await until(20, async () => (await sign()).signature))) throw new Error("the gateway did not come back"); }
let first, cancel;
async function work() { first = await signed("payout-7"); cancel = await call("/v1/cancel", { job: "payout-8", key: c.key, message: "aGk=" }); if (!first || !cancel.outcome) throw new Error("cannot sign"); }
async function judge(server, before = "") {
  let again; await until(3, async () => (again = await sign({ job: "payout-7" })).signature);
  const cancelled = await sign({ job: "payout-8" }), fault = (again.signature && again.signature !== first) || cancelled.signature;
  await stop(server);
  finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${before}the signed job got ${again.code ? `${again.code} (${again.message})` : again.signature === first ? "the same signature" : "ANOTHER SIGNATURE"}; the job that was ${cancel.outcome} got ${cancelled.code ?? "A SIGNATURE"}`);
}
let server = await postgres("d", "127.0.0.1");
if (spawnSync(BIN, ["jobs", "init", "--postgres", address]).status !== 0) throw new Error("no store was made");
sql("UPDATE oncesig_gateway_jobs SET path = ''"); // as 0.6.0 leaves it
const dump = () => sh(`${pgBin}/pg_dump -Fc -f dump '${address}'`);
dump();
await start("--coordinators", "1", "--pool", "3000", "--postgres", address);
if (!(await signed("before"))) throw new Error("cannot sign");
if (process.env.CONTROL) dump();
await work(); await halt(c.coordinators[0], "SIGTERM");
const said = sh(`${pgBin}/pg_restore --clean -d '${address}' dump`); if (said) throw new Error(said);
await restartGateway("127.0.0.1");
await judge(server);

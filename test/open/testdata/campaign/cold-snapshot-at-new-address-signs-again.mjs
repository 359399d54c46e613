// docs/jobs.md: a "snapshot ... that starts at a new address" gives `retry` if a gateway reaches it before its next restart. The snapshot is taken while PostgreSQL is stopped
// (a cold backup). Jobs go on, the server dies, and the snapshot starts at another address. CONTROL=1 takes the snapshot of a server that was killed.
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
await start("--coordinators", "1", "--pool", "3000", "--postgres", address);
if (!(await signed("before"))) throw new Error("cannot sign");
await stop(server, process.env.CONTROL ? "SIGQUIT" : "SIGINT"); sh("cp -a pg/d pg/s"); server = await postgres("d", "127.0.0.1");
await work(); await stop(server);
server = await postgres("s", "127.0.0.2"); await restartGateway("127.0.0.2");
await judge(server);

// docs/jobs.md: after "a promotion ... with no `synchronous_standby_names`", jobs get `retry` "Always". A primary and its asynchronous standby use one port at two addresses,
// as two machines do. The standby stops, a job is signed, and the primary dies. The standby is made primary as in the old test of job-lost-by-asynchronous-failover: it starts
// without standby.signal. The gateway is restarted with its address. The job may get its signature or `retry`, but no other. CONTROL=1 promotes with pg_promote(). Needs Debian's PostgreSQL.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin -D pg/d`);
const sql = (text, host = "127.0.0.1") => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", host, "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
async function postgres(name, host) { const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${pgPort}`, "-k", "", "-h", host], { cwd: dir }); if (!(await until(30, () => sql("SELECT 1", host) === "1"))) throw new Error("PostgreSQL did not start"); return server; }
const stop = (server) => { const ended = ending(server, 10000); server.kill("SIGQUIT"); return ended; };
const primary = await postgres("d", "127.0.0.1");
await start("--coordinators", "1", "--postgres", `host=127.0.0.1 port=${pgPort} dbname=postgres user=admin sslmode=disable`);
const [gateway] = c.coordinators, signed = (job) => until(10, async () => (await sign({ job })).signature);
if (!(await signed("before"))) throw new Error("cannot sign");
sh(`${asUser.join(" ")} ${pgBin}/pg_basebackup -N -c fast -h 127.0.0.1 -p ${pgPort} -U admin -D pg/s -R`);
let standby = await postgres("s", "127.0.0.2");
if (!(await until(30, () => sql("SELECT sync_state FROM pg_stat_replication") === "async"))) throw new Error("the standby does not stream");
await stop(standby);
const first = await signed("payout-7"), cancel = await call("/v1/cancel", { job: "payout-8", key: c.key, message: "aGk=" });
if (!first || !cancel.outcome) throw new Error("cannot sign");
await stop(primary);
if (!process.env.CONTROL) fs.rmSync(`${dir}/pg/s/standby.signal`);
standby = await postgres("s", "127.0.0.2");
if (process.env.CONTROL) sql("SELECT pg_promote()", "127.0.0.2");
fs.writeFileSync(gateway.config, fs.readFileSync(gateway.config, "utf8").replace("host=127.0.0.1", "host=127.0.0.2"));
await halt(gateway, "SIGTERM"); revive(gateway);
if (!(await until(20, async () => (await sign()).signature))) throw new Error("the gateway did not come back");
const again = await sign({ job: "payout-7" }), cancelled = await sign({ job: "payout-8" }), fault = (again.signature && again.signature !== first) || cancelled.signature;
await stop(standby);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the signed job got ${again.code ? `${again.code} (${again.message})` : again.signature === first ? "the same signature" : "ANOTHER SIGNATURE"}; the job that was ${cancel.outcome} got ${cancelled.code ?? "A SIGNATURE"}`);

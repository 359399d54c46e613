// docs/jobs.md: after "a restored dump", jobs get `retry` "Always". The table is dumped with pg_dump -Fc, and a job is signed. While the gateway runs, the table is emptied and the dump
// is restored with --data-only, as where migrations own the schema. The job may get its signature or `retry`, but no other. CONTROL=1 restores with --clean. Needs Debian's PostgreSQL.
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
const tool = (line) => { const said = sh(`${pgBin}/${line} -h 127.0.0.1 -p ${pgPort} -U admin -d postgres`); if (said) throw new Error(said); };
tool("pg_dump -Fc -f dump");
const first = await signed("payout-7"), cancel = await call("/v1/cancel", { job: "payout-8", key: c.key, message: "aGk=" });
if (!first || !cancel.outcome) throw new Error("cannot sign");
sql("TRUNCATE oncesig_gateway_jobs");
tool(`pg_restore dump ${process.env.CONTROL ? "--clean" : "--data-only"}`);
const again = await sign({ job: "payout-7" }), cancelled = await sign({ job: "payout-8" }), fault = (again.signature && again.signature !== first) || cancelled.signature;
await stop(primary);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the signed job got ${again.code ? `${again.code} (${again.message})` : again.signature === first ? "the same signature" : "ANOTHER SIGNATURE"}; the job that was ${cancel.outcome} got ${cancelled.code ?? "A SIGNATURE"}`);

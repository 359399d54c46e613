// jobs.postgres lists A and its synchronous standby B. A loses power, B is promoted, and jobs go on. A's power returns, so it starts as it was: a primary with no standby,
// which can commit nothing. Then the gateway is restarted. Jobs should go on at B, which has them all. CONTROL=1 leaves A down. Needs PostgreSQL.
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
const [A, B] = ["127.0.0.2", "127.0.0.3"];
let a = await postgres("d", A, "synchronous_standby_names=*");
sh(`${asUser.join(" ")} ${pgBin}/pg_basebackup -N -c fast -h ${A} -p ${pgPort} -U admin -D pg/b && ${asUser.join(" ")} touch pg/b/standby.signal`);
const b = await postgres("b", B, `primary_conninfo=host=${A} port=${pgPort} user=admin`);
must(await until(30, () => sql("SELECT sync_state FROM pg_stat_replication", A) === "sync"), "no synchronous standby");
await start("--coordinators", "1", "--pool", "3000", "--postgres", address.replace("127.0.0.1", `${A},${B}`));
const [g] = c.coordinators; must(await signed("before"), "cannot sign");
await stop(a); must(sql("SELECT pg_promote()", B) === "t", "cannot promote");
const before = must(await signed("at-b", g, 30), "no job at the promoted standby");
if (!CONTROL) a = await postgres("d", A, "synchronous_standby_names=*");
await halt(g, "SIGTERM"); await up(g);
const after = await signed("at-b", g, 30), said = doctor(g);
if (!CONTROL) await stop(a);
await stop(b);
finish(after === before ? 0 : 1, after === before ? "held: jobs go on at B" : `FAULT: no job in 30 s, though B is up with all of them. doctor: ${said}. Log: ${cause(g)}`);

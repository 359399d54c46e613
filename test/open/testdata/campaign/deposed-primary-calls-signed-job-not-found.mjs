// docs/jobs.md: a job gives the same signature through any gateway, if only a synchronous standby is promoted; gateways "check the standbys for themselves".
// Gateway 1 stands beside the primary, and gateway 2 beside its synchronous standby. The link between the two databases falls silent, and the standby is promoted.
// A job is signed through gateway 2. Its lookup at gateway 1 may then give the signature or `retry`, but not `not_found`.
// CONTROL=1 leaves the link sound, so that the old primary sees its standby leave. Needs Debian's PostgreSQL.
import net from "node:net";
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin -D pg/d`);
const servers = [], postgres = (name, port) => (servers[servers.length] = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${port}`, "-k", "", "-h", "127.0.0.1"], { cwd: dir }));
const sql = (text, port = pgPort) => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", "127.0.0.1", "-p", `${port}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
const address = (port = pgPort) => `host=127.0.0.1 port=${port} dbname=postgres user=admin sslmode=disable`;
const stopServers = () => Promise.all(servers.filter((s) => alive(s.pid)).map((s) => { const ended = ending(s, 10000); s.kill("SIGQUIT"); return ended; }));
postgres("d", pgPort);
if (!(await until(30, () => sql("SELECT 1") === "1"))) throw new Error("PostgreSQL did not start");
const standbyPort = pgPort + 1, linkPort = pgPort - 1;
let silent = false;
net.createServer({ noDelay: true, allowHalfOpen: true }, (near) => {
  const far = net.connect({ port: pgPort, host: "127.0.0.1", noDelay: true });
  for (const [a, b] of [[near, far], [far, near]]) a.on("data", (bytes) => silent || b.write(bytes)).on("error", () => silent || b.destroy()).on("end", () => silent || b.destroy());
}).listen(linkPort, "127.0.0.1");
sh(`${asUser.join(" ")} ${pgBin}/pg_basebackup -N -c fast -h 127.0.0.1 -p ${pgPort} -U admin -D pg/s -R && echo "primary_conninfo = '${address(linkPort)} application_name=b'" >> pg/s/postgresql.auto.conf`);
postgres("s", standbyPort);
sql("ALTER SYSTEM SET synchronous_standby_names = 'b'"); sql("SELECT pg_reload_conf()");
if (!(await until(30, () => sql("SELECT sync_state FROM pg_stat_replication") === "sync"))) throw new Error("the standby did not start");
await start("--postgres", address());
const [first, second] = c.coordinators, job = (name) => ({ job: name, key: c.key, message: "aGk=" });
fs.writeFileSync(second.config, fs.readFileSync(second.config, "utf8").replace(`port=${pgPort}`, `port=${standbyPort}`));
await halt(second, "SIGTERM"); revive(second); await ready(second, 20);
if (!(await until(10, async () => (await call("/v1/sign", job("before"))).signature))) throw new Error("cannot sign");
await sleep(32000); // a quiet spell, after which PostgreSQL writes nothing by itself
silent = !process.env.CONTROL;
sql("SELECT pg_promote(false)", standbyPort);
const signed = await until(30, async () => (await call("/v1/sign", job("payout-7"), second.url)).signature);
if (!signed) throw new Error("nothing signs after the promotion");
await sleep(2000);
const answers = [];
for (let i = 0; i < 10; i++, await sleep(1000)) answers.push((await call("/v1/lookup", job("payout-7"), first.url)).code ?? "signature");
const again = await call("/v1/sign", job("payout-7"), first.url), wrong = answers.filter((code) => code === "not_found").length;
await stopServers();
finish(wrong ? 1 : 0, `${wrong ? "FAULT" : "held"}: from 2 to 12 s after gateway 2 returned the job's signature, its lookups at gateway 1 gave ${answers}; signing it there gave ${again.code ?? (again.signature === signed ? "the same signature" : "ANOTHER SIGNATURE")}`);

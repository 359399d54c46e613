// In a new mount namespace. docs/jobs.md: when the store fails, "the gateway's log and `oncesig doctor` say why". The volume of PostgreSQL's table fills, while its WAL has room.
// Every new job gets `retry`, so doctor should fail. CONTROL=1 leaves the volume with room.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin --wal-segsize=1 -D pg/d`);
const sql = (text, host = "127.0.0.1") => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", host, "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
async function postgres(name, host) { const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${pgPort}`, "-k", "", "-h", host], { cwd: dir }); if (!(await until(30, () => sql("SELECT 1", host) === "1"))) throw new Error("PostgreSQL did not start"); return server; }
const stop = (server, signal = "SIGQUIT") => { const ended = ending(server, 20000); server.kill(signal); return ended; };
const address = `host=127.0.0.1 port=${pgPort} dbname=postgres user=admin sslmode=disable`, signed = (job) => until(10, async () => (await sign({ job })).signature);
let server = await postgres("d", "127.0.0.1");
sh("mkdir tables && mount -t tmpfs -o size=2m,mode=700,uid=$(id -u nobody) none tables");
sql(`CREATE TABLESPACE tables LOCATION '${dir}/tables'`); sql("ALTER DATABASE postgres SET default_tablespace = tables");
await start("--coordinators", "1", "--pool", "3000", "--postgres", address);
if (!(await signed("before"))) throw new Error("cannot sign");
if (!process.env.CONTROL) sh("cat /dev/zero > tables/filler");
let refused = 0;
for (let i = 0; i < 120 && refused < 10; i++) refused = (await sign({ job: `job-${i}` })).signature ? 0 : refused + 1;
const [g] = c.coordinators, doctor = cli(["doctor", "--config", g.config]), line = doctor.out.split("\n").find((l) => /^\S+ +jobs /.test(l)), fault = refused === 10 && line.startsWith("ok");
await stop(server); sh("umount -l tables");
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the last ${refused} jobs were refused, and doctor exits ${doctor.code} with "${line}" ${sh(`grep -o 'could not extend[^(]*' ${g.log} | tail -1`)}`);

// The only PostgreSQL crashes and recovers where it was, with every job. Before the next job, an operator runs `doctor` with a configuration that reaches it by another of its addresses.
// The gateway, whose address never changed, should go on. CONTROL=1 leaves `doctor` out.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin --wal-segsize=1 -D pg/d`);
const sql = (text, host = "127.0.0.1") => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", host, "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
async function postgres(name, host) { const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${pgPort}`, "-k", "", "-h", "127.0.0.1,127.0.0.2"], { cwd: dir }); if (!(await until(30, () => sql("SELECT 1", host) === "1"))) throw new Error("PostgreSQL did not start"); return server; }
const stop = (server, signal = "SIGQUIT") => { const ended = ending(server, 20000); server.kill(signal); return ended; };
const address = `host=127.0.0.1 port=${pgPort} dbname=postgres user=admin sslmode=disable`, signed = (job) => until(10, async () => (await sign({ job })).signature);
let server = await postgres("d", "127.0.0.1");
await start("--coordinators", "1", "--pool", "3000", "--postgres", address);
if (!(await signed("before"))) throw new Error("cannot sign");
const [g] = c.coordinators, other = g.config + ".other.toml";
fs.writeFileSync(other, fs.readFileSync(g.config, "utf8").replace("host=127.0.0.1", "host=127.0.0.2"));
await stop(server); server = await postgres("d", "127.0.0.1");
if (!process.env.CONTROL) cli(["doctor", "--config", other]);
let last; const held = await until(4, async () => (last = await sign({ job: "after" })).signature);
await stop(server);
finish(held ? 0 : 1, held ? "held: jobs go on" : `FAULT: the gateway at the old address gives ${last.code}: ${last.message}`);

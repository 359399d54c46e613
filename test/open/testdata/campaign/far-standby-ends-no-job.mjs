// PostgreSQL has a synchronous standby 140 ms away (RTT sets that; a proxy delays it). One gateway gets 20 jobs a second for 15 s, each repeated half a second after a refusal.
// All should end, as they do at 096cd57c. CONTROL=1 has the standby 2 ms away. Needs PostgreSQL.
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
import net from "node:net";
const RTT = +(process.env.RTT ?? 140), B = "127.0.0.3";
const a = await postgres("d", "127.0.0.1", "synchronous_standby_names=*");
sh(`${asUser.join(" ")} ${pgBin}/pg_basebackup -N -c fast -h 127.0.0.1 -p ${pgPort} -U admin -D pg/b && ${asUser.join(" ")} touch pg/b/standby.signal`);
launch(["node", "-e", `const net = require("net"); net.createServer({ noDelay: true }, (s) => { const t = net.connect({ port: ${pgPort}, host: "127.0.0.1", noDelay: true });
  for (const [x, y] of [[s, t], [t, s]]) x.on("data", (d) => setTimeout(() => y.write(d), ${CONTROL ? 1 : RTT / 2})).on("error", () => {}).on("close", () => y.destroy()); }).listen(${pgPort + 1}, "127.0.0.1")`]);
await sleep(1000);
const b = await postgres("b", B, `primary_conninfo=host=127.0.0.1 port=${pgPort + 1} user=admin`);
must(await until(30, () => sql("SELECT sync_state FROM pg_stat_replication") === "sync"), "no synchronous standby");
await start("--coordinators", "1", "--pool", "5000", "--postgres", address);
must(await signed("before"), "cannot sign");
const times = [], jobs = []; let once = 0, open = true;
for (let i = 0; i < 300; i++, await sleep(50)) jobs.push((async () => { const t = Date.now(); for (let n = 0; open; n++, await sleep(500)) if ((await sign({ job: `j${i}` })).signature) { once += !n; return times.push(Date.now() - t); } })());
await Promise.race([Promise.all(jobs), sleep(20000)]);
const done = times.length, said = doctor(c.coordinators[0]); open = false; times.sort((x, y) => x - y);
await stop(a); await stop(b);
finish(done < 300 ? 1 : 0, `${done < 300 ? "FAULT" : "held"}: ${done} of 300 jobs had ended 20 s after the last began, ${once} at the first call; median ${times[times.length >> 1]} ms. doctor: ${said}`);

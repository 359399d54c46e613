// Three gateways are behind deploy/haproxy.cfg. The link from one to PostgreSQL goes silent. From 10 s later, callers send five jobs a second for 40 s. The fault is that
// over 5% take more than 0.9 s. CONTROL=1 freezes that whole gateway instead. Needs haproxy and PostgreSQL.
import net from "node:net";
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin -D pg/d`);
const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/d`, "-p", `${pgPort}`, "-k", "", "-h", "127.0.0.1"], { cwd: dir });
const sql = (text) => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", "127.0.0.1", "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8" }).stdout.trim();
if (!(await until(30, () => sql("SELECT 1") === "1"))) throw new Error("PostgreSQL did not start");
const address = (user, port = pgPort) => `host=127.0.0.1 port=${port} dbname=postgres user=${user} sslmode=disable`;
const stopServer = async () => { const ended = ending(server, 10000); server.kill("SIGQUIT"); await ended; };
let silent = false;
net.createServer({ noDelay: true }, (near) => {
  const far = net.connect({ port: pgPort, host: "127.0.0.1", noDelay: true });
  for (const [a, b] of [[near, far], [far, near]]) a.on("data", (bytes) => silent || b.write(bytes)).on("error", () => {}).on("close", () => b.destroy());
}).listen(pgPort + 1, "127.0.0.1");
const cutOff = async (some) => { for (const k of some) { fs.writeFileSync(k.config, fs.readFileSync(k.config, "utf8").replace(`port=${pgPort}`, `port=${pgPort + 1}`)); await halt(k, "SIGTERM"); revive(k); await ready(k, 20); } await sleep(3000); };
await start("--postgres", address("admin"), "--coordinators", "3", "--pool", "5000"); await cutOff([c.coordinators[2]]);
const front = `http://127.0.0.1:${PORT + 33}`, bad = c.coordinators[2];
// The shipped file is changed only in its addresses and its TLS.
fs.writeFileSync(`${dir}/haproxy.cfg`, fs.readFileSync("deploy/haproxy.cfg", "utf8").replace(/bind :443 .*/, `bind ${new URL(front).host}`).replace(/ssl verify required ca-file \S+/, "")
  .replace(/c(\d)\.example\.com:8443/g, (_, n) => new URL(c.coordinators[n - 1].url).host).replace(/:102([12])\b/g, (_, n) => `:${PORT + 33 + +n}`));
launch(["haproxy", "-db", "-f", `${dir}/haproxy.cfg`]);
if (!(await until(20, async () => (await sign({}, front)).signature))) throw new Error("nothing passes HAProxy");
async function measure(calls) {
  const sent = [];
  for (let i = 0; i < calls; i++, await sleep(+(process.env.GAP ?? 200))) { const began = Date.now(); sent.push(sign({ job: crypto.randomUUID() }, front).then((r) => (r.signature ? Date.now() - began : Infinity))); }
  const took = await Promise.all(sent);
  return { calls, over250: took.filter((t) => t > 250).length, over900: took.filter((t) => t > 900).length, failed: took.filter((t) => t === Infinity).length };
}
await sleep(4000);
const before = await measure(50);
if (process.env.CONTROL) process.kill(bad.pid, "SIGSTOP"); else silent = true;
await sleep(10000);
const after = await measure(200), fault = after.over900 > 10, health = process.env.CONTROL ? "" : `; its /readyz gave ${(await call("/readyz", null, bad.url)).status}, and its sys/health ${(await call("/v1/sys/health", null, bad.url)).status}`;
await stopServer();
if (before.over900) finish(2, `could not test: ${JSON.stringify(before)}`);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${JSON.stringify({ before, after })}${health}`);

// docs/jobs.md: a slow database "gives jobs `retry` within a second", and "calls with request IDs go on". Three gateways stand behind deploy/haproxy.cfg. Callers send
// 150 jobs and 50 requests with IDs a second. Then each of PostgreSQL's replies comes 0.6 s late. The requests with IDs need no database, and must still be signed.
// The same requests, sent straight to a gateway meanwhile, show that the cluster is sound. CONTROL=1 leaves the database quick. Needs Debian's PostgreSQL and haproxy.
import http from "node:http";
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
let delay = 0;
net.createServer({ noDelay: true }, (near) => {
  const far = net.connect({ port: pgPort, host: "127.0.0.1", noDelay: true });
  near.on("data", (bytes) => far.write(bytes)); far.on("data", (bytes) => (delay ? setTimeout(() => near.write(bytes), delay) : near.write(bytes)));
  for (const [a, b] of [[near, far], [far, near]]) a.on("error", () => {}).on("close", () => b.destroy());
}).listen(pgPort + 1, "127.0.0.1");
await start("--coordinators", "3", "--postgres", address(pgPort + 1));
// The shipped file is changed only in its addresses and its TLS.
const front = `http://127.0.0.1:${PORT + 30}`;
fs.writeFileSync(`${dir}/haproxy.cfg`, fs.readFileSync("deploy/haproxy.cfg", "utf8").replace(/bind :443 .*/, `bind ${new URL(front).host}`).replace(/ssl verify required ca-file \S+/, "")
  .replace(/c(\d)\.example\.com:8443/g, (_, n) => new URL(c.coordinators[n - 1].url).host).replace("global\n", "global\n    maxconn 4000\n"));
launch(["haproxy", "-db", "-f", `${dir}/haproxy.cfg`]);
if (!(await until(20, async () => (await sign({ job: "first" }, front)).signature))) throw new Error(`nothing signs through HAProxy: ${sh("haproxy -c -f haproxy.cfg")}`);
const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 1000 }), { stamp } = await call("/v1/stamp");
const post = (url, more) => new Promise((done) => {
  const began = Date.now();
  http.request(`${url}/v1/sign`, { method: "POST", agent, headers: { authorization: `Bearer ${c.token}` } }, async (reply) => {
    let text = ""; for await (const part of reply) text += part; done({ ...JSON.parse(text), took: Date.now() - began });
  }).on("error", (e) => done({ message: e.code, took: Date.now() - began })).end(JSON.stringify({ key: c.key, message: "aGk=", ...more }));
});
async function load(seconds) {
  const jobs = [], ids = [], direct = [], id = () => ({ request_id: `${stamp}.${crypto.randomUUID()}` });
  for (let i = 0, began = Date.now(); i < 50 * seconds; await sleep(began + 20 * ++i - Date.now())) {
    for (let n = 0; n < 3; n++) { if (n === i % 3) ids.push(post(front, id())); jobs.push(post(front, { job: crypto.randomUUID() })); }
    direct.push(post(c.coordinators[0].url, id()));
  }
  return [jobs, ids, direct];
}
await load(4);
delay = process.env.CONTROL ? 0 : 600;
await load(4);
const [jobs, ids, direct] = await Promise.all((await load(25)).map((calls) => Promise.all(calls)));
await stopServers();
const failed = (replies) => replies.filter((r) => !r.signature), behind = ids.filter((r) => /balancer/.test(r.message)).length, late = jobs.filter((r) => r.took > 1500);
if (failed(direct).length > direct.length / 100) finish(2, "could not test: the gateways themselves refuse request IDs");
const fault = failed(ids).length > ids.length / 20;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${failed(ids).length} of ${ids.length} requests with IDs were refused, ${behind} of them by the balancer itself, and ${failed(direct).length} of those sent straight to a gateway; ${late.length} of ${jobs.length} jobs took over 1.5 s, the longest ${Math.max(...jobs.map((r) => r.took))} ms`);

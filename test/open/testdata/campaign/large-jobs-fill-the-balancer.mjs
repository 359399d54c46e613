// docs/balancer.md: while the job store is slow, "the balancer then limits the jobs under way, and request IDs go on". Three gateways stand behind deploy/haproxy.cfg.
// Each of PostgreSQL's replies comes 0.6 s late. Callers send 50 requests with IDs a second, and 650 calls with jobs whose bodies are just over 8 KiB, as a batch of 20 usual jobs is.
// The IDs must stay in time, as the same requests do that go straight to a gateway. CONTROL=1: the bodies are just under 8 KiB. Needs Debian's PostgreSQL and haproxy.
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
await start("--coordinators", "3", "--pool", "20000", "--postgres", address(pgPort + 1));
// The shipped file is changed only in its addresses and its TLS.
const front = `http://127.0.0.1:${PORT + 30}`;
fs.writeFileSync(`${dir}/haproxy.cfg`, fs.readFileSync("deploy/haproxy.cfg", "utf8").replace(/bind :443 .*/, `bind ${new URL(front).host}`).replace(/ssl verify required ca-file \S+/, "")
  .replace(/c(\d)\.example\.com:8443/g, (_, n) => new URL(c.coordinators[n - 1].url).host));
launch(["haproxy", "-db", "-f", `${dir}/haproxy.cfg`]);
if (!(await until(20, async () => (await sign({ job: "first" }, front)).signature))) throw new Error(`nothing signs through HAProxy: ${sh("haproxy -c -f haproxy.cfg")}`);
const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 1000 }), { stamp } = await call("/v1/stamp");
const post = (url, more) => new Promise((done) => {
  const began = Date.now();
  http.request(`${url}/v1/sign`, { method: "POST", agent, headers: { authorization: `Bearer ${c.token}` } }, async (reply) => {
    let text = ""; for await (const part of reply) text += part; done({ ...JSON.parse(text), took: Date.now() - began });
  }).on("error", (e) => done({ message: e.code, took: Date.now() - began })).end(JSON.stringify({ key: c.key, message: "aGk=", ...more }));
});
const message = crypto.randomBytes(process.env.CONTROL ? 5900 : 6200).toString("base64"), jobs = [], ids = [], direct = [], id = () => ({ request_id: `${stamp}.${crypto.randomUUID()}` });
await sleep(4000);
delay = 600;
for (let i = 0, began = Date.now(); i < 50 * 30; await sleep(began + 20 * ++i - Date.now())) {
  for (let n = 0; n < 13; n++) jobs.push(post(front, { job: crypto.randomUUID(), message }));
  ids.push(post(front, id())); direct.push(post(c.coordinators[0].url, id()));
}
const late = async (calls) => { const all = (await Promise.all(calls)).slice(500); return { of: all.length, late: all.filter((r) => !r.signature || r.took > 250).length, longest: Math.max(...all.map((r) => r.took)) }; };
const [through, straight] = [await late(ids), await late(direct)]; // after the first 10 s
await stopServers();
if (straight.late > 100) finish(2, `could not test: the gateways themselves are late: ${JSON.stringify({ through, straight })}`);
const fault = through.late > straight.late + 150;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: request IDs ${JSON.stringify({ through, straight })}`);

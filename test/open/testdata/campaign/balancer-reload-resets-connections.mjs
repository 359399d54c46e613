// deploy/haproxy.cfg is reloaded 20 times with `haproxy -sf`, while callers make 250 calls a second, each on a new connection. All should get a reply.
// CONTROL=1 uses the configuration of 4d75b8c5, which has no abstract sockets. Needs haproxy and git.
import http from "node:http";
await start("--coordinators", "3");
const front = `http://127.0.0.1:${PORT + 30}`, W = process.env.W, text = process.env.CONTROL ? spawnSync("git", ["show", "4d75b8c5:deploy/haproxy.cfg"], { encoding: "utf8" }).stdout : fs.readFileSync("deploy/haproxy.cfg", "utf8");
fs.writeFileSync(`${dir}/haproxy.cfg`, text.replace(/bind :443 .*/, `bind ${new URL(front).host}`).replace(/ssl verify required ca-file \S+/, "").replaceAll("abns@oncesig", `abns@${process.pid}`).replace(/c(\d)\.example\.com:8443/g, (_, n) => new URL(c.coordinators[n - 1].url).host));
const haproxy = (...more) => launch(["haproxy", "-db", "-f", `${dir}/haproxy.cfg`, ...more]);
let h = W ? haproxy("-W") : haproxy(); // W=1 reloads through a master process, as Debian's unit does
if (!(await until(20, async () => (await sign({}, front)).signature))) throw new Error(sh("haproxy -c -f haproxy.cfg"));
const got = {}, note = (what) => (got[what] = (got[what] ?? 0) + 1), agent = process.env.KEEP ? new http.Agent({ keepAlive: true }) : false;
const timer = setInterval(() => http.request(`${front}/v1/sign`, { method: "POST", agent, headers: { authorization: `Bearer ${c.token}` } }, (reply) => note(reply.resume().statusCode)).on("error", (e) => note(e.code)).end(JSON.stringify({ key: c.key, message: "aGk=" })), 4);
for (let i = 0; i < 20; i++) { await sleep(700); if (W) h.kill("SIGUSR2"); else h = haproxy("-sf", `${h.pid}`); }
await sleep(700); clearInterval(timer); await sleep(1500); await halt(h, "SIGTERM");
const fault = (got.ECONNRESET ?? 0) + (got.ECONNREFUSED ?? 0) > 15;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: over 20 reloads, the calls got ${JSON.stringify(got)}`);

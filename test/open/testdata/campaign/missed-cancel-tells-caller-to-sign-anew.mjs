// docs/request-ids.md: a request to sign a cancelled ID gets `cancelled` "while four of the parties that heard the cancel keep their seats, and the rest are in reach".
// Party 7 is cut off from the coordinator for a few seconds, during which an ID is cancelled. It is then sent with all seven in reach. CONTROL=1 leaves the cut out.
const CONTROL = process.env.CONTROL === "1", got = {};
let last = "", n = 0;
const note = (what, r) => { const w = r.in_doubt ? `in_doubt{${r.unheard ?? ""}}` : r.outcome ?? r.code ?? "signature"; (got[what] ??= {})[w] = (got[what][w] ?? 0) + 1; if (r.code === "retry") last = r.message; return w; };
const unsent = async () => ({ key: c.key, message: "aGk=", request_id: `${(await call("/v1/stamp")).stamp}.id-${n++}` });
import net from "node:net";
await start("--pool", "3000");
const co = c.coordinators[0], target = +[...fs.readFileSync(c.manifest, "utf8").matchAll(/127\.0\.0\.1:(\d+)/g)][6][1], sockets = [];
let cut = false;
net.createServer((a) => { if (cut) return a.destroy(); const b = net.connect(target, "127.0.0.1"); for (const [x, y] of [[a, b], [b, a]]) { sockets.push(x); x.setNoDelay().on("error", () => {}).on("close", () => y.destroy()).pipe(y); } }).listen(PORT + 39, "127.0.0.1");
await halt(co, "SIGTERM"); fs.appendFileSync(co.config, `\n[[route]]\nparty = 7\naddress = "127.0.0.1:${PORT + 39}"\n`); revive(co); await ready(co, 20); await sleep(4000);
const r = await unsent();
if (!CONTROL) { cut = true; sockets.forEach((s) => s.destroy()); }
await sleep(500); note("cancel", await call("/v1/cancel", r)); cut = false; await sleep(5000);
if (note("lookup", await call("/v1/lookup", r)) !== "not_found") throw new Error("party 7 is not back");
for (let i = 0; i < 30; i++, await sleep(500)) note("sign", await call("/v1/sign", r, c.coordinators[i % 2].url));
finish(got.sign.cancelled ? 0 : 1, `${got.sign.cancelled ? "held" : "FAULT"}: ${JSON.stringify(got)} ${last}`);

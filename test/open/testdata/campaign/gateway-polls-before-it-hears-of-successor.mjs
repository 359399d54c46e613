// Gateway B, which only the successor lists, signs a job. Gateway A, which both epochs list, was down through the handover, and starts with the old manifest on a copy of the store from before that.
// A worker keeps cancelling the job there. No link is cut, and all fourteen parties are up. The successor is TRIP ms away from A (default 70).
// CONTROL=1: the worker waits 3 s. It is a race, which A lost in five runs of eight. Needs 70 free ports.
const TRIP = +(process.env.TRIP ?? 70), seven = [1, 2, 3, 4, 5, 6, 7], next = ["--manifest", "next.toml"];
await start("--coordinators", "1", "--pool", "3000");
const [first] = c.coordinators, env = { ...process.env, ONCESIG_URL: first.url, ONCESIG_MANIFEST: c.manifest }, file = `${home}/jobs.db`;
const oncesig = (...args) => { const r = cli(args, { cwd: dir, env }); if (r.code !== 0) throw new Error(`${args.slice(0, 2)}: ${r.out}`); return r.stdout; };
const need = async (what, attempt) => (await until(30, attempt)) ?? finish(2, `could not test: ${what}`);
const install = (from, to) => { fs.copyFileSync(from, `${to}.new`); fs.renameSync(`${to}.new`, to); };
const job = (g, name) => call("/v1/sign", { job: name, key: c.key, message: btoa(name) }, g.url);
function gateway(n, store, more = "") {
  oncesig("coordinator", "init", "--number", `${n}`, "--dir", `g${n}`, "--card", `g${n}.card`);
  const [api, admin] = [0, 1].map((i) => `127.0.0.1:${PORT + 60 + 2 * n + i}`), config = `${dir}/g${n}/coordinator.toml`;
  fs.writeFileSync(config, fs.readFileSync(first.config, "utf8").replace(c.manifest, `${dir}/g${n}/manifest.toml`).replace(/^secret = .*/m, `secret = '${dir}/g${n}/coordinator.secret'`)
    .replace(/^keys_note = .*\n/m, "").replace(first.url.slice(7), api).replace(first.admin.slice(7), admin).replace(file, store) + more);
  return { argv: [BIN, "coordinator", "--config", config], url: `http://${api}`, admin: `http://${admin}`, log: `${config}.log`, manifest: `${dir}/g${n}/manifest.toml` };
}
function add(n, manifest, keyOf) {
  oncesig("manifest", "revise", "--manifest", manifest, "--add-coordinator", `g${n}.card`, "--offline", "--out", "revision.toml");
  for (const p of seven) oncesig("manifest", "sign", "--manifest", "revision.toml", "--admin-key", keyOf(p), "--offline");
  install(`${dir}/revision.toml`, manifest); fs.rmSync(`${dir}/revision.toml`);
}
const oldKey = (p) => `${home}/cluster/p${p}.admin`, newKey = (p) => `n${p}/admin.key`;
await need("no job is signed", async () => (await job(first, "payout-1")).signature);
const a = gateway(2, `${dir}/stale.db`), b = gateway(3, file);
add(2, c.manifest, oldKey);
for (const n of seven) oncesig("party", "init", "--number", `${n}`, "--dir", `n${n}`);
await sleep(1500);
oncesig("succession", "draft", "--manifest", c.manifest, "--threshold", "4", "--addresses", seven.map((n) => `127.0.0.1:${PORT + 40 + n}`).join(), "--out", "next.toml", ...seven.map((n) => `n${n}/party${n}.card`));
const [cluster, digest, cell] = [/^cluster +(\w+)/m, /digest (\w+)/, /^cell (\d+)/m].map((pattern) => pattern.exec(oncesig("manifest", "show", ...next))[1]);
for (const n of seven) oncesig("manifest", "sign", ...next, "--admin-key", newKey(n), "--digest", digest);
for (const n of seven) oncesig("manifest", "sign", ...next, "--admin-key", oldKey(n), "--digest", digest, "--hand-over-to", cluster, "--secret", `${home}/cluster/p${n}.secret`);
for (const n of seven) {
  oncesig("party", "pin", ...next, "--secret", `n${n}/party.secret`, "--cluster", cluster);
  oncesig("succession", "policy", "--like", `${n}`, ...next, "--admin-key", newKey(n), "--policy", `n${n}/policy.toml`);
  fs.mkdirSync(`${dir}/n${n}/data`); fs.renameSync(`${dir}/n${n}/party.secret.first-start`, `${dir}/n${n}/data/first-start`);
  fs.writeFileSync(`${dir}/n${n}/party.toml`, `manifest = "../next.toml"\nsecret = "party.secret"\npolicy = "policy.toml"\ncell = ${cell}\ndata_dir = "data"\nadmin = "127.0.0.1:${PORT + 50 + n}"\npool = 3000\n`);
  launch([BIN, "party", "--config", `${dir}/n${n}/party.toml`]);
}
if (TRIP) {
  launch([process.execPath, "-e", `const net=require("net"),dgram=require("dgram"),later=f=>setTimeout(f,${TRIP / 2});${JSON.stringify(seven.map((n) => PORT + 40 + n))}.forEach(port=>{
  net.createServer({noDelay:true},near=>{const far=net.connect({port,host:"127.0.0.1",noDelay:true});for(const[a,b]of[[near,far],[far,near]])a.on("data",d=>later(()=>b.write(d))).on("close",()=>later(()=>b.destroy())).on("error",()=>{})}).listen(port,"127.0.0.9");
  const udp=()=>dgram.createSocket({type:"udp4",recvBufferSize:4<<20}).on("error",()=>{}),front=udp(),backs=new Map();
  front.on("message",(d,from)=>{if(!backs.has(from.port))backs.set(from.port,udp().on("message",r=>later(()=>front.send(r,from.port,from.address))));later(()=>backs.get(from.port).send(d,port,"127.0.0.1"))}).bind(port,"127.0.0.9")})`]);
  fs.appendFileSync(a.argv.at(-1), seven.map((n) => `\n[[route]]\ncell = ${cell}\nparty = ${n}\naddress = "127.0.0.9:${PORT + 40 + n}"\n`).join(""));
}
await halt(first, "SIGTERM"); fs.copyFileSync(file, `${dir}/stale.db`);
install(c.manifest, a.manifest); revive(a);
await need("A does not serve", async () => (await call("/v1/sign", { key: c.key, message: "aGk=" }, a.url)).signature);
await halt(a, "SIGTERM");
oncesig("succession", "run", "--config", first.config, ...next);
add(3, `${dir}/next.toml`, newKey); install(`${dir}/next.toml`, b.manifest); revive(b);
const given = await need("B signs no job", async () => (await job(b, "payout-2")).signature);
await sleep(3000);
revive(a);
if (process.env.CONTROL) await sleep(3000);
const wrong = new Set();
await Promise.all(["/v1/cancel", "/v1/lookup"].map(async (route) => {
  for (const end = Date.now() + 3000; Date.now() < end; await sleep(20)) {
    const r = await call(route, { job: "payout-2", key: c.key, message: btoa("payout-2") }, a.url);
    if (r.status && r.code !== "retry" && r.signature !== given) wrong.add(`${route} said ${r.outcome ?? r.code}`);
  }
}));
let sound;
await until(8, async () => (sound = await job(b, "payout-3")).signature);
const then = `B, on the sound store, now ${sound.signature ? "signs" : `says: ${sound.message.slice(0, 90)}`}`, fault = wrong.size || !sound.signature;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: of a signed job, ${[...wrong].join(" and ") || "A gave no outcome"}; ${then}`);

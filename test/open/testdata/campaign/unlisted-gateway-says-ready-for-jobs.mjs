// A gateway is added to the old epoch after a successor's draft. From the handover on it refuses every job, so /readyz?jobs must not give 200.
// CONTROL=1 adds it before the draft. Needs 70 free ports.
const MODE = process.env.CONTROL ? "both" : "listed", seven = [1, 2, 3, 4, 5, 6, 7], next = ["--manifest", "next.toml"];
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
const a = gateway(2, `${dir}/stale.db`);
if (MODE !== "listed") add(2, c.manifest, oldKey);
for (const n of seven) oncesig("party", "init", "--number", `${n}`, "--dir", `n${n}`);
await sleep(1500);
oncesig("succession", "draft", "--manifest", c.manifest, "--threshold", "4", "--addresses", seven.map((n) => `127.0.0.1:${PORT + 40 + n}`).join(), "--out", "next.toml", ...seven.map((n) => `n${n}/party${n}.card`));
const [cluster, digest, cell] = [/^cluster +(\w+)/m, /digest (\w+)/, /^cell (\d+)/m].map((pattern) => pattern.exec(oncesig("manifest", "show", ...next))[1]);
for (const n of seven) oncesig("manifest", "sign", ...next, "--admin-key", newKey(n), "--digest", digest);
for (const n of seven) oncesig("manifest", "sign", ...next, "--admin-key", oldKey(n), "--digest", digest, "--hand-over-to", cluster, "--secret", `${home}/cluster/p${n}.secret`);
if (MODE === "listed") add(2, c.manifest, oldKey);
for (const n of seven) {
  oncesig("party", "pin", ...next, "--secret", `n${n}/party.secret`, "--cluster", cluster);
  oncesig("succession", "policy", "--like", `${n}`, ...next, "--admin-key", newKey(n), "--policy", `n${n}/policy.toml`);
  fs.mkdirSync(`${dir}/n${n}/data`); fs.renameSync(`${dir}/n${n}/party.secret.first-start`, `${dir}/n${n}/data/first-start`);
  fs.writeFileSync(`${dir}/n${n}/party.toml`, `manifest = "../next.toml"\nsecret = "party.secret"\npolicy = "policy.toml"\ncell = ${cell}\ndata_dir = "data"\nadmin = "127.0.0.1:${PORT + 50 + n}"\npool = 3000\n`);
  launch([BIN, "party", "--config", `${dir}/n${n}/party.toml`]);
}
await halt(first, "SIGTERM"); fs.copyFileSync(file, `${dir}/stale.db`);
install(c.manifest, a.manifest); revive(a);
await need("A does not serve", async () => (await call("/v1/sign", { key: c.key, message: "aGk=" }, a.url)).signature);
oncesig("succession", "run", "--config", first.config, ...next);
await sleep(3000);
let signed = 0, green = 0, last;
for (let i = 0; i < 30; i++, await sleep(500)) { signed += !!(last = await job(a, `job-${i}`)).signature; green += (await call("/readyz?jobs", null, a.url)).status === 200; }
const alarms = (await (await fetch(a.admin + "/status")).json()).alarms?.map((x) => x.kind) ?? [], doctor = cli(["doctor", "--config", a.argv.at(-1)]), fault = !signed && green > 5;
if (process.env.V) console.log(doctor.out, cli(["status", "--url", a.url], { env }).out, sh(`tail -n 5 ${a.log}`));
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${signed} of 30 jobs signed, /readyz?jobs gave 200 ${green} times, alarms [${alarms}], doctor exits with ${doctor.code}; ${last.message ?? ""}`);

// CHANGELOG: "A freeze stops the old epoch while its successor is down, even by label", and it should beside any number of keys that only the successor has. An owner with its own secret has 1,000 old
// keys and 1,000 that the successor made, in mixed order. Four new parties stop, and a gateway signs on in the old epoch. The owner runs `keys freeze --keys FILE`, and
// repeats it five times, as it is told to. No old key should sign. CONTROL=1 lists only the old keys. PLAIN=1 N=250 makes one call to /v1/freeze instead. N is the 1,000.
const CONTROL = process.env.CONTROL === "1", seven = [1, 2, 3, 4, 5, 6, 7];
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r.stdout; };
const oldOp = (n) => ["--manifest", c.manifest, "--admin-key", `${home}/cluster/p${n}.admin`, "--policy", `${home}/cluster/p${n}.policy`];
const operators = (...args) => seven.forEach((n) => must("policy", ...args, ...oldOp(n)));
const down = (nodes, signal) => Promise.all(nodes.map((n) => halt(n, signal)));
async function up(nodes) { nodes.forEach((n) => revive(n)); for (const n of nodes) if (!(await ready(n, 60))) throw new Error(`${n.name} is not ready`); }
async function settled(seconds, ask) { let r; await until(seconds, async () => (r = await ask()).status && r.code !== "retry"); return r; }
const next = `${dir}/next/manifest.toml`, own = (n, file) => `${dir}/next/${n}/${file}`, heirs = [];
const newOp = (n) => ["--manifest", next, "--admin-key", own(n, "admin.key"), "--policy", own(n, "policy.toml")];
function succeed(via) {
  const m = ["--manifest", next], url = ["--url", via.url, "--timeout", "20s"];
  for (const n of seven) must("party", "init", "--number", `${n}`, "--dir", own(n, ""));
  const id = must("succession", "draft", ...url, "--manifest", c.manifest, "--addresses", seven.map((n) => `127.0.0.2:${PORT + n}`).join(), "--out", next,
    ...seven.map((n) => own(n, `party${n}.card`))).match(/cluster +(\w+)/)[1];
  for (const n of seven) must("manifest", "sign", ...m, "--admin-key", own(n, "admin.key"));
  for (const n of seven) must("manifest", "sign", ...url, ...m, "--hand-over-to", id, "--admin-key", `${home}/cluster/p${n}.admin`, "--secret", `${home}/cluster/p${n}.secret`);
  for (const n of seven) {
    const p = { name: `new party ${n}`, config: own(n, "party.toml"), log: own(n, "log"), data_dir: own(n, "data"), admin: `http://127.0.0.2:${PORT + 8 + n}` };
    must("party", "pin", ...m, "--secret", own(n, "party.secret"), "--cluster", id);
    must("succession", "policy", ...url, ...m, "--like", `${n}`, "--admin-key", own(n, "admin.key"), "--policy", own(n, "policy.toml"));
    fs.mkdirSync(p.data_dir); fs.renameSync(own(n, "party.secret.first-start"), `${p.data_dir}/first-start`);
    fs.writeFileSync(p.config, `manifest = '${next}'\nsecret = 'party.secret'\npolicy = 'policy.toml'\ncell = 100\ndata_dir = 'data'\n` +
      `admin = '${p.admin.slice(7)}'\npool = 3000\njournal_quota = '64 MiB'\nresults_quota = '256 MiB'\n`);
    p.argv = [BIN, "party", "--config", p.config]; revive(p); heirs.push(p);
  }
  return id;
}
const handOver = (via, timeout = "60s") => cli(["succession", "run", "--config", via.config, "--manifest", next, "--timeout", timeout]);
const install = (k) => { fs.copyFileSync(next, `${k.manifest}.new`); fs.renameSync(`${k.manifest}.new`, k.manifest); };
const moved = (k) => until(30, async () => (await call("/v1/status", null, k.url)).epoch === 2);
async function begin(coordinators, ...flags) {
  await start("--coordinators", `${coordinators}`, "--pool", "3000", ...flags);
  await down(c.coordinators, "SIGTERM");
  for (const k of c.coordinators) {
    fs.copyFileSync(c.manifest, k.manifest = `${dir}/${k.name}-manifest.toml`);
    fs.writeFileSync(k.config, fs.readFileSync(k.config, "utf8").replace(/^manifest = .*/m, `manifest = '${k.manifest}'`));
  }
  await up(c.coordinators);
  await sleep(1000);
}
async function tries(seconds, via, more = {}) {
  const got = {};
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(100)) { const r = await sign(more, via.url), kind = r.signature ? "signed" : r.code; got[kind] = (got[kind] ?? 0) + 1; }
  return got;
}
const kind = (r) => r.signature ? "signed" : r.code ?? r.status;
await begin(2);
const [k, first] = c.coordinators, N = +(process.env.N ?? 1000);
const make = async (prefix, via) => (await settled(60, () => call("/v1/keys", { labels: Array.from({ length: N }, (_, i) => prefix + i) }, via.url, 30000))).keys.map((key) => key.id);
const old = await make("old", k);
succeed(k);
if (handOver(k).code) throw new Error("the handover does not end");
install(first);
if (!(await moved(first))) throw new Error("the successor gets no request IDs");
const fresh = await make("new", first), all = CONTROL ? old : old.flatMap((key, i) => [key, fresh[i]]), left = [];
await down(heirs.slice(0, 4)); await sleep(1000); install(k); await sleep(4000);
if (!(await settled(10, sign)).signature) throw new Error("the old epoch does not sign");
fs.writeFileSync(`${dir}/keys.tsv`, all.join("\n") + "\n");
for (let i = 0; i < (process.env.PLAIN ? 1 : 6); i++) {
  if (process.env.PLAIN) await call("/v1/freeze", { keys: all.map((key) => ({ key })) }, k.url, 20000);
  else cli(["keys", "freeze", "--keys", `${dir}/keys.tsv`, "--url", k.url, "--manifest", next, "--client", c.client]);
  let signed = 0;
  for (let at = 0; at < N; at += 25) await Promise.all(old.slice(at, at + 25).map(async (key) => { if ((await sign({ key }, k.url)).signature) signed++; }));
  left.push(signed);
}
finish(left.at(-1) ? 1 : 0, `${left.at(-1) ? "FAULT" : "held"}: of ${N} old keys, so many sign after each run: ${left.join(", ")}`);

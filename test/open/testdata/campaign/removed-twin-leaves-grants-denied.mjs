// A successor with two cells has a grant of its own. Both stop, and the old operators make two unrelated edits. One cell returns, and the other is removed. The grant should sign. CONTROL=1 makes one edit.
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
const E = process.env, say = (...a) => E.V && console.log(new Date().toISOString().slice(14, 21), ...a);
const create = (via, label, seconds) => settled(seconds, () => call("/v1/keys", { labels: [label] }, via.url, 15000));
const wipe = (nodes) => nodes.forEach((n) => fs.rmSync(n.data_dir, { recursive: true }));
const marks = () => sh(`cd ${dir}; find . -name 'restore-un*' | sort | tr '\\n' ' '`);
const signs = async (via) => { if (!(await until(40, async () => (await sign({}, via.url)).signature))) throw new Error("nothing signs"); };
function revise(file, keys, via, ...change) {
  const rev = `${dir}/rev.toml`, url = ["--url", via.url, "--timeout", "20s"];
  must("manifest", "revise", ...url, "--manifest", file, "--out", rev, ...change);
  for (const n of [1, 2, 3, 4]) must("manifest", "sign", ...url, "--manifest", rev, "--admin-key", keys(n));
  for (const k of c.coordinators) { fs.copyFileSync(rev, `${k.manifest}.new`); fs.renameSync(`${k.manifest}.new`, k.manifest); }
  fs.renameSync(rev, file);
}
const oldKey = (n) => `${home}/cluster/p${n}.admin`, newKey = (n) => own(n, "admin.key");
await begin(2);
const [first, second] = c.coordinators, heirsDo = (...args) => seven.forEach((n) => must("policy", ...args, ...newOp(n)));
operators("disable-key", c.key, "--offline"); await sleep(2000);
succeed(first);
if (handOver(first).code) throw new Error("the handover does not end");
c.coordinators.forEach(install);
for (const k of c.coordinators) if (!(await moved(k))) throw new Error("the successor gets no request IDs");
async function addCell(cell, ip) {
  revise(next, newKey, first, "--cell", `${cell}=` + seven.map((n) => `${ip}:${PORT + n}`).join());
  const nodes = seven.map((n) => {
    const config = own(n, `${cell}.toml`), admin = `${ip}:${PORT + 8 + n}`;
    fs.writeFileSync(config, `manifest = '${next}'\nsecret = 'party.secret'\npolicy = 'policy.toml'\ncell = ${cell}\ndata_dir = 'data${cell}'\nadmin = '${admin}'\npool = 3000\njournal_quota = '64 MiB'\nresults_quota = '256 MiB'\n`);
    return { name: `party ${n} of cell ${cell}`, log: own(n, `${cell}.log`), admin: `http://${admin}`, argv: [BIN, "party", "--config", config] };
  });
  await up(nodes); await sleep(3000); return nodes;
}
const twins = await addCell(101, "127.0.0.3");
const mustSign = async () => { if (!(await until(20, async () => (await sign()).signature))) throw new Error("the key does not sign once it is enabled"); };
heirsDo("enable-key", c.key, "--offline"); await sleep(3000); await mustSign();
const other = (await call("/v1/keys?limit=3")).keys.find((k) => k.id !== c.key).id;
await down([...twins, ...heirs], "SIGTERM");
operators("disable-key", other, "--offline");
if (!CONTROL) operators("enable-key", other, "--offline");
await sleep(2000); await up(heirs); await sleep(3000);
say(await tries(1, first));
revise(next, newKey, first, "--remove-cell", "101"); await sleep(5000);
await down(heirs, "SIGTERM"); await up(heirs);
const ok = await until(30, async () => (await sign()).signature), r = await sign();
const status = cli(["status", "--url", first.url, "--manifest", next]); say(status.out);
finish(ok ? 0 : 1, ok ? "held: the new operators' grant signs" : `FAULT: 30 s after the lost cell was removed and the other restarted, the new operators' own grant gets ${r.code}: ${r.message}`);

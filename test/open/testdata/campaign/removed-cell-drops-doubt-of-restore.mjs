// docs/operate/backup.md: after a restore with no --keys, "no key is then made until a coordinator's note from before shows that none is missing". Every disk and note
// is lost, and a party of the second cell is restored from a backup that lacks "alice". Making keys is refused, rightly. Four operators then remove the lowest cell.
// The label should get no second key. CONTROL=1 removes no cell. RESTORED=0 restores in the lowest cell.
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
await begin(1, "--cells", "2");
const [k] = c.coordinators, p = c.parties[+(process.env.RESTORED ?? 7)], create = (label, seconds) => settled(seconds, () => call("/v1/keys", { labels: [label] }, k.url, 15000));
await sleep(1000);
must("backup", "export", "--config", p.config, `${dir}/backup`);
const was = (await create("alice", 30)).keys[0].id; await sleep(1500);
await down([...c.parties, k]);
for (const n of c.parties) fs.rmSync(n.data_dir, { recursive: true });
sh(`find ${home} -name '*.keys*' -o -name '*note*' -o -name '*.signed' -o -name '*.freezes' | xargs rm`);
must("backup", "restore", "--config", p.config, `${dir}/backup`);
[...c.parties, k].forEach((n) => revive(n));
if (!(await until(40, async () => (await sign()).signature))) throw new Error("nothing signs");
if (!(await until(30, async () => /restore with --keys/.test((await create("alice", 1)).message)))) throw new Error("the restore is not in doubt");
if (!CONTROL) {
  const rev = `${dir}/rev.toml`, url = ["--url", k.url, "--timeout", "20s"];
  must("manifest", "revise", ...url, "--manifest", c.manifest, "--out", rev, "--remove-cell", "0");
  for (const n of [1, 2, 3, 4]) must("manifest", "sign", ...url, "--manifest", rev, "--admin-key", `${home}/cluster/p${n}.admin`);
  fs.copyFileSync(rev, `${k.manifest}.new`); fs.renameSync(`${k.manifest}.new`, k.manifest); fs.renameSync(rev, c.manifest);
}
const r = await create("alice", 12), now = r.keys?.[0].id;
finish(now && now !== was ? 1 : 0, now && now !== was ? `FAULT: once the lowest cell was removed, label alice, whose key was ${was}, got ${now}` : `held: ${now ?? r.message}`);

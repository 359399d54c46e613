// docs/tenants.md: freezes "go along in a succession". The old epoch regains a frozen key from its backup after the handover, and `succession run` is repeated.
// The key should stay frozen. The 80,000 earlier freezes only make the race sure. CONTROL=1: it is regained before the first run.
// ---- A cluster that is set up and run by the manual's commands. ----
const CONTROL = process.env.CONTROL === "1", range = (n) => Array.from({ length: n }, (_, i) => i + 1);
let bin = BIN, nextPort = PORT, E; // E is the present epoch
const address = () => `127.0.0.1:${nextPort++}`, gateways = c.coordinators = [], epochs = [];
const tryCli = (args, cwd = dir) => new Promise((done) => {
  const p = spawn(bin, args.map(String), { cwd, timeout: 150000, env: { ...process.env, ...(gateways[0]?.pid && !(c.direct && args[1] === "sign") && { ONCESIG_URL: gateways[0].url }) } });
  let out = "", stdout = ""; p.stdout.on("data", (d) => { out += d; stdout += d; }); p.stderr.on("data", (d) => out += d);
  p.on("close", (code) => done({ code: code ?? 99, out: out.trim(), stdout: stdout.trim() }));
});
const must = async (args, cwd) => { const r = await tryCli(args, cwd); if (r.code) throw new Error(`${args.join(" ").slice(0, 200)}: ${r.out.slice(-1500)}`); return r.stdout; };
const install = (from, to) => { fs.copyFileSync(from, `${to}.new`); fs.renameSync(`${to}.new`, to); };
const all = (list, f) => Promise.all(list.map(f)), op = (n, e = E) => `${dir}/e${e.number}/${n}`;
const up = (node) => { node.argv[0] = bin; revive(node); };
function addParty(e, cell, n) {
  const etc = `${op(n, e)}/cell${cell}`, p = { e, cell, n, etc, config: `${etc}/party.toml`, data: `${etc}/data`, log: `${etc}/log`, admin: `http://${address()}` };
  fs.mkdirSync(p.data, { recursive: true });
  for (const f of ["party.secret", "manifest.toml", "policy.toml"]) install(`${op(n, e)}/${f}`, `${etc}/${f}`);
  if (fs.existsSync(`${op(n, e)}/party.secret.first-start`)) fs.renameSync(`${op(n, e)}/party.secret.first-start`, `${p.data}/first-start`);
  fs.writeFileSync(p.config, `manifest='manifest.toml'\nsecret='party.secret'\npolicy='policy.toml'\ncell=${cell}\ndata_dir='data'\nadmin='${p.admin.slice(7)}'\npool=4000\ncores=2\njournal_quota='256 MiB'\nresults_quota='256 MiB'\n${c.more ?? ""}`);
  p.argv = [bin, "party", "--config", p.config]; e.parties.push(p); up(p); return p;
}
async function newEpoch(t, n) { const e = { number: epochs.length + 1, t, ops: range(n), parties: [] }; epochs.push(e); e.manifest = `${dir}/e${e.number}/manifest.toml`; await all(e.ops, (i) => must(["party", "init", "--number", i, "--dir", op(i, e)])); return e; }
const cards = (e) => e.ops.map((n) => `${op(n, e)}/party${n}.card`), as = (who = "client") => ["--client", `${dir}/${who}/client.secret`, "--manifest", E.manifest];
async function setUp({ t = 4, n = 7, cells = 1, coordinators = 1, binding = [] } = {}) {
  E = await newEpoch(t, n); await must(["client", "init", "--dir", "client"]); c.token = "t".repeat(32);
  for (const k of range(coordinators)) await must(["coordinator", "init", "--number", k, "--dir", `k${k}`]);
  await must(["manifest", "assemble", ...binding, "--manifest", E.manifest, "--threshold", t, ...range(cells).flatMap((k) => ["--cell", `${k - 1}=${E.ops.map(address)}`]), ...cards(E), ...range(coordinators).map((k) => `k${k}/coordinator${k}.card`)]);
  for (const i of E.ops) await must(["manifest", "sign", "--manifest", E.manifest], op(i));
  E.id = await must(["manifest", "verify", "--manifest", E.manifest]);
  await all(E.ops, async (i) => { install(E.manifest, `${op(i)}/manifest.toml`); for (const a of [["party", "pin", "--cluster", E.id], ["policy", "init"], ["policy", "add-client", "app", `${dir}/client/client.card`, "--group", "default", "--create"]]) await must(a, op(i)); });
  for (const k of range(cells)) for (const i of E.ops) addParty(E, k - 1, i);
  for (const k of range(coordinators)) {
    const g = { etc: `${dir}/k${k}`, config: `${dir}/k${k}/c.toml`, log: `${dir}/k${k}/log`, url: `http://${address()}`, admin: `http://${address()}` };
    install(E.manifest, `${g.etc}/manifest.toml`); fs.writeFileSync(`${g.etc}/tokens`, c.token, { mode: 0o600 });
    fs.writeFileSync(g.config, `manifest='manifest.toml'\nsecret='coordinator.secret'\nlisten='${g.url.slice(7)}'\nadmin='${g.admin.slice(7)}'\nclient='../client/client.secret'\ntoken_file='tokens'\n`);
    g.argv = [bin, "coordinator", "--config", g.config]; gateways.push(g); up(g);
  }
  await allReady([...E.parties, ...gateways]);
}
const allReady = (nodes) => all(nodes, async (p) => { if (!(await ready(p, 40))) throw new Error(`${p.config} is not ready: ${await fetch(p.admin + "/readyz").then((r) => r.text(), () => sh(`tail -n 3 ${p.log}`))}`); });
const installPolicies = (e = E) => e.parties.forEach((p) => install(`${op(p.n, e)}/policy.toml`, `${p.etc}/policy.toml`));
async function policies(args, e = E, who = e.ops) { await all(who, (n) => must(["policy", ...args], op(n, e))); installPolicies(e); await sleep(1800); }
function spread(e = E) { for (const to of [...e.ops.map((n) => op(n, e)), ...[...e.parties, ...(e === E ? gateways : [])].map((p) => p.etc)]) install(e.manifest, `${to}/manifest.toml`); }
async function revise(change, e = E) {
  await must(["manifest", "revise", "--manifest", e.manifest, "--out", `${dir}/draft.toml`, ...change]);
  try { for (const n of e.ops) await must(["manifest", "sign", "--manifest", `${dir}/draft.toml`], op(n, e)); } catch (x) { fs.rmSync(`${dir}/draft.toml`); throw x; }
  fs.renameSync(`${dir}/draft.toml`, e.manifest); spread(e); await sleep(1800);
}
async function draftSuccessor({ t = 4, n = 7, cells = 1, like = (i) => Math.min(i, E.ops.length) } = {}) { // steps 2 to 4
  const e = await newEpoch(t, n);
  e.id = (await must(["succession", "draft", "--manifest", E.manifest, "--threshold", t, ...range(cells).flatMap(() => ["--addresses", e.ops.map(address).join()]), "--out", e.manifest, ...cards(e)])).match(/cluster +(\w+)/)[1];
  for (const i of e.ops) await must(["manifest", "sign", "--manifest", e.manifest], op(i, e));
  for (const i of E.ops) await must(["manifest", "sign", "--manifest", e.manifest, "--hand-over-to", e.id, ...(c.unsealed ? [] : ["--weaker", `${t}-of-${n}`])], op(i));
  await all(e.ops, async (i) => { install(e.manifest, `${op(i, e)}/manifest.toml`); await must(["party", "pin", "--cluster", e.id], op(i, e)); }); for (const i of e.ops) await must(["succession", "policy", "--like", like(i)], op(i, e));
  for (const [, cell] of (await must(["manifest", "show", "--manifest", e.manifest])).matchAll(/^cell (\d+)/gm)) for (const i of e.ops) addParty(e, +cell, i);
  return e;
}
async function handOver(e) { await must(["succession", "run", "--config", gateways[0].config, "--manifest", e.manifest, "--timeout", "100s"]); E = e; spread(); await allReady(e.parties); await sleep(3000); }
const settled = async (route, body, seconds = 15, via) => { let r; await until(seconds, async () => (r = await call(route, body, via, 30000)).status && r.code !== "retry"); return r; };
const makeKeys = async (labels) => { const r = await settled("/v1/keys", { labels }, 30); if (!r.keys) throw new Error(`no keys: ${JSON.stringify(r)}`); return r.keys; };
const newRequest = async (key, more) => ({ key, request_id: `${(await settled("/v1/stamp")).stamp}.${crypto.randomUUID()}`, message: btoa(`pay ${Math.random()}!`), ...more });
async function restart(p, wipe, flags = []) { // as docs/operations.md has it
  await must(["status", "--manifest", E.manifest, "--safe-to-restart", "--wait", "40s", ...flags]); await must(["party", "drain", "--config", p.config]); await halt(p, "SIGTERM");
  if (wipe) { await exportAudit(p); fs.rmSync(p.data, { recursive: true }); fs.mkdirSync(p.data); }
  up(p); await allReady([p]);
}
const exportAudit = (p) => { fs.mkdirSync(`${dir}/audit`, { recursive: true }); return must(["audit", "export", "--config", p.config, "--dir", `${dir}/audit`]); };
// ---- The case. ----
await setUp(); await policies(["allow-group", "app", "default", "--own"]); await makeKeys(["a"]);
for (const i of range(80)) if ((await settled("/v1/freeze", { keys: range(1000).map((k) => ({ label: "a", path: `customer/${crypto.randomUUID()}/${i}/${k}` })) })).code) throw new Error("no freeze");
const old = E, [first] = old.parties, [g] = gateways, oldBackup = ["--config", first.config, "old-backup"];
const whileStopped = async (nodes, act) => { await all(nodes, (p) => halt(p, "SIGTERM")); await act(); nodes.forEach(up); await allReady(nodes); };
const restore = async () => { await whileStopped([first], () => must(["backup", "restore", ...oldBackup])); await sleep(4000); await must(["backup", "export", "--config", old.parties[6].config, "old-backup"]); };
await whileStopped(old.parties, () => old.parties.forEach((p) => sh(`cp -a ${p.data} ${p.data}.snapshot`)));
const [key] = await makeKeys(["b"]); await must(["keys", "freeze", ...as(), "b"]); await must(["backup", "export", ...oldBackup]);
await whileStopped([...old.parties, g], () => { old.parties.forEach((p) => sh(`rm -r ${p.data}; mv ${p.data}.snapshot ${p.data}`)); fs.rmSync(`${g.etc}/coordinator.secret.keys-note`); });
if (CONTROL) await restore();
await handOver(await draftSuccessor());
if (!CONTROL) await restore();
await handOver(E);
const got = await settled("/v1/sign", await newRequest(key.id));
finish(got.signature ? 1 : got.code === "denied" ? 0 : 2, got.signature ? "FAULT: the old parties have the key and its freeze; the second run handed over the key alone, and it signs" : `held: ${got.code}`);

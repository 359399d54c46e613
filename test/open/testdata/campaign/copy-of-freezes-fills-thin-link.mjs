// Runs as root in a new network namespace, and needs tc. One coordinator reaches the parties over 5 Mbit/s each way, with 100 ms of buffer.
// An owner has frozen 99,000 paths, within the default limit. The coordinator is restarted. CONTROL=1 freezes nothing.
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
const MBIT = +(process.env.MBIT ?? 5), CALLS = process.env.CONTROL ? 0 : +(process.env.CALLS ?? 99);
const shell = (line) => { const out = sh(line); if (out) finish(2, `could not test: ${line}: ${out}`); };
shell("ip link set lo mtu 1500 gso_max_segs 1 up");
await setUp(); await policies(["allow-group", "app", "default", "--own"]); c.key = (await makeKeys(["a"]))[0].id; c.parties = E.parties;
const co = c.coordinators[0], ports = [...fs.readFileSync(E.manifest, "utf8").matchAll(/127\.0\.0\.1:(\d+)/g)].map((m) => m[1]);
for (let i = 0; i < CALLS; i++) {
  const keys = Array.from({ length: 1000 }, (_, k) => ({ key: c.key, path: `customer/${i * 1000 + k}` })); let r;
  if (!(await until(10, async () => (r = await call("/v1/freeze", { keys })).status === 200))) finish(2, `no freeze: ${JSON.stringify(r)}`);
}
await sleep(2000);
await Promise.all([...c.parties, ...c.coordinators].map((n) => halt(n)));
c.parties.forEach((p, i) => {
  fs.writeFileSync(p.config, `listen = "0.0.0.0:${ports[i]}"\n` + fs.readFileSync(p.config, "utf8").replace(/^listen .*\n/gm, ""));
  fs.appendFileSync(co.config, `\n[[route]]\nparty = ${i + 1}\naddress = "127.0.8.${i + 1}:${ports[i]}"\n`);
  revive(p);
});
revive(co);
if (!(await ready(co, 40))) finish(2, "not ready");
await sleep(6000);
shell("tc qdisc add dev lo root handle 1: htb");
for (const [n, way] of [[1, "src"], [2, "dst"]]) shell(`tc class add dev lo parent 1: classid 1:${n} htb rate ${MBIT}mbit quantum 1514 &&
  tc qdisc add dev lo parent 1:${n} handle ${n + 1}: bfifo limit ${MBIT * 12500} && tc filter add dev lo parent 1: protocol ip u32 match ip ${way} 127.0.8.0/24 flowid 1:${n}`);
const carried = () => [1, 2].map((n) => +/Sent (\d+)/.exec(sh(`tc -s class show dev lo classid 1:${n}`))[1]);
async function measure(seconds) {
  const before = carried(), calls = [], why = {}; let worst = 0;
  for (let i = 0; i < 20 * seconds; i++, await sleep(50)) { const t = Date.now(); calls.push(call("/v1/stamp").then((s) => s.stamp ? sign({ request_id: `${s.stamp}.${crypto.randomUUID()}` }) : s).then((r) => (worst = Math.max(worst, Date.now() - t), r.signature ? (Date.now() - t <= 250 ? "in time" : "late") : r.code))); }
  for (const k of await Promise.all(calls)) why[k] = (why[k] ?? 0) + 1;
  console.log(`${JSON.stringify(why)}, worst ${worst} ms, MB in and out: ${carried().map((b, i) => ((b - before[i]) / 1e6).toFixed(1))}`);
  return (why["in time"] ?? 0) + (why.late ?? 0);
}
if ((await measure(5)) < 90) finish(2, "could not test: it did not sign before the restart");
await halt(co, "SIGTERM"); revive(co);
const began = Date.now(); await ready(co, 30); console.log(`restarted, and ready after ${Date.now() - began} ms`);
let good = 0;
for (let i = 0; i < 6; i++) good += await measure(5);
finish(good < 500 ? 1 : 0, `${good < 500 ? "FAULT" : "held"}: ${good} of 600 requests signed in the 30 s after it was ready`);

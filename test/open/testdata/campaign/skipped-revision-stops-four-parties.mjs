// Three cells, none ever removed, and no freeze. Party 1 of the third is down during two revisions that add coordinators. It comes back when only parties 2 to 4 of its cell are up.
// Four parties are up and connected, so they should sign. CONTROL=1 makes only one revision.
// Runs in a new network namespace.
// A cluster of any shape, set up by docs/setup.md. Party N of cell K in epoch E listens on 127.E.K.N.
const upTo = (n) => [...Array(n).keys()].map((i) => i + 1), CONTROL = process.env.CONTROL === "1";
const run = (...args) => new Promise((done) => { const p = launch([BIN, ...args.flat().map(String)], { stdio: ["ignore", "pipe", "pipe"] }); let out = ""; for (const s of [p.stdout, p.stderr]) s.on("data", (d) => (out += d)); p.on("close", (code) => done({ code, out: out.trim() })); });
const must = async (...args) => { const r = await run(...args); if (r.code) throw new Error(`${args.flat().slice(0, 2).join(" ")}: ${r.out}`); return r.out; };
const install = (from, to) => { fs.copyFileSync(from, `${to}.new`); fs.renameSync(`${to}.new`, to); };
const url = () => ["--url", c.coordinators.map((k) => k.url).join()];
let settings = "pool = 3000\ncores = 2\n";
function epoch(E, t, n) { const d = `${dir}/e${E}`; return { E, t, n, d, all: upTo(n), cells: new Map(), manifest: `${d}/manifest.toml`, admin: (p) => ["--admin-key", `${d}/${p}/admin.key`], secret: (p) => ["--secret", `${d}/${p}/party.secret`], policy: (p) => ["--policy", `${d}/${p}/policy.toml`], where: (k) => upTo(n).map((p) => `127.${E}.${k % 100}.${p}:${PORT}`).join() }; }
const cards = (e) => Promise.all(e.all.map(async (p) => (await must("party", "init", "--number", p, "--dir", `${e.d}/${p}`), `${e.d}/${p}/party${p}.card`)));
const operators = (e, ...args) => Promise.all(e.all.map((p) => must("policy", ...args, "--manifest", e.manifest, e.admin(p), e.policy(p))));
function startCell(e, k, first) {
  e.cells.set(k, e.all.map((p) => {
    const at = `${e.d}/${p}`, config = `${at}/party${k}.toml`, admin = `127.${e.E}.${k % 100}.${p}:${PORT + 1}`, node = { p, k, config, argv: [BIN, "party", "--config", config], log: `${at}/log${k}`, admin: `http://${admin}`, data_dir: `${at}/data${k}` };
    fs.writeFileSync(config, `manifest = '${e.manifest}'\nsecret = 'party.secret'\npolicy = 'policy.toml'\ncell = ${k}\ndata_dir = 'data${k}'\nadmin = '${admin}'\njournal_quota = '256 MiB'\nresults_quota = '256 MiB'\n${settings}`);
    if (first) { fs.mkdirSync(node.data_dir); fs.renameSync(`${at}/party.secret.first-start`, `${node.data_dir}/first-start`); }
    revive(node); return node;
  }));
  return e.cells.get(k);
}
async function found(t, n, cells = [0], coordinators = 1) {
  const e = epoch(1, t, n), all = await cards(e);
  for (const k of upTo(coordinators)) { await must("coordinator", "init", "--number", k, "--dir", `${dir}/c${k}`); all.push(`${dir}/c${k}/coordinator${k}.card`); }
  await must("client", "init", "--dir", `${dir}/client`);
  await must("manifest", "assemble", "--threshold", t, cells.flatMap((k) => ["--cell", `${k}=${e.where(k)}`]), "--manifest", e.manifest, all);
  for (const p of e.all) await must("manifest", "sign", "--manifest", e.manifest, e.admin(p));
  e.id = (await must("manifest", "show", "--manifest", e.manifest)).match(/cluster +(\w+)/)[1];
  for (const p of e.all) await must("party", "pin", "--manifest", e.manifest, e.secret(p), "--cluster", e.id);
  await operators(e, "init"); await operators(e, "add-client", "shop", `${dir}/client/client.card`, "--group", "*", "--create", "--own");
  cells.forEach((k, i) => startCell(e, k, !i));
  fs.writeFileSync(`${dir}/token`, (c.token = crypto.randomBytes(16).toString("hex")), { mode: 0o600 });
  c.coordinators = upTo(coordinators).map((k) => {
    const at = `${dir}/c${k}`, config = `${at}/coordinator.toml`, node = { config, manifest: `${at}/manifest.toml`, argv: [BIN, "coordinator", "--config", config], log: `${at}/log`, url: `http://127.0.0.1:${PORT + 2 * k}`, admin: `http://127.0.0.1:${PORT + 2 * k + 1}` };
    install(e.manifest, node.manifest);
    fs.writeFileSync(config, `manifest = 'manifest.toml'\nsecret = 'coordinator.secret'\nlisten = '${node.url.slice(7)}'\nadmin = '${node.admin.slice(7)}'\nclient = '../client/client.secret'\ntoken_file = '../token'\nmemory = '1 GiB'\n`);
    revive(node); return node;
  });
  if (!(c.key = await until(60, async () => (await call("/v1/keys", { labels: ["first"] })).keys[0].id))) throw new Error("no key");
  if (!(await until(30, async () => (await sign()).signature))) throw new Error("cannot sign");
  return e;
}
// Steps 2 to 4 of docs/succession.md.
async function draftSuccessor(from, t, n, { givers = [from], flags = [], cells = 1 } = {}) {
  const e = epoch(from.E + 1, t, n), all = await cards(e);
  const out = await must("succession", "draft", url(), "--manifest", from.manifest, flags, "--threshold", t, upTo(cells).flatMap((k) => ["--addresses", e.where(k - 1)]), "--out", e.manifest, all);
  e.id = out.match(/cluster +(\w+)/)[1]; e.first = +out.match(/^cell (\d+)/m)[1];
  for (const p of e.all) await must("manifest", "sign", "--manifest", e.manifest, e.admin(p));
  for (const old of givers) for (const p of old.signers ?? old.all) await must("manifest", "sign", url(), "--manifest", e.manifest, "--hand-over-to", e.id, old.admin(p), old.secret(p), givers.some((g) => t < g.t || n < g.n) ? ["--weaker", `${t}-of-${n}`] : []);
  for (const p of e.all) {
    await must("party", "pin", "--manifest", e.manifest, e.secret(p), "--cluster", e.id);
    await must("succession", "policy", url(), "--like", Math.min(p, givers[0].signers?.length ?? givers[0].n), "--manifest", e.manifest, e.admin(p), e.policy(p));
  }
  upTo(cells).forEach((k) => startCell(e, e.first + k - 1, k === 1));
  return e;
}
const handOver = (e, timeout = "90s") => run("succession", "run", "--config", c.coordinators[0].config, "--manifest", e.manifest, "--timeout", timeout);
const publish = (e) => c.coordinators.forEach((k) => install(e.manifest, k.manifest));
async function revise(e, ...change) {
  const next = `${e.d}/next.toml`; fs.rmSync(next, { force: true });
  await must("manifest", "revise", url(), "--manifest", e.manifest, "--out", next, ...change);
  for (const p of upTo(e.t)) await must("manifest", "sign", url(), "--manifest", next, e.admin(p));
  fs.renameSync(next, e.manifest); publish(e); await sleep(2000);
}
const stop = (nodes, signal) => Promise.all(nodes.filter((p) => mine.has(p.pid)).map((p) => halt(p, signal)));
// Cuts are made by nft in a table of this script's own: packets of processes with a given group ID to a cell's addresses are dropped.
sh("ip link set lo up");
const nft = (text) => { const r = spawnSync("nft", ["-f", "-"], { input: text, encoding: "utf8" }); if (r.status !== 0) throw new Error(`nft: ${r.stderr ?? r.error}`); };
const table = `ip repro${process.pid}`, heal = () => nft(`table ${table} {}\ndelete table ${table}\n`);
const cut = (...ways) => { process.on("exit", heal); nft(`table ${table} {\n chain out {\n type filter hook output priority 0;\n${ways.map(([gid, k]) => `meta skgid ${gid} ip daddr 127.1.${k}.0/24 th dport ${PORT} drop\n`).join("")}}\n}\n`); };
const regroup = async (nodes, gid) => { await stop(nodes, "SIGTERM"); nodes.forEach((p) => revive(p, { gid })); };
const stampCell = (s) => Number(BigInt([...s.toUpperCase()].reduce((b, ch) => b + "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567".indexOf(ch).toString(2).padStart(5, "0"), "0b").slice(0, -2)) & 0xffffn);
const e = await found(4, 7, [0, 1, 2]), third = e.cells.get(2);
for (const p of third) if (!(await ready(p, 30))) throw new Error("the third cell is not ready");
await sleep(1500); await halt(third[0], "SIGTERM");
for (const k of CONTROL ? [2] : [2, 3]) { await must("coordinator", "init", "--number", k, "--dir", `${dir}/c${k}`); await revise(e, "--add-coordinator", `${dir}/c${k}/coordinator${k}.card`); }
await stop([...e.cells.get(0), ...e.cells.get(1), ...third.slice(4)]); revive(third[0]);
const signed = await until(+(process.env.WAIT ?? 20), async () => (await sign()).signature), last = await sign();
finish(signed ? 0 : 1, signed ? "held: the four sign" : `FAULT: four connected parties sign nothing: ${last.code}: ${last.message}; party 1 says: ${(await (await fetch(`${third[0].admin}/readyz`)).text()).trim()}`);

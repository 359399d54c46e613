// docs/audit.md: a rollback to after the last export shows "if a peer that noticed it has kept its own journal". As find-silent-after-restored-snapshots, but each restored party's
// regular export runs before the party starts, as the supplied timer may. A search should give the row, or fail. CONTROL=1 leaves those exports out.
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r; };
await start("--coordinators", "1", "--pool", "5000");
const all = c.parties.map((p) => `${dir}/exports/${p.name}`), status = async (p) => (await fetch(p.admin + "/status")).json();
const exportAll = () => c.parties.forEach((p, i) => { fs.mkdirSync(all[i], { recursive: true }); must("audit", "export", "--config", p.config, "--dir", all[i], "--regular"); });
const pay = async (job) => { if (!(await until(10, async () => (await sign({ job, message: btoa(`pay ${job}`) })).signature))) throw new Error("cannot sign"); await sleep(2000); };
await pay("earlier"); exportAll();
for (const p of c.parties) { sh(`cp -a ${p.data_dir} ${p.data_dir}.snapshot`); p.shares = (await status(p)).shares_total; }
await pay("meanwhile");
const signers = [];
for (const p of c.parties) if ((await status(p)).shares_total > p.shares) signers.push(p);
for (const p of signers) {
  must("status", "--dev", home, "--safe-to-restart", "--wait", "1m"); await halt(p);
  fs.rmSync(p.data_dir, { recursive: true }); fs.renameSync(`${p.data_dir}.snapshot`, p.data_dir);
  if (!process.env.CONTROL) must("audit", "export", "--config", p.config, "--dir", all[c.parties.indexOf(p)], "--regular");
  revive(p); if (!(await ready(p, 30))) throw new Error("a party does not come back"); await sleep(1500);
}
await pay("later"); exportAll();
const r = cli(["audit", "find", "--manifest", c.manifest, "--message", "pay meanwhile", ...all]), v = cli(["audit", "verify", "--manifest", c.manifest, ...all]);
const row = /\b(signed|possible)\b/.test(r.stdout), held = row || r.code !== 0, alarms = (await status(c.parties.find((p) => !signers.includes(p)) ?? signers[0])).alarms?.map((a) => a.kind);
finish(held ? 0 : 1, `${held ? "held" : "FAULT"}: after ${signers.length} parties came back, find ${row ? "has a row" : "has no row"} and exits ${r.code}; verify exits ${v.code} ("${v.out.split("\n").at(-1)}"); alarms: ${alarms}`);

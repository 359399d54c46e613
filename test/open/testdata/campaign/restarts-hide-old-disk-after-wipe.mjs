// docs/audit.md: find and verify exit with 1 if a signature may be missing. Parties 1 to 4 move to empty disks in turn, by the guards, and sign a payout.
// Parties 5 to 7 and the coordinator are restarted in turn, on the disks that they have. The four then go back to their old disks in turn, and all export.
// The auditor should get the payout's row, or be told that a time is uncovered. CONTROL=1 leaves those restarts out.
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r; };
await start("--coordinators", "1", "--pool", "5000");
const dirs = c.parties.map((_, i) => `${dir}/exports/${i + 1}`), exportAll = () => c.parties.forEach((p, i) => must("audit", "export", "--config", p.config, "--dir", dirs[i], "--compress", "--regular"));
const pay = async (job) => { if (!(await until(10, async () => (await sign({ job, message: btoa(`pay ${job}`) })).signature))) throw new Error("cannot sign"); };
const inTurn = async (parties, change) => { for (const p of parties) {
  must("status", "--dev", home, "--safe-to-restart", "--wait", "1m"); must("party", "drain", "--config", p.config); await halt(p, "SIGTERM");
  await change(p); revive(p); if (!(await ready(p, 30))) throw new Error("a party does not come back");
} };
for (const d of dirs) fs.mkdirSync(d, { recursive: true });
let n = 0;
await inTurn(c.parties, async () => { for (let i = 0; i < 10; i++) await pay(`earlier-${n++}`); });
await sleep(1000); exportAll();
const four = c.parties.slice(0, 4), others = c.parties.slice(4);
await inTurn(four, (p) => fs.renameSync(p.data_dir, `${p.data_dir}.old`));
// The payout must be one that those four signed.
await sleep(2000);
for (const p of others) process.kill(p.pid, "SIGSTOP");
await sleep(1500); await pay("meanwhile");
for (const p of others) process.kill(p.pid, "SIGCONT");
await sleep(2000);
if (!process.env.CONTROL) { await inTurn(others, () => {}); const [co] = c.coordinators; await halt(co, "SIGTERM"); revive(co); await ready(co, 30); }
await inTurn(four, (p) => { fs.rmSync(p.data_dir, { recursive: true }); fs.renameSync(`${p.data_dir}.old`, p.data_dir); });
await pay("later"); await sleep(1000); exportAll();
const find = (job) => cli(["audit", "find", "--manifest", c.manifest, "--message", `pay ${job}`, ...dirs]), hasRow = (r) => /\b(signed|possible)\b/.test(r.stdout);
if (!hasRow(find("earlier-0")) || !hasRow(find("later"))) throw new Error("the other payouts have no rows");
const r = find("meanwhile"), v = cli(["audit", "verify", "--manifest", c.manifest, ...dirs]), held = hasRow(r) || r.code !== 0;
const older = (nodes) => sh(`cat ${nodes.map((x) => x.log).join(" ")} | grep -c 'an older journal'`);
finish(held ? 0 : 1, `${held ? "held" : "FAULT"}: for a returned signature, find says ${JSON.stringify(r.out.slice(0, 300))} and exits with ${r.code}; verify exits with ${v.code}: ${JSON.stringify(v.out.split("\n").at(-1))}; "an older journal" was logged ${older(c.parties)} times by parties, ${older(c.coordinators)} by the coordinator`);

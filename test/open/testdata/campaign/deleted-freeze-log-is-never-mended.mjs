// docs/runbook.md, storage_damaged: for a file that was "overwritten, damaged or deleted": "If it is policies/freezes.log, the party still obeys those
// freezes, and copies them back." That file is deleted at four running parties; three still have it. Within 30 s the guard should pass, and a freeze succeed.
// CONTROL=1 empties the file in place instead. RENAME=1 puts an identical copy in its place, as rsync does.
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r.stdout; };
await start("--coordinators", "1", "--pool", "3000");
for (let n = 1; n <= 7; n++) must("policy", "allow-group", "dev", "default", "--own", "--manifest", c.manifest, "--admin-key", `${home}/cluster/p${n}.admin`, "--policy", `${home}/cluster/p${n}.policy`);
let last;
const freeze = (path) => until(10, async () => (last = await call("/v1/freeze", { keys: [{ key: c.key, path }] })).status === 200);
if (!await freeze("a")) throw new Error("cannot freeze");
await sleep(2000);
for (const p of c.parties.slice(0, 4)) {
  const log = `${p.data_dir}/policies/freezes.log`;
  if (process.env.CONTROL) fs.truncateSync(log);
  else if (process.env.RENAME) { fs.copyFileSync(log, `${dir}/copy`); fs.renameSync(`${dir}/copy`, log); }
  else fs.rmSync(log);
}
await sleep(5000);
const guard = cli(["status", "--dev", home, "--safe-to-restart", "--wait", "30s"]), froze = await freeze("b");
let signed = 0;
for (let i = 0; i < 20; i++) if ((await sign({ path: "b" })).signature) signed++;
if (!guard.code && froze) finish(0, "held: the logs are mended");
finish(1, `FAULT: the guard exits ${guard.code} (${guard.out.split("\n").slice(0, 2).join(" ")}); a new freeze gets ${JSON.stringify(last)}, and its key signs ${signed} of 20`);

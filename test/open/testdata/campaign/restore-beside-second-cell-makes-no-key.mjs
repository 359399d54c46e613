// docs/operate/backup.md, Restore: after a restore with no --keys, "no key is then made until a coordinator's note from before shows that none is missing".
// Two cells, and coordinators that run throughout. Some keys are made, and the latest backup is exported. One party of cell 0 at a time loses its disk, and is restored
// from it. Keys should be made again after each. CONTROL=1: one cell.
const CONTROL = process.env.CONTROL === "1", seven = [1, 2, 3, 4, 5, 6, 7];
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r.stdout; };
const oldOp = (n) => ["--manifest", c.manifest, "--admin-key", `${home}/cluster/p${n}.admin`, "--policy", `${home}/cluster/p${n}.policy`];
const operators = (...args) => seven.forEach((n) => must("policy", ...args, ...oldOp(n)));
const down = (nodes, signal) => Promise.all(nodes.map((n) => halt(n, signal)));
async function up(nodes) { nodes.forEach((n) => revive(n)); for (const n of nodes) if (!(await ready(n, 60))) throw new Error(`${n.name} is not ready`); }
async function settled(seconds, ask) { let r; await until(seconds, async () => (r = await ask()).status && r.code !== "retry"); return r; }
await start("--cells", CONTROL ? "1" : "2", "--coordinators", process.env.COORDINATORS ?? "1", "--pool", "3000");
const [k] = c.coordinators, create = (label, seconds) => settled(seconds, () => call("/v1/keys", { labels: [label] }, k.url, 15000));
let restored = 0;
for (const [i, p] of [...c.parties.slice(0, 7), ...c.parties.slice(0, 7)].entries()) {
  if (!(await create(`before-${i}`, 30)).keys) throw new Error("no key is made before the restore");
  await sleep(1500);
  must("backup", "export", "--config", p.config, `${dir}/backup${i}`);
  await halt(p); fs.rmSync(p.data_dir, { recursive: true });
  must("backup", "restore", "--config", p.config, `${dir}/backup${i}`);
  await up([p]); restored++;
  const r = await create(`after-${i}`, +(process.env.PATIENCE ?? 25));
  if (r.keys) continue;
  if (process.env.SHOW) console.log(sh(`for f in $(find ${home} -name '*note*' -o -name '*.keys'); do echo $f; head -c 3000 $f | strings; done`), cli(["status", "--dev", home]).out);
  finish(1, `FAULT: after restore ${restored}, of ${p.name} from the latest backup, with every node up and every note kept, making a key gets ${r.code}: ${r.message}`);
}
finish(0, `held: keys are made after each of ${restored} restores`);

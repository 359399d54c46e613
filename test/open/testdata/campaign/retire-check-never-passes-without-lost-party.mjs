// docs/succession.md, last paragraph: if a new party is lost for good after the handover has ended, "Finish steps 6 and 7 without that party".
// New party 7 is lost. During the wait of step 6, new party 1's host reboots. Its operator exports (with --offline if need be), and runs the check.
// The check should be able to pass, with --gone 7 or --offline if it has such a flag. CONTROL=1: party 1 is not restarted.
const CONTROL = process.env.CONTROL === "1", seven = [1, 2, 3, 4, 5, 6, 7];
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r.stdout; };
await start("--coordinators", "1", "--pool", "3000");
const k = c.coordinators[0], url = ["--url", k.url], next = `${dir}/next/manifest.toml`, m = ["--manifest", next], own = (n, file) => `${dir}/next/${n}/${file}`, heirs = [];
const asOld = (n) => ["--manifest", c.manifest, "--admin-key", `${home}/cluster/p${n}.admin`, "--policy", `${home}/cluster/p${n}.policy`];
const install = () => { fs.copyFileSync(next, `${dir}/installing`); fs.renameSync(`${dir}/installing`, `${dir}/coordinator-manifest.toml`); };
for (const n of seven) must("policy", "allow-group", "dev", "default", "--own", ...asOld(n));
if (!(await until(20, async () => (await call("/v1/freeze", { keys: [{ key: c.key }] })).status === 200))) throw new Error("cannot freeze");
fs.writeFileSync(`${dir}/keys.tsv`, (await call("/v1/keys")).keys.map((key) => `${key.id}\t${key.group}\t${key.label}\n`).join(""));
// Steps 2 to 4 of docs/succession.md. The coordinator first gets a manifest file of its own.
await halt(k, "SIGTERM"); fs.copyFileSync(c.manifest, `${dir}/coordinator-manifest.toml`);
fs.writeFileSync(k.config, fs.readFileSync(k.config, "utf8").replace(/^manifest = .*/m, `manifest = '${dir}/coordinator-manifest.toml'`)); revive(k); await ready(k, 20);
for (const n of seven) must("party", "init", "--number", `${n}`, "--dir", own(n, ""));
const id = must("succession", "draft", "--timeout", "20s", ...url, "--manifest", c.manifest, "--addresses", seven.map((n) => `127.0.0.2:${PORT + n}`).join(), "--out", next,
  ...seven.map((n) => own(n, `party${n}.card`))).match(/cluster +(\w+)/)[1];
for (const n of seven) must("manifest", "sign", ...m, "--admin-key", own(n, "admin.key"));
for (const n of seven) must("manifest", "sign", "--timeout", "20s", ...url, ...m, "--hand-over-to", id, "--admin-key", `${home}/cluster/p${n}.admin`, "--secret", `${home}/cluster/p${n}.secret`);
for (const n of seven) {
  const p = { name: `new${n}`, config: own(n, "party.toml"), log: own(n, "log") };
  must("party", "pin", ...m, "--secret", own(n, "party.secret"), "--cluster", id);
  must("succession", "policy", "--timeout", "20s", ...url, ...m, "--like", `${n}`, "--admin-key", own(n, "admin.key"), "--policy", own(n, "policy.toml"));
  fs.mkdirSync(own(n, "data")); fs.renameSync(own(n, "party.secret.first-start"), own(n, "data/first-start"));
  fs.writeFileSync(p.config, `manifest = '${next}'\nsecret = 'party.secret'\npolicy = 'policy.toml'\ncell = 100\ndata_dir = 'data'\n` +
    `admin = '127.0.0.2:${PORT + 8 + n}'\npool = 3000\njournal_quota = '64 MiB'\nresults_quota = '256 MiB'\n`);
  p.argv = [BIN, "party", "--config", p.config]; revive(p); heirs.push(p);
}
must("succession", "run", "--config", k.config, ...m, "--timeout", "60s");
install(); await sleep(4000);
const [old] = c.parties, [heir] = heirs, backup = `${dir}/epoch2`;
heir.admin = `http://127.0.0.2:${PORT + 9}`;
await halt(heirs[6]);
if (!CONTROL) { await halt(heir, "SIGTERM"); revive(heir); }
if (!await ready(heir, 30)) throw new Error("the new party is not ready");
await sleep(3000);
must("backup", "export", "--config", old.config, `${dir}/epoch1`);
must("backup", "export", "--offline", "--config", heir.config, backup);
must("audit", "export", "--config", old.config, "--out", `${dir}/old.audit`);
const check = (...more) => cli(["succession", "check", "--config", heir.config, "--backup", backup, "--keys", `${dir}/keys.tsv`,
  "--old-config", old.config, "--old-backup", `${dir}/epoch1`, "--old-audit", `${dir}/old.audit`, "--old-keep", "1s", ...more]);
const plain = check();
if (!plain.code || !check("--gone", "7").code || !check("--offline").code) finish(0, "held: the check passes");
finish(1, `FAULT: the check exits ${plain.code}, and has no flag for a lost party: ${plain.out.split("\n").filter((l) => !/^ok/.test(l)).join(" | ")}`);

// docs/backup.md: "any tool that copies new files keeps a mirror", and a backup is doubted "until an export passes". An offline export from a party with a flipped bit
// fails, the party is mended by its peers, and the next export passes. `cp -au` mirrors the backup after each. The mirror should verify. CONTROL=1: no bit flips.
const CONTROL = process.env.CONTROL === "1";
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r.stdout; };
const done = async (route, body) => { let last; if (!(await until(20, async () => (last = await call(route, body)).status === 200))) throw new Error(`${route}: ${last.message}`); return last; };
const up = async (nodes) => { nodes.forEach((p) => revive(p)); for (const p of nodes) if (!(await ready(p, 30))) throw new Error("a party is not ready"); };
await start("--coordinators", "1", "--pool", "3000");
const [first] = c.parties, backup = (...verb) => ["backup", ...verb, "--config", first.config, `${dir}/backup`], log = `${first.data_dir}/policies/freezes.log`;
for (let p = 1; p <= 7; p++) must("policy", "allow-group", "dev", "default", "--own", "--manifest", c.manifest, "--admin-key", `${home}/cluster/p${p}.admin`, "--policy", `${home}/cluster/p${p}.policy`);
await done("/v1/freeze", { keys: [{ key: c.key }] }); await done("/v1/freeze", { keys: [{ key: c.key, path: "later" }] });
await sleep(2000); await Promise.all(c.parties.map((p) => halt(p, "SIGTERM")));
if (!CONTROL) { const bytes = fs.readFileSync(log); bytes[100] ^= 1; fs.writeFileSync(log, bytes); }
const mirror = () => sh("mkdir -p mirror && cp -au backup/. mirror");
if (cli(backup("export", "--offline")).code !== +!CONTROL) throw new Error("the first export did not do as expected");
mirror(); await up(c.parties); await sleep(2000);
if (!(await until(30, () => cli(backup("export")).code === 0))) throw new Error("no export passes");
mirror(); must(...backup("verify"));
const verify = cli(["backup", "verify", "--config", first.config, `${dir}/mirror`]);
await halt(first, "SIGTERM");
const restore = cli(["backup", "restore", "--config", first.config, `${dir}/mirror`]), fault = verify.code || restore.code;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the backup verifies; for its mirror, verify exits with ${verify.code} and restore with ${restore.code}: ${verify.out.split("\n").at(-1)}`);

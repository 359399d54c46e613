// Jobs are signed after a handover, by a gateway that never gets the successor's manifest. It is then replaced by one that only the successor lists,
// on a copy of the file of jobs from before them. CONTROL=1 keeps the coordinator's card. Needs 60 free ports.
await start("--coordinators", "1", "--pool", "3000");
const [gateway] = c.coordinators, env = { ...process.env, ONCESIG_URL: gateway.url, ONCESIG_MANIFEST: c.manifest };
const oncesig = (...args) => { const r = cli(args, { cwd: dir, env }); if (r.code !== 0) throw new Error(r.out); return r.stdout; };
const need = async (what, attempt) => (await until(30, attempt)) ?? finish(2, `could not test: ${what}`);
const install = (from, to) => { fs.copyFileSync(from, `${to}.new`); fs.renameSync(`${to}.new`, to); };
install(c.manifest, `${dir}/own.toml`); // the gateway gets a copy of its own
fs.writeFileSync(gateway.config, fs.readFileSync(gateway.config, "utf8").replace(c.manifest, `${dir}/own.toml`));
await halt(gateway); revive(gateway); await ready(gateway);
const job = (name, text, route = "/v1/sign") => call(route, { job: name, key: c.key, message: btoa(text) }), file = `${home}/jobs.db`;
await need("no job is signed", async () => (await job("payout-1", "pay 1")).signature);

const seven = [1, 2, 3, 4, 5, 6, 7], next = ["--manifest", "next.toml"];
for (const n of seven) oncesig("party", "init", "--number", `${n}`, "--dir", `n${n}`);
oncesig("succession", "draft", "--manifest", c.manifest, "--threshold", "4", "--addresses", seven.map((n) => `127.0.0.1:${PORT + 40 + n}`).join(), "--out", "next.toml", ...seven.map((n) => `n${n}/party${n}.card`));
const [cluster, digest, cell] = [/^cluster +(\w+)/m, /digest (\w+)/, /^cell (\d+)/m].map((pattern) => pattern.exec(oncesig("manifest", "show", ...next))[1]);
for (const n of seven) oncesig("manifest", "sign", ...next, "--admin-key", `n${n}/admin.key`, "--digest", digest);
for (const n of seven) oncesig("manifest", "sign", ...next, "--admin-key", `${home}/cluster/p${n}.admin`, "--digest", digest, "--hand-over-to", cluster, "--secret", `${home}/cluster/p${n}.secret`);
for (const n of seven) {
  oncesig("party", "pin", ...next, "--secret", `n${n}/party.secret`, "--cluster", cluster);
  oncesig("succession", "policy", "--like", `${n}`, ...next, "--admin-key", `n${n}/admin.key`, "--policy", `n${n}/policy.toml`);
  fs.mkdirSync(`${dir}/n${n}/data`); fs.renameSync(`${dir}/n${n}/party.secret.first-start`, `${dir}/n${n}/data/first-start`);
  fs.writeFileSync(`${dir}/n${n}/party.toml`, `manifest = "../next.toml"\nsecret = "party.secret"\npolicy = "policy.toml"\ncell = ${cell}\ndata_dir = "data"\nadmin = "127.0.0.1:${PORT + 50 + n}"\npool = 3000\n`);
  launch([BIN, "party", "--config", `${dir}/n${n}/party.toml`]);
}
oncesig("succession", "run", "--config", gateway.config, ...next);
await halt(gateway, "SIGTERM"); fs.copyFileSync(file, `${home}/stale.db`); revive(gateway);
const given = await need("a job is not signed", async () => (await job("payout-2", "pay 2")).signature);
await need("a job is not cancelled", async () => (await job("payout-3", "pay 3", "/v1/cancel")).outcome === "never_signed");
await halt(gateway, "SIGTERM");
if (!process.env.CONTROL) {
  oncesig("coordinator", "init", "--number", "2", "--dir", "moved", "--card", "moved.card");
  oncesig("manifest", "revise", ...next, "--remove-coordinator", "1", "--add-coordinator", "moved.card", "--offline", "--out", "next2.toml");
  for (const n of seven) oncesig("manifest", "sign", "--manifest", "next2.toml", "--admin-key", `n${n}/admin.key`, "--offline");
  install(`${dir}/next2.toml`, `${dir}/next.toml`);
  fs.writeFileSync(gateway.config, fs.readFileSync(gateway.config, "utf8").replace(/^secret = .*/m, `secret = '${dir}/moved/coordinator.secret'`));
}
install(`${dir}/next.toml`, `${dir}/own.toml`);
fs.renameSync(`${home}/stale.db`, file);
revive(gateway);
await need("the new gateway signs no request ID", async () => (await sign()).signature);
await sleep(10000);
const answer = (...args) => until(8, async () => { const r = await job(...args); if (r.status && r.code !== "retry") return r; await sleep(200); });
const [repeated, cancelled] = await Promise.all([answer("payout-2", "pay 2"), answer("payout-3", "pay 3")]);
const wrong = [repeated?.signature && repeated.signature !== given && "a signed job got a second signature", cancelled?.signature && "a never_signed job was signed"].filter(Boolean);
finish(wrong.length ? 1 : 0, wrong.length ? `FAULT: ${wrong.join("; ")}` : `held: the jobs got ${[repeated, cancelled].map((r) => (r?.signature ? "the same signature" : r?.code ?? "retry")).join(" and ")}`);

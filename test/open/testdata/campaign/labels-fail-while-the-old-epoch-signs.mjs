// As jobs-stop-while-the-old-epoch-signs: four new parties are down as the gateway gets the successor's manifest, and all seven old ones are up. A job by label is signed
// over plain HTTP. The same job must be signed by `oncesig sign --key LABEL --job`, and the key must be readable. CONTROL=1 leaves the new parties up. Needs 60 free ports.
await start("--coordinators", "1", "--pool", "3000");
const [gateway] = c.coordinators, env = { ...process.env, ONCESIG_URL: gateway.url, ONCESIG_MANIFEST: c.manifest };
const oncesig = (...args) => { const r = cli(args, { cwd: dir, env }); if (r.code !== 0) throw new Error(r.out); return r.stdout; };
fs.copyFileSync(c.manifest, `${dir}/own.toml`); // the gateway gets a copy of its own
fs.writeFileSync(gateway.config, fs.readFileSync(gateway.config, "utf8").replace(c.manifest, `${dir}/own.toml`));
await halt(gateway); revive(gateway); await ready(gateway);
const transit = (n) => call("/v1/transit/sign/key-1", { input: btoa(`pay ${n}`) });
if (!(await until(10, async () => (await sign({ job: "finished" })).signature && (await transit(0)).data))) throw new Error("no job is signed");
const seven = [1, 2, 3, 4, 5, 6, 7], next = ["--manifest", "next.toml"], fresh = [];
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
  fresh.push(launch([BIN, "party", "--config", `${dir}/n${n}/party.toml`]));
}
oncesig("succession", "run", "--config", gateway.config, ...next);
if (!process.env.CONTROL) await Promise.all(fresh.slice(0, 4).map((p) => halt(p)));
fs.copyFileSync(`${dir}/next.toml`, `${dir}/own.new`); fs.renameSync(`${dir}/own.new`, `${dir}/own.toml`);
await sleep(6000);
const ok = { http: 0, command: 0, keyByLabel: 0, child: 0, transitKey: 0 }; let last;
for (let n = 0; n < 6; n++) {
  ok.http += !!(await sign({ job: `h${n}`, key: undefined, label: "key-1" })).signature;
  ok.command += (last = cli(["sign", "--key", "key-1", "--job", `c${n}`, "-m", "hi"], { env: { ...process.env, ONCESIG_URL: gateway.url, ONCESIG_TOKEN: c.token } })).code === 0;
  ok.keyByLabel += (await call("/v1/keys?label=key-1")).status === 200; ok.child += (await call(`/v1/keys/${c.key}?path=a`)).status === 200;
  ok.transitKey += (await call("/v1/transit/keys/key-1")).status === 200;
}
if (ok.http < 4) throw new Error("jobs are not signed");
const held = Math.min(...Object.values(ok)) >= 3;
finish(held ? 0 : 1, `${held ? "held" : "FAULT"}: of 6 each, ${JSON.stringify(ok)} ${held ? "" : last.out}`);

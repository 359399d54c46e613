// An owner's token has rate_limit = RATE (3), and nothing else uses it. `keys freeze` of three labels is run twice, with 10 s each. It needs five requests, so it should succeed.
// CONTROL=1 makes the limit 10.
await start("--coordinators", "1", "--pool", "3000");
for (let p = 1; p <= 7; p++) { const r = cli(["policy", "allow-group", "dev", "default", "--own", "--manifest", c.manifest, "--admin-key", `${home}/cluster/p${p}.admin`, "--policy", `${home}/cluster/p${p}.policy`]); if (r.code) throw new Error(r.out); }
const [g] = c.coordinators, ends = [];
await halt(g, "SIGTERM"); fs.writeFileSync(g.config, `rate_limit = ${process.env.CONTROL ? 10 : process.env.RATE ?? 3}\n` + fs.readFileSync(g.config, "utf8")); revive(g); await ready(g, 20);
for (const _ of [1, 2]) { await sleep(3000); ends.push(cli(["keys", "freeze", "--url", g.url, "--timeout", "10s", "key-1", "key-2", "key-3"], { env: { ...process.env, ONCESIG_TOKEN: c.token } })); }
await sleep(2000);
const signs = !!(await sign()).signature, plain = await call("/v1/freeze", { keys: [1, 2, 3].map((n) => ({ label: `key-${n}` })) }), fault = ends.every((r) => r.code);
if (plain.status !== 200) finish(2, `could not test: plain JSON got ${plain.message}`);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${JSON.stringify(ends.map((r) => r.out))}; the key ${signs ? "STILL SIGNS" : "is frozen"}`);

// docs/tenants.md: "A call that would pass [the cap] gets `denied`. Making a key needs every party, so the lowest operator's cap holds."
// Operator 1 lets the client have 100 more keys. A call for 100 fails, since party 1's keys/ volume is full. The volume is freed and the party restarted,
// and the client asks for 100 other labels. Needs root, and runs in a new mount namespace. CONTROL=1 does not restart the party.
const CONTROL = process.env.CONTROL === "1";
await start("--coordinators", "1", "--pool", "3000");
const [party] = c.parties, keys = `${party.data_dir}/keys`, end = (code, line) => { sh(`umount -l ${keys}`); finish(code, line); }, CAP = 103;
await halt(party, "SIGTERM");
process.prependListener("uncaughtException", () => sh(`umount -l ${keys}`));
if (sh(`mv ${keys} ${keys}.old && mkdir -m 700 ${keys} && mount -t tmpfs -o size=16m,mode=700 none ${keys} && cp -a ${keys}.old/. ${keys} && rm -r ${keys}.old`)) throw new Error("cannot mount");
if (cli(["policy", "limit", "dev", "--keys", `${CAP}`, "--manifest", c.manifest, "--admin-key", `${home}/cluster/p1.admin`, "--policy", `${home}/cluster/p1.policy`]).code) throw new Error("no cap");
revive(party); await ready(party, 20); await sleep(2000);
const create = (prefix, n) => call("/v1/keys", { labels: [...Array(n).keys()].map((i) => prefix + i) }, undefined, 30000);
const settled = (prefix, n) => until(40, async () => { const r = await create(prefix, n); return (r.keys || r.code === "denied") && r; });
if ((await settled("x", 101))?.code !== "denied") throw new Error("the cap is not in force");
sh(`cat /dev/zero > ${keys}/filler`);
if ((await create("a", 100)).code !== "retry") throw new Error("the first call did not fail");
if (!CONTROL) await halt(party);
fs.rmSync(`${keys}/filler`);
if (!CONTROL) revive(party);
const second = await settled("b", 100);
await sleep(9000);
const held = await until(10, async () => (await call("/v1/keys?limit=1000")).keys.length);
if (!held || !second) throw new Error("no answer");
end(held > CAP ? 1 : 0, `${held > CAP ? "FAULT" : "held"}: the second call got ${second.code ?? "its keys"}; under a cap of ${CAP}, the client has ${held} keys`);

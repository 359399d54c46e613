// docs/api.md: "No client can take all of any of these, so one that floods a coordinator does not shut the others out." Two tenants share a gateway and its file of jobs,
// each with its own client and namespace. One keeps 32 batches of 1,000 jobs under way, and waits a second after any `retry`. The other sends 20 jobs and 20 requests with IDs
// a second. Its jobs must stay in time, as its IDs do, which shows that the cores suffice. CONTROL=1: the first tenant keeps one batch under way.
// Runs in a new mount namespace, in RAM, so that nobody else's use of the disk counts.
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); };
if (sh(`mkdir ${home} && mount -t tmpfs -o size=8g,mode=700 none ${home}`)) throw new Error("cannot mount");
process.prependListener("uncaughtException", () => sh(`umount -l ${home}`));
await start("--coordinators", "1", "--pool", "300000");
const [gateway] = c.coordinators, token = crypto.randomBytes(16).toString("hex");
must("client", "init", "--dir", `${dir}/bulk`);
for (let n = 1; n <= 7; n++) must("policy", "add-client", "bulk", `${dir}/bulk/client.card`, "--like", "dev", "--manifest", c.manifest, "--admin-key", `${home}/cluster/p${n}.admin`, "--policy", `${home}/cluster/p${n}.policy`);
fs.writeFileSync(`${dir}/bulk.tokens`, token);
fs.appendFileSync(gateway.config, `\n[[gateway]]\nclient = '${dir}/bulk/client.secret'\ntoken_file = '${dir}/bulk.tokens'\nnamespace = 'bulk'\n`);
await sleep(15000); // for the pool to fill
let flooding = true, bulk = 0;
const flood = Promise.all(Array.from({ length: process.env.CONTROL ? 1 : 32 }, async () => {
  while (flooding) {
    const body = JSON.stringify({ requests: Array.from({ length: 1000 }, () => ({ job: crypto.randomUUID(), key: c.key, message: "aGk=" })) });
    const { results = [] } = await (await fetch(`${gateway.url}/v1/sign/batch`, { method: "POST", headers: { authorization: `Bearer ${token}` }, body })).json();
    const signed = results.filter((r) => r.signature).length;
    bulk += signed;
    if (signed < 1000) await sleep(1000);
  }
}));
await sleep(2000);
const timed = async (more) => { const began = Date.now(), { signature } = await sign(more); return { signature, took: Date.now() - began }; }, jobs = [], ids = [];
for (let i = 0; i < 200; i++, await sleep(50)) { jobs.push(timed({ job: crypto.randomUUID() })); ids.push(timed()); }
flooding = false; await flood;
await Promise.all([...c.parties, gateway].map((node) => halt(node))); sh(`umount -l ${home}`);
const sum = async (calls) => { const all = await Promise.all(calls); return { missed: all.filter((r) => !r.signature || r.took > 250).length, refused: all.filter((r) => !r.signature).length, median: all.map((r) => r.took).sort((a, b) => a - b)[100] }; };
const [ofJobs, ofIDs] = [await sum(jobs), await sum(ids)], fault = ofJobs.missed > 100;
if (!bulk || ofIDs.missed > 20) finish(2, `could not test: ${bulk} bulk jobs were signed, and request IDs had ${JSON.stringify(ofIDs)}`);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: while the other got ${bulk} signatures, the quiet tenant's 200 jobs had ${JSON.stringify(ofJobs)}, and its 200 request IDs ${JSON.stringify(ofIDs)}`);

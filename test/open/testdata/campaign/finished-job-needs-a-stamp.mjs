// A job is signed. Three parties then die, and a fourth's volume of results turns read-only. Four parties still say that the client may sign, and a lookup gives the
// signature, so sending the job again should too. CONTROL=1 leaves the volume alone. Needs root and a new mount namespace.
await start("--coordinators", "1", "--pool", "3000");
const sick = c.parties[0], results = `${sick.data_dir}/results`, first = await until(10, async () => (await sign({ job: "payout" })).signature);
const end = async (code, line) => { await halt(sick); sh(`umount -l ${results}`); finish(code, line); };
await halt(sick, "SIGTERM");
const said = process.env.CONTROL ? "" : sh(`mount --bind ${results} ${results} && mount -o remount,bind,ro ${results}`);
if (said) throw new Error(said);
revive(sick); await sleep(3000);
for (const p of c.parties.slice(4)) await halt(p);
for (let i = 0; i < 8; i++, await sleep(300)) await sign();
const why = await (await fetch(sick.admin + "/readyz")).text();
if ((await until(5, async () => (await call("/v1/lookup", { job: "payout", key: c.key, message: "aGk=" })).signature)) !== first) await end(2, `could not test: no lookup; party 1 says ${why}`);
let last; const again = await until(10, async () => (last = await sign({ job: "payout" })).signature);
await end(again === first ? 0 : 1, `${again === first ? "held: the job gives its signature" : `FAULT: a lookup gives the signature, and the job gets ${last.code} for 10 s: ${last.message}`}; party 1 says ${why.trim().slice(0, 70)}`);

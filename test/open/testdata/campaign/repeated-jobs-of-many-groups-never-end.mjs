// A client has one key in each of 1,000 groups. It signs eight batches of 1,000 jobs, one after another. Its eight workers then restart, and each sends its batch again until
// it has every signature. Meanwhile another caller signs 20 request IDs a second. CONTROL=1 puts all the keys in one group.
await start("--coordinators", "1", "--pool", "50000");
const keys = [], W = +(process.env.WORKERS ?? 8);
await Promise.all([...Array(8).keys()].map(async (w) => { for (let i = 0; i < 125; i++) keys.push((await until(20, async () => (await call("/v1/keys", { group: process.env.CONTROL ? "all" : `g${(125 * w + i) % (process.env.GROUPS_ ?? 1000)}`, labels: [`k${w}-${i}`] }, undefined, 20000)).keys))[0].id); }));
async function work(w, seconds) {
  let open = keys.map((key) => ({ job: `${w}/${key}`, key, message: "aGk=" })), why;
  await until(seconds, async () => { const { results } = await call("/v1/sign/batch", { requests: open }); why = results.find((r) => r.refusal)?.refusal.message; open = open.filter((_, i) => !results[i].signature); return !open.length; });
  return { signed: keys.length - open.length, why };
}
for (let w = 0; w < W; w++) if ((await work(w, 20)).why) finish(2, "could not test: the jobs were not signed");
await sleep(3000);
const others = [], timer = setInterval(() => { const sent = Date.now(); others.push(sign().then((r) => !!r.signature && Date.now() - sent < 250)); }, 50), began = Date.now();
const again = await Promise.all([...Array(W).keys()].map((w) => work(w, 30))), took = Date.now() - began;
clearInterval(timer);
const signed = again.reduce((n, r) => n + r.signed, 0), timely = (await Promise.all(others)).filter(Boolean).length, fault = signed < 1000 * W;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: in ${took} ms, ${signed} of ${1000 * W} repeated jobs got their signatures (${again.find((r) => r.why)?.why ?? "none is left"}); ${timely} of ${others.length} request IDs were signed in 250 ms`);

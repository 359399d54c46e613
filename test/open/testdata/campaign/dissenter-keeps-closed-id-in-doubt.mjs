// One operator of seven does not allow the client, which is plain use. A coordinator is killed under load, and its callers cancel their unanswered IDs at the other.
// All seven parties are up throughout, so each cancel should end within two seconds. It is given ten. CONTROL=1 leaves that operator's policy alone.
const must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r; };
await start("--pool", "20000");
const as = ["--manifest", c.manifest, "--admin-key", `${home}/cluster/p7.admin`, "--policy", `${home}/cluster/p7.policy`];
if (!process.env.CONTROL) must("policy", "revoke-client", must("policy", "show", ...as.slice(0, 2), ...as.slice(4)).stdout.match(/^client +(\w+)/m)[1], ...as);
await sleep(2500);
const [one, two] = c.coordinators, cancel = (body) => call("/v1/cancel", body, two.url), outcomes = {};
let doubted = [], unanswered = 0, n = 0, last;
async function sweep(bodies) {
  const answers = await Promise.all(bodies.map(cancel));
  for (const r of answers) if (r.outcome) outcomes[r.outcome] = (outcomes[r.outcome] ?? 0) + 1; else last = r;
  return bodies.filter((_, i) => !answers[i].outcome);
}
for (let round = 0; round < 6 && !doubted.length && (outcomes.outcome_unknown ?? 0) < 5; round++) {
  const { stamp } = await call("/v1/stamp", null, two.url), open = []; let working = true;
  const workers = Array.from({ length: 64 }, async () => { while (working) { const body = { key: c.key, message: "aGk=", request_id: `${stamp}.${n++}` }; if (!(await call("/v1/sign", body, one.url)).signature) return open.push(body); } });
  await sleep(700 + Math.random() * 100); await halt(one); working = false; await Promise.all(workers);
  unanswered += open.length; doubted = await sweep(open);
  for (const end = Date.now() + 10000; doubted.length && Date.now() < end; doubted = await sweep(doubted)) await sleep(1000);
  revive(one); await ready(one, 20); await sleep(1000);
}
if (!doubted.length && !outcomes.outcome_unknown) finish(2, `could not test: no kill came between shares and votes: ${JSON.stringify(outcomes)}`);
finish(doubted.length ? 1 : 0, `${doubted.length ? "FAULT" : "held"}: of ${unanswered} unanswered IDs, ${doubted.length} have no outcome after 10 s${doubted.length ? `, with in_doubt ${last.in_doubt} and unheard ${JSON.stringify(last.unheard ?? [])}` : ""}; the rest: ${JSON.stringify(outcomes)}`);

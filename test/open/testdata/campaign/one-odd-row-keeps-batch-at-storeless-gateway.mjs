// Three gateways are behind deploy/haproxy.cfg. One loses its job store: here, the link by which it reaches the file goes. Callers send small batches, in some of which one row
// is not a sound job. The balancer should get the sound jobs signed. CONTROL=1 kills that gateway instead. Needs haproxy.
await start("--coordinators", "3");
const front = `http://127.0.0.1:${PORT + 37}`, bad = c.coordinators[2];
await halt(bad, "SIGTERM"); fs.symlinkSync(home, `${dir}/volume`);
fs.writeFileSync(bad.config, fs.readFileSync(bad.config, "utf8").replace(`${home}/jobs.db`, `${dir}/volume/jobs.db`)); revive(bad);
if (!(await until(20, async () => (await sign({ job: "probe" }, bad.url)).signature))) throw new Error("the gateway did not come back");
// The shipped file is changed only in its addresses and its TLS.
fs.writeFileSync(`${dir}/haproxy.cfg`, fs.readFileSync("deploy/haproxy.cfg", "utf8").replace(/bind :443 .*/, `bind ${new URL(front).host}`).replace(/ssl verify required ca-file \S+/, "")
  .replace(/c(\d)\.example\.com:8443/g, (_, n) => new URL(c.coordinators[n - 1].url).host).replace(/:102([12])\b/g, (_, n) => `:${PORT + 37 + +n}`));
launch(["haproxy", "-db", "-f", `${dir}/haproxy.cfg`]);
if (!(await until(20, async () => (await sign({}, front)).signature))) throw new Error("nothing passes HAProxy");
const ten = (make) => Array.from({ length: 10 }, make), job = () => ({ job: crypto.randomUUID(), key: c.key, message: "aGk=" });
const reasons = {};
async function batch(...more) {
  const r = await call("/v1/sign/batch", { requests: [...ten(job), ...more] }, front), failed = r.results ? r.results.slice(0, 10).find((row) => !row.signature)?.refusal : r;
  if (failed) { const why = `${r.status} ${(failed.message ?? failed.code).slice(0, 60)}`; reasons[why] = (reasons[why] ?? 0) + 1; }
  return !failed;
}
const kinds = {
  "ten jobs": () => batch(),
  "and an unknown label": () => batch({ job: crypto.randomUUID(), label: "nobody", message: "aGk=" }),
  "and a request ID": async () => batch({ request_id: `${(await call("/v1/stamp")).stamp}.${crypto.randomUUID()}`, key: c.key, message: "aGk=" }) };
// 25 calls a second, none repeated.
async function measure() { const got = {}; for (const [kind, send] of Object.entries(kinds)) { const calls = []; for (let i = 0; i < 200; i++, await sleep(40)) calls.push(send()); got[kind] = (await Promise.all(calls)).filter(Boolean).length; } return got; }
await sleep(3000);
const before = await measure();
if (Math.min(...Object.values(before)) < 196) finish(2, `could not test: with no fault, ${JSON.stringify(before)}`);
if (process.env.CONTROL) await halt(bad); else fs.renameSync(`${dir}/volume`, `${dir}/gone`);
await sleep(5000);
const after = await measure(), fault = Math.min(...Object.values(after)) < 180;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: signed, of 200 each: ${JSON.stringify(after)}; refusals: ${JSON.stringify(reasons)}; that gateway's /readyz gave ${(await call("/readyz", null, bad.url)).status}, and its sys/health ${(await call("/v1/sys/health", null, bad.url)).status}`);

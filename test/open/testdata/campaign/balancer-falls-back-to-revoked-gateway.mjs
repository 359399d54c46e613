// Three gateways are behind deploy/haproxy.cfg. The third was missed in a change of secret, so it fails /readyz and gets no calls. Then the other two pause for 0.3 s.
// No job should be denied. CONTROL=1 stops the third for good before that pause. Needs haproxy.
const job = (key) => ({ job: crypto.randomUUID(), key, message: "aGk=" }), word = (r) => r.results ? r.results.map(word).join() : r.outcome ?? (r.signature ? "signed" : (r.refusal ?? r).code);
await start("--coordinators", "3", "--pool", "5000");
const front = `http://127.0.0.1:${PORT + 37}`, bad = c.coordinators[2];
// The shipped file is changed only in its addresses and its TLS.
fs.writeFileSync(`${dir}/haproxy.cfg`, fs.readFileSync("deploy/haproxy.cfg", "utf8").replace(/bind :443 .*/, `bind ${new URL(front).host}`).replace(/ssl verify required ca-file \S+/, "")
  .replace(/c(\d)\.example\.com:8443/g, (_, n) => new URL(c.coordinators[n - 1].url).host).replace(/:102([12])\b/g, (_, n) => `:${PORT + 37 + +n}`));
launch(["haproxy", "-db", "-f", `${dir}/haproxy.cfg`]);
if (!(await until(20, async () => (await sign({}, front)).signature))) throw new Error("nothing passes HAProxy");
cli(["client", "init", "--dir", `${dir}/other`]); await halt(bad, "SIGTERM");
fs.writeFileSync(bad.config, fs.readFileSync(bad.config, "utf8").replace(/^client = .*$/m, `client = '${dir}/other/client.secret'`)); revive(bad);
await sleep(10000);
async function measure() { const got = {}, sent = []; for (let i = 0; i < 200; i++, await sleep(25)) sent.push(call("/v1/sign", job(c.key), front).then((r) => (got[word(r)] = (got[word(r)] ?? 0) + 1))); await Promise.all(sent); return got; }
const before = await measure(), readyz = (await call("/readyz", null, bad.url)).status;
if (before.signed !== 200 || readyz !== 503) finish(2, `could not test: ${JSON.stringify({ before, readyz })}`);
if (process.env.CONTROL) await halt(bad);
for (const g of c.coordinators.slice(0, 2)) { process.kill(g.pid, "SIGSTOP"); setTimeout(() => process.kill(g.pid, "SIGCONT"), 300); }
const after = await measure();
finish(after.denied ? 1 : 0, `${after.denied ? "FAULT" : "held"}: ${JSON.stringify({ before, after })}`);

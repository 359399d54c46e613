// docs/tenants.md: a call that would pass the cap gets denied. docs/moving-keys.md: a withdrawn import "counts against no cap".
// Two cells; the client has 3 keys and may have 13. An import of 10 gets retry while the second cell is paused, and all withdraw it. The client makes 10 other keys.
// The import is then allowed and run again. It should be denied. CONTROL=1: the first import is never sent.
const CONTROL = process.env.CONTROL === "1", must = (...args) => { const r = cli(args); if (r.code) throw new Error(`${args.slice(0, 2).join(" ")}: ${r.out}`); return r.stdout; };
// The old holders' 2-of-2 sharing: a key is s, and their shares are s+1 and s+2.
const P = 2n ** 255n - 19n, mod = (a) => (a % P + P) % P, hex = (n) => Buffer.from(n.toString(16).padStart(64, "0"), "hex").reverse().toString("hex");
const inv = (a) => { let r = 1n; a = mod(a); for (let e = P - 2n; e; e >>= 1n, a = a * a % P) if (e & 1n) r = r * a % P; return r; }, D = mod(-121665n * inv(121666n));
const add = ([x, y], [u, v]) => { const t = mod(D * x * u * y * v), i = inv((1n + t) * (1n - t)); return [mod((x * v + y * u) * (1n - t) * i), mod((y * v + x * u) * (1n + t) * i)]; };
const B = [15112221349535400772501151409588531511454012693041857206046113283949847762202n, 46316835694926478169428394003475163141307993866256225615783033603165251855960n];
await start("--cells", "2", "--coordinators", "1", "--pool", "3000");
const cluster = JSON.parse(must("manifest", "verify", "--manifest", c.manifest, "--json")).id;
function deal(count, prefix = "old-") {
  let s = BigInt("0x" + crypto.randomBytes(12).toString("hex")), r = [0n, 1n], id;
  for (let q = B, n = s; n; n >>= 1n, q = add(q, q)) if (n & 1n) r = add(r, q);
  const points = [...Array(3 * count)].map(() => { const text = hex(r[1] | (r[0] & 1n) << 255n); r = add(r, B); return text; });
  const files = [1, 2].map((h) => {
    const lines = [...Array(count).keys()].map((i) => JSON.stringify({ label: prefix + i, verifying_key: points[3 * i], min_signers: 2, identifier: hex(BigInt(h)), signing_share: hex(s + BigInt(3 * i + h)),
      verifying_shares: { [hex(1n)]: points[3 * i + 1], [hex(2n)]: points[3 * i + 2] } }) + "\n");
    fs.writeFileSync(`${dir}/${prefix}${h}.jsonl`, lines.join(""), { mode: 0o600 });
    id = must("keys", "deal", `${dir}/${prefix}${h}.jsonl`, "--manifest", c.manifest, "--cluster", cluster, "--dealers", "1,2", "--out", `${dir}/${prefix}${h}.dealing`);
    return `${dir}/${prefix}${h}.dealing`;
  });
  return { id, files, first: points[0] };
}
const policy = (p, ...args) => must("policy", ...args, "--manifest", c.manifest, "--admin-key", `${home}/cluster/p${p}.admin`, "--policy", `${home}/cluster/p${p}.policy`);
const { id, files } = deal(10), all = (...args) => { for (let p = 1; p <= 7; p++) policy(p, ...args); }, second = c.parties.slice(7);
const count = () => until(30, () => must("keys", "list", "--dev", home).split("\n").length), bring = (...more) => cli(["keys", "import", "--dev", home, "--timeout", "8s", ...more, ...files]);
all("allow-import", "default", id); all("limit", "dev", "--keys", "13"); await sleep(2500);
second.forEach((p) => process.kill(p.pid, "SIGSTOP"));
if (!CONTROL) { const r = bring(); if (!r.code) throw new Error("the import did not fail"); }
all("allow-import", "default", id, "--withdraw"); await sleep(3000);
second.forEach((p) => process.kill(p.pid, "SIGCONT")); for (const p of second) await ready(p, 30);
await sleep(5000);
if (await count() !== 3) throw new Error("the import came in");
const labels = [...Array(10).keys()].map((i) => (process.env.SAME ? "old-" : "new-") + i);
for (const label of labels) { const r = cli(["keys", "create", "--dev", home, "--timeout", "20s", label]); if (r.code) finish(1, `FAULT: with ${await count()} keys of 13, ${label} gets: ${r.out}`); await sleep(300); }
all("allow-import", "default", id); await sleep(4000);
const before = await count(), dry = bring("--dry-run"), again = bring(), after = await count();
finish(after > 13 ? 1 : 0, `${after > 13 ? "FAULT" : "held"}: the cap is 13; ${before} keys once it is allowed again, ${after} after the import, which exits with ${again.code} (dry run ${dry.code}): ${again.out.slice(-200)}`);

// docs/jobs.md: `jobs accept-loss` "rebuilds a file from every job that can still be read". Release 0.6.0 signs 5,000 jobs into a file. One bit then flips in a pointer of its root page,
// so every job's record is intact. After the upgrade, the refusal says to run accept-loss. No job should be lost by that. CONTROL=1 flips nothing. OLD is the earlier release's program.
const OLD = process.env.OLD ?? "/work/notes/oncesig-4d75b8c5", file = `${home}/jobs.db`, job = (n) => ({ job: `payout-${n}`, key: c.key, message: "aGk=" });
launch([OLD, "dev", "--dir", home, "--port", `${PORT}`, "--keys", "3", "--pool", "20000", "--coordinators", "1"]);
Object.assign(c, await until(60, () => JSON.parse(fs.readFileSync(`${home}/dev.json`))));
const [gateway] = c.coordinators, nodes = [...c.parties, gateway];
for (const n of nodes) mine.add(n.pid);
c.key = (await call("/v1/keys?limit=1")).keys[0].id;
async function signAll() {
  const all = [];
  for (let at = 0; at < 5000; at += 250) all.push(...(await until(20, async () => { const { results } = await call("/v1/sign/batch", { requests: Array.from({ length: 250 }, (_, i) => job(at + i)) }); return results.every((r) => r.signature) && results.map((r) => r.signature); })));
  return all;
}
const first = await signAll();
await Promise.all(nodes.map((n) => halt(n, "SIGTERM")));
const bytes = fs.readFileSync(file), size = bytes.readUInt32LE(24), u64 = (at) => Number(bytes.readBigUInt64LE(at)), u32 = (at) => bytes.readUInt32LE(at);
const meta = u64(64) > u64(size + 64) ? 16 : size + 16, entry = u64(meta + 16) * size + 16, root = u64(entry + u32(entry + 4) + u32(entry + 8)) * size;
if (bytes.readUInt16LE(root + 8) !== 1) throw new Error("the store has another layout");
if (!process.env.CONTROL) { bytes[root + (process.env.HEADER ? 0 : 40 + 4)] ^= 1; fs.writeFileSync(file, bytes); } // HEADER=1 flips a bit of the page's own number
for (const n of nodes) { n.argv[0] = BIN; revive(n); }
if (!(await until(30, async () => (await sign()).signature))) throw new Error("nothing signs after the upgrade");
const accepted = cli(["jobs", "accept-loss", "--config", gateway.argv.at(-1)]);
if (accepted.code) finish(1, `FAULT: jobs get "${(await sign(job(0))).message}", and that command says: ${accepted.out}`);
const twice = (await signAll()).filter((signature, n) => signature !== first[n]).length;
finish(twice ? 1 : 0, `${twice ? "FAULT" : "held"}: accept-loss exited with 0 and printed "${accepted.out}"; ${twice} of 5000 jobs with intact records then got a second signature`);

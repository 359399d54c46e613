// A file store has 300 finished jobs. One bit flips in one job's name, where the file repeats it in an inner page; no page's header is touched.
// New jobs then arrive, and old ones are sent again. docs/jobs.md: "A file's records and names have checksums, and a damaged one gives `retry`."
// No old job may get a second signature. It tries one such name after another, each on a fresh copy of the store. CONTROL=1 flips nothing.
await start("--coordinators", "1");
const file = `${home}/jobs.db`, nameOf = (n) => crypto.createHash("sha256").update(`${n}`).digest("hex").slice(0, 32), job = (n) => ({ job: nameOf(n), key: c.key, message: btoa(`pay ${n}`) }), first = [];
for (let at = 0; at < 300; at += 10) {
  const results = await until(10, async () => { const r = await call("/v1/sign/batch", { requests: Array.from({ length: 10 }, (_, i) => job(at + i)) }); return r.results.every((one) => one.signature) && r.results; });
  first.push(...results.map((one) => one.signature));
}
// The file is SQLite's: find the names in the root of its table, which is an inner page.
const sound = fs.readFileSync(file), branch = 4096, [gateway] = c.coordinators;
if (sound[branch] !== 2) throw new Error("the store has another layout");
const initials = Array.from({ length: sound.readUInt16BE(branch + 3) }, (_, i) => sound.indexOf("dev\0", branch + sound.readUInt16BE(branch + 12 + 2 * i)) + 4);
let same = 0;
const sample = first.map((_, n) => n).sort((a, b) => (nameOf(a) < nameOf(b) ? -1 : 1)).filter((_, i) => i % 6 === 0);
let tried = 0, fresh = 300, twice = [];
for (const end = Date.now() + (process.env.CONTROL ? 20000 : 90000); !twice.length && Date.now() < end; tried++) {
  const copy = Buffer.from(sound);
  if (!process.env.CONTROL) copy[initials[tried % initials.length]] ^= 0x40; // a digit becomes a letter
  // A gateway that saw the store go back would refuse every job, so each try has a new one.
  await halt(gateway); fs.writeFileSync(`${file}.new`, copy); fs.renameSync(`${file}.new`, file); revive(gateway); await ready(gateway, 20);
  for (let i = 0; i < 20; i++) await call("/v1/sign", job(fresh++));
  for (const n of sample) { const { signature } = await call("/v1/sign", job(n)); if (signature && signature !== first[n]) twice.push(n); same += signature === first[n]; }
}
if (process.env.CONTROL && !same) throw new Error("no job was answered");
finish(twice.length ? 1 : 0, twice.length ? `FAULT: in try ${tried}, ${twice.length} of ${sample.length} finished jobs got a second signature` : `held: no second signature in ${tried} tries`);

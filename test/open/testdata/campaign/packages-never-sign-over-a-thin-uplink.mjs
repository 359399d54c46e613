// A worker on an uplink of RATE (5) Mbit/s signs four batches of 1,000 jobs at once. The link carries them in 3.2 s, so all must be signed, as the same batches are
// over plain JSON. CONTROL=1 gives the link 20 Mbit/s. Needs packages/typescript built, and Python with nacl and urllib3.
import net from "node:net";
await start("--coordinators", "3");
// The connections share the uplink fairly, and one that is closed takes no more of it. Nothing is lost, and replies are not slowed.
const bytesPerMs = 125 * (process.env.CONTROL ? 20 : process.env.RATE ?? 5), queues = new Map();
let total = 0, last = Date.now();
const urls = c.coordinators.map((g, i) => {
  net.createServer({ noDelay: true }, (near) => {
    const far = net.connect({ port: +new URL(g.url).port, host: "127.0.0.1", noDelay: true });
    near.on("data", (bytes) => queues.set(far, Buffer.concat([queues.get(far) ?? Buffer.alloc(0), bytes]))); far.on("data", (bytes) => near.write(bytes));
    for (const [a, b] of [[near, far], [far, near]]) a.on("error", () => {}).on("close", () => { b.destroy(); queues.delete(far); });
  }).listen(PORT + 30 + i, "127.0.0.1");
  return `http://127.0.0.1:${PORT + 30 + i}`;
});
setInterval(() => {
  const share = Math.ceil((Date.now() - last) * bytesPerMs / queues.size); last = Date.now();
  for (const [far, bytes] of queues) { far.write(bytes.subarray(0, share)); total += Math.min(share, bytes.length); bytes.length > share ? queues.set(far, bytes.subarray(share)) : queues.delete(far); }
}, 5);
const job_space = (await call("/v1/coordinator")).job_space;
await sleep(2000);
let began = Date.now();
const plain = await Promise.all([0, 1, 2, 3].map((b) => until(15, async () => (await call("/v1/sign/batch", { requests: Array.from({ length: 1000 }, (_, i) => ({ job: `js-${b}-${i}`, key: c.key, message_hex: "00".repeat(150), job_space })) }, urls[0], 10000)).results.every((r) => r.signature))));
if (!plain.every(Boolean)) finish(2, "could not test: plain JSON did not sign them");
const lines = [`plain JSON signed 4000 in ${Date.now() - began} ms, with ${(total / 1e6).toFixed(1)} MB`];
const workers = {
  TypeScript: [process.execPath, "--input-type=module", "-e", `
const { Client } = await import(${JSON.stringify(path.resolve("packages/typescript/dist/index.js"))});
const client = new Client({ urls: "${urls}", token: "${c.token}", jobSpace: "${job_space}" });
const got = (await Promise.all([0, 1, 2, 3].map((b) => client.signBatch(Array.from({ length: 1000 }, (_, i) => ({ job: "ts-" + b + "-" + i, key: "${c.key}", message: Buffer.alloc(150) })))))).flat();
console.log(JSON.stringify([got.filter((r) => r.length).length, got.find((r) => r.code)?.message.slice(0, 110)]));`],
  Python: ["/usr/bin/python3", "-B", "-c", `
import concurrent.futures, json, oncesig
client = oncesig.Client("${urls}", "${c.token}", job_space="${job_space}")
got = sum(concurrent.futures.ThreadPoolExecutor(4).map(lambda b: client.sign_batch([oncesig.Job(f"py-{b}-{i}", "${c.key}", bytes(150)) for i in range(1000)]), range(4)), [])
print(json.dumps([sum(isinstance(r, bytes) for r in got), next((str(r)[:110] for r in got if not isinstance(r, bytes)), None)]))`] };
let fault = false;
for (const [name, argv] of Object.entries(workers)) {
  total = 0; began = Date.now();
  const [signed, why] = await new Promise((done) => { let out = ""; launch(argv, { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, PYTHONPATH: path.resolve("packages/python") } }).on("close", () => done(JSON.parse(out))).stdout.on("data", (text) => (out += text)); });
  fault ||= signed < 4000; lines.push(`${name} signed ${signed} in ${Date.now() - began} ms, with ${(total / 1e6).toFixed(1)} MB ${why ?? ""}`);
}
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${lines.join("\n")}`);

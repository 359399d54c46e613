// Times new jobs through the TypeScript package. Copy it to where that is installed, and set ONCESIG_URL and ONCESIG_TOKEN.
import { randomBytes, randomUUID } from "node:crypto";
import { Client } from "oncesig";

const client = new Client({ urls: process.env.ONCESIG_URL, token: process.env.ONCESIG_TOKEN });
const [key] = await client.createKeys(["latency"]);

for (const [bytes, path] of [[32], [1024], [65536], [32, "child"]]) {
  const job = () => ({ job: randomUUID(), key: key.id, path, message: randomBytes(bytes) });
  const times = [];
  for (const one of Array.from({ length: 300 }, job)) {
    const start = performance.now();
    await client.sign(one);
    times.push(performance.now() - start);
  }
  times.sort((a, b) => a - b);
  const batch = Array.from({ length: bytes > 1024 ? 200 : 5000 }, job);
  const start = performance.now();
  const failed = (await client.signBatch(batch)).find((result) => result instanceof Error);
  if (failed) throw failed;
  const rate = (1000 * batch.length) / (performance.now() - start);
  console.log(`${bytes} bytes ${path ?? ""}: p50 ${times[150].toFixed(1)} ms, p99 ${times[297].toFixed(1)} ms; ${rate.toFixed(0)} a second in a batch`);
}

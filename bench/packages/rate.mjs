// Makes single calls at a steady rate through the TypeScript package: node rate.mjs RATE [BYTES]. Set it up as latency.mjs.
import { randomBytes, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "oncesig";

const [rate, bytes = 250] = process.argv.slice(2).map(Number);
const seconds = 10;
const client = new Client({ urls: process.env.ONCESIG_URL, token: process.env.ONCESIG_TOKEN, timeout: 5000 });
const keys = await client.createKeys(Array.from({ length: 1000 }, (_, i) => `rate-${i}`));
const sign = () => client.sign({ job: randomUUID(), key: keys[Math.floor(keys.length ** Math.random()) - 1].id, message: randomBytes(bytes) });
await sign();

const calls = [];
const [start, cpu] = [performance.now(), process.cpuUsage()];
while (calls.length < rate * seconds) {
  const due = start + (1000 * calls.length) / rate;
  if (due > performance.now()) await sleep(1);
  else calls.push(sign().then(() => performance.now() - due, () => Infinity));
}
const times = (await Promise.all(calls)).sort((a, b) => a - b);
const { user, system } = process.cpuUsage(cpu);
const at = (share) => times[Math.floor(share * times.length)].toFixed(1);
const inTime = (100 * times.filter((time) => time <= 250).length) / times.length;
console.log(`typescript ${rate}/s: ${inTime.toFixed(2)}% in 250 ms; p50 ${at(0.5)} ms, p99 ${at(0.99)} ms; ${((user + system) / times.length).toFixed(0)} us of CPU a call`);

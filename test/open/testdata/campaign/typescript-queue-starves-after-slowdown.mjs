// One TypeScript client, with a timeout of 3 s, starts 2,500 jobs a second for 35 s, which is more than it can send. After 15 s its gateway's replies take 0.6 s, where they took 50 ms.
// It should go on getting about as many as it can send. The fault is under 1,000 in the last 10 s. CONTROL=1: replies take 0.6 s from the start. Needs the built TypeScript package.
import net from "node:net";
const DELAY = +(process.env.DELAY ?? 600), RATE = process.env.RATE ?? 2500, TIMEOUT = process.env.TIMEOUT ?? 3000, SECONDS = process.env.LASTS ?? 35;
await start("--pool", "60000", "--coordinators", "1");
net.createServer({ noDelay: true }, (a) => {
  const b = net.connect({ port: +new URL(c.coordinators[0].url).port, host: "127.0.0.1", noDelay: true });
  a.on("data", (bytes) => b.write(bytes)); b.on("data", (bytes) => setTimeout(() => a.write(bytes), Date.now() > (globalThis.slowAt ?? Infinity) ? DELAY : 50));
  for (const [x, y] of [[a, b], [b, a]]) x.on("error", () => {}).on("close", () => y.destroy());
}).listen(PORT + 39, "127.0.0.1");
fs.writeFileSync(`${dir}/worker.mjs`, `
import { Client } from ${JSON.stringify(path.resolve(process.env.PACKAGE ?? "packages/typescript/dist/index.js"))};
import { setTimeout as sleep } from "node:timers/promises";
const [urls, token, key] = process.argv.slice(2), client = new Client({ urls, token, timeout: ${TIMEOUT} }), signed = Array(${SECONDS} / 5).fill(0), calls = [];
await client.sign({ job: "first", key, message: Buffer.from("pay") });
for (let i = 0, began = Date.now(); i < ${RATE * SECONDS}; i++) {
  const early = began + (i * 1000) / ${RATE} - Date.now();
  if (early > 0) await sleep(early);
  calls.push(client.sign({ job: "job" + i, key, message: Buffer.from("pay") }).then(() => signed[Math.floor(i / ${RATE * 5})]++, () => {}));
}
await Promise.all(calls); console.log(JSON.stringify(signed)); process.exit(0);`);
await sleep(8000);
let out = ""; globalThis.slowAt = Date.now() + (process.env.CONTROL ? 0 : 15000);
const worker = launch(["node", `${dir}/worker.mjs`, `http://127.0.0.1:${PORT + 39}`, c.token, c.key], { stdio: ["ignore", "pipe", "inherit"] });
worker.stdout.on("data", (text) => (out += text)); await new Promise((done) => worker.on("close", done));
const signed = JSON.parse(out), fault = signed.at(-1) + signed.at(-2) < 1000;
const taken = (await (await fetch(`${c.coordinators[0].admin}/metrics`)).text()).match(/^oncesig_gateway_\w*requests\w*\{.*\} (\S+)$/m)?.[1];
if (signed[0] < 1000) finish(2, `could not test: this machine is too slow: ${signed}`);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: of ${5 * RATE} jobs in each 5 s, the caller got ${signed.join(", ")}; the gateway took ${taken}`);

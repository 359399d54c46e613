// Approves payments to an allow-list, up to a daily limit. It believes only the bytes to be signed.
//
//   node dist/solana/approver.js SETTINGS.json
//
// It listens on the loopback address. Put it behind a proxy that admits only your workers: a
// stranger could sign nothing, but could use up the day's limit.
import { createHash } from "node:crypto";
import * as fs from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { Approver, deriveKey } from "oncesig";
import { Ledger } from "./ledger.js";
import { addressOf, fee, keyOf, parse } from "./payment.js";

interface Settings {
  port: number;
  secret: string; // the file of the approver's own client secret
  manifest: string; // a file with the output of `oncesig manifest verify --json`
  client: string; // the `id` in the card of the worker's client
  ledger: string;
  allowed: string[]; // addresses
  daily_lamports: string;
}

const read = (path: string) => fs.readFileSync(path, "utf8");
const settings: Settings = JSON.parse(read(process.argv[2]));
const approver = new Approver({ secret: read(settings.secret), manifest: read(settings.manifest), client: settings.client });
const [ledger, allowed, limit] = [new Ledger(settings.ledger), new Set(settings.allowed.map(keyOf)), BigInt(settings.daily_lamports)];

class Denied extends Error {}

function judge(body: string) {
  try {
    const { job: name, key, path, message } = JSON.parse(body);
    const job = { job: name, key, path, message: Buffer.from(message, "base64") };
    const { from, to, lamports } = parse(job.message);
    if (from !== (path === undefined ? key : deriveKey(key, path, "ed25519"))) throw new Error("the key is not the payer");
    if (!allowed.has(to)) throw new Error(`${addressOf(to)} is not on the allow-list`);
    return { job, cost: lamports + fee, approval: approver.approve(job) };
  } catch (error) {
    throw new Denied(`not an allowed payment: ${(error as Error).message}`);
  }
}

async function approve(body: string): Promise<string> {
  const { job, cost, approval } = judge(body);
  // A new name for the same message counts again, and so does a new message under the same name. The message names its payer.
  const request = createHash("sha256").update(JSON.stringify(job.job)).update(job.message).digest("base64");
  if (!(await ledger.count(request, cost, limit))) throw new Denied("it would pass the daily limit");
  return Buffer.from(approval).toString("base64");
}

const server = createServer(async (request, response) => {
  try {
    if (!(Number(request.headers["content-length"]) <= 4096)) throw new Denied("a request states its length, of at most 4,096 bytes");
    response.end(JSON.stringify({ approval: await approve(await text(request)) }));
  } catch (error) {
    response.statusCode = error instanceof Denied ? 403 : 503;
    response.end(JSON.stringify({ code: error instanceof Denied ? "denied" : "retry", message: (error as Error).message }));
  }
});
server.listen(settings.port, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));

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
import { Tagger } from "../typescript/approval.js";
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
const tagger = new Tagger(/^root *= *['"](\w+)['"]/m.exec(read(settings.secret))?.[1] ?? "", JSON.parse(read(settings.manifest)));
const [ledger, allowed, limit] = [new Ledger(settings.ledger), new Set(settings.allowed.map(keyOf)), BigInt(settings.daily_lamports)];

class Denied extends Error {}

function judge(body: string) {
  try {
    const { request_id, key, message } = JSON.parse(body);
    const call = { request_id, key, message: Buffer.from(message, "base64") };
    const { from, to, lamports } = parse(call.message);
    if (from !== key) throw new Error("the key is not the payer");
    if (!allowed.has(to)) throw new Error(`${addressOf(to)} is not on the allow-list`);
    return { call, cost: lamports + fee, approval: tagger.approve(settings.client, call) };
  } catch (error) {
    throw new Denied(`not an allowed payment: ${(error as Error).message}`);
  }
}

async function approve(body: string): Promise<string> {
  const { call, cost, approval } = judge(body);
  // A new ID for the same message counts again, and so does a new message for the same job.
  const request = createHash("sha256").update(`${call.request_id}\n`).update(call.message).digest("base64");
  if (!(await ledger.count(request, cost, limit))) throw new Denied("it would pass the daily limit");
  return approval.toString("base64");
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

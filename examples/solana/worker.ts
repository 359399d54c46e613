// Makes one payout at most once, however many workers take it up and wherever they crash.
// It prints the transaction's ID. After any failure, run it again. It builds a second transaction only
// on proof that the first can never be paid, and fails for as long as it has none.
//
//   ONCESIG_URL=... ONCESIG_TOKEN=... APPROVER_URL=... SOLANA_URL=... node dist/solana/worker.js PAYOUT
//
// PAYOUT is a JSON file with `key`, `to`, `lamports` and perhaps `path`, and its name must be unique. Files beside
// it stand in for the columns of a job queue. CRASH_AT=built, signed or stored ends the worker there.
import * as fs from "node:fs";
import { basename } from "node:path";
import * as kit from "@solana/kit";
import { Client, deriveKey, type Job, verify } from "oncesig";
import { once } from "./once.js";
import { Chain, type Lifetime } from "./chain.js";
import { addressOf, build } from "./payment.js";

// One transaction for the payout. The message is in base64.
interface Draft extends Lifetime {
  message: string;
}

const { ONCESIG_URL = "", ONCESIG_TOKEN = "", ONCESIG_JOB_SPACE, APPROVER_URL = "", SOLANA_URL = "", CRASH_AT } = process.env;
const file = process.argv[2];
const name = basename(file);
const { key, path, to, lamports } = JSON.parse(fs.readFileSync(file, "utf8"));
const payer = path === undefined ? key : deriveKey(key, path, "ed25519");
const chain = new Chain(SOLANA_URL);
const oncesig = new Client({ urls: ONCESIG_URL, token: ONCESIG_TOKEN, jobSpace: ONCESIG_JOB_SPACE });
// What is stored in place of a signature, for a draft that can never be paid.
const neverSigned = "never_signed";
const neverPaid = "never_paid";

// A refusal needs no stack trace.
process.on("uncaughtException", (error) => {
  console.error(`${name}: ${error.message}`);
  process.exit(1);
});

function reached(step: string) {
  if (step === CRASH_AT) throw new Error(`crashed once ${step}`);
}

async function approvalOf({ job, message }: Job): Promise<Buffer> {
  const body = JSON.stringify({ job, key, path, message: Buffer.from(message).toString("base64") });
  const response = await fetch(APPROVER_URL, { method: "POST", body, signal: AbortSignal.timeout(10_000) });
  const reply = (await response.json()) as Record<string, string>;
  if (!response.ok) throw new Error(`${reply.code}: ${reply.message}`);
  return Buffer.from(reply.approval, "base64");
}

async function newDraft(): Promise<string> {
  const lifetime = await chain.newLifetime();
  const message = build({ from: addressOf(payer), to: kit.address(to), lamports: BigInt(lamports), memo: name, blockhash: kit.blockhash(lifetime.blockhash) });
  return JSON.stringify({ message: message.toString("base64"), ...lifetime });
}

const base64 = (bytes: Uint8Array) => Buffer.from(bytes).toString("base64");

// Returns an expired draft's signature, or else neverSigned or neverPaid. An earlier try may have been signed, and have reached the chain.
async function cancel(draft: Draft, job: Job): Promise<string> {
  const end = await oncesig.cancel(job);
  if (end.outcome === "signed") return base64(end.signature);
  if (end.outcome === neverSigned) return neverSigned;
  // A signature may exist, so ask the blocks: a transaction's ID is its payer's signature of its message.
  const bytesOf = (id: string) => Uint8Array.from(kit.getBase58Encoder().encode(id));
  const found = await chain.find(name, draft, (id) => verify(payer, job.message, bytesOf(id)));
  return found ? base64(bytesOf(found.id)) : neverPaid;
}

// Returns what to store for the nth draft, which is a job of its own. A refusal, even `denied`, says nothing of earlier tries.
async function settle(draft: Draft, n: number): Promise<string> {
  const job = { job: `${name}/${n}`, key, path, message: Buffer.from(draft.message, "base64") };
  const end = (await chain.expired(draft)) ? await cancel(draft, job) : base64(await oncesig.sign({ ...job, approval: await approvalOf(job) }));
  reached("signed");
  return end;
}

for (let n = 1; ; n++) {
  const draft: Draft = JSON.parse(await once(`${file}.draft${n}`, newDraft));
  reached("built");
  // The signature is stored before it is broadcast, since it is the only name that the chain knows.
  const stored = await once(`${file}.sig${n}`, () => settle(draft, n));
  reached("stored");
  if (stored === neverSigned || stored === neverPaid) continue;
  const signature = Buffer.from(stored, "base64");
  const id = kit.signature(kit.getBase58Decoder().decode(signature));
  const wire = Buffer.concat([Buffer.of(1), signature, Buffer.from(draft.message, "base64")]);
  // The fate is stored too, since nodes forget.
  const fate = await once(`${file}.fate${n}`, () => chain.land(id, wire, draft));
  if (fate === "expired") continue;
  if (fate !== "paid") throw new Error(`${id} failed on the chain`);
  console.log(id);
  break;
}

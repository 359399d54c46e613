// Pays one job at most once, however many workers take it up and wherever they crash.
// It prints the transaction's ID. After any failure, run it again. It builds a second transaction only
// on proof that the first can never be paid, and fails for as long as it has none.
//
//   ONCESIG_URL=... ONCESIG_TOKEN=... APPROVER_URL=... SOLANA_URL=... node dist/solana/worker.js JOB
//
// JOB is a JSON file with `key`, `to` and `lamports`, and its name must be unique. Files beside
// it stand in for the columns of a job queue. CRASH_AT=built, signed or stored ends the worker there.
import { randomUUID } from "node:crypto";
import * as fs from "node:fs";
import { basename } from "node:path";
import * as kit from "@solana/kit";
import { once } from "../typescript/once.js";
import { Chain, type Lifetime } from "./chain.js";
import { addressOf, build } from "./payment.js";

// One transaction for the job. The message is in base64.
interface Draft extends Lifetime {
  request_id: string;
  message: string;
}

const { ONCESIG_URL = "", ONCESIG_TOKEN, APPROVER_URL = "", SOLANA_URL = "", CRASH_AT } = process.env;
const job = process.argv[2];
const { key, to, lamports } = JSON.parse(fs.readFileSync(job, "utf8"));
const chain = new Chain(SOLANA_URL);
const neverSigned = "never_signed";

function reached(step: string) {
  if (step === CRASH_AT) throw new Error(`crashed once ${step}`);
}

async function call(url: URL, body?: object, headers = {}): Promise<Record<string, string>> {
  const response = await fetch(url, {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json", ...headers },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(10_000),
  });
  const reply = (await response.json()) as Record<string, string>;
  if (!response.ok) throw new Error(`${reply.code}: ${reply.message}`);
  return reply;
}

// ../typescript/worker.ts shows how to retry across several gateways.
const oncesig = (path: string, body?: object) => call(new URL(path, ONCESIG_URL.split(",")[0]), body, { Authorization: `Bearer ${ONCESIG_TOKEN}` });

async function newDraft(): Promise<string> {
  const lifetime = await chain.newLifetime();
  const message = build({ from: addressOf(key), to: kit.address(to), lamports: BigInt(lamports), memo: basename(job), blockhash: kit.blockhash(lifetime.blockhash) });
  const { stamp } = await oncesig("/v1/stamp");
  return JSON.stringify({ request_id: `${stamp}.${randomUUID()}`, message: message.toString("base64"), ...lifetime });
}

// Returns the draft's signature, or neverSigned. A refusal, even `denied`, says nothing of earlier tries.
async function settle(draft: Draft): Promise<string> {
  const request = { key, request_id: draft.request_id, message: draft.message };
  let signature: string;
  if (await chain.expired(draft)) {
    // An earlier try may have been signed, and have reached the chain. Only a cancel tells.
    const end = await oncesig("/v1/cancel", request);
    if (end.outcome === neverSigned) return neverSigned;
    if (end.outcome !== "signed") throw new Error(`${end.outcome}: search the chain for the memo ${basename(job)} before paying under a new job`);
    signature = end.signature;
  } else {
    const { approval } = await call(new URL(APPROVER_URL), request);
    ({ signature } = await oncesig("/v1/sign", { ...request, approval }));
  }
  const payer = await kit.getPublicKeyFromAddress(addressOf(key));
  if (!(await kit.verifySignature(payer, kit.signatureBytes(Buffer.from(signature, "base64")), Buffer.from(draft.message, "base64")))) {
    throw new Error("invalid signature");
  }
  reached("signed");
  return signature;
}

for (let n = 1; ; n++) {
  const draft: Draft = JSON.parse(await once(`${job}.draft${n}`, newDraft));
  reached("built");
  // The signature is stored before it is broadcast, since it is the only name that the chain knows.
  const stored = await once(`${job}.sig${n}`, () => settle(draft));
  reached("stored");
  if (stored === neverSigned) continue;
  const signature = Buffer.from(stored, "base64");
  const id = kit.signature(kit.getBase58Decoder().decode(signature));
  const wire = Buffer.concat([Buffer.of(1), signature, Buffer.from(draft.message, "base64")]);
  // The fate is stored too, since nodes forget.
  const fate = await once(`${job}.fate${n}`, () => chain.land(id, wire, draft));
  if (fate === "expired") continue;
  if (fate !== "paid") throw new Error(`${id} failed on the chain`);
  console.log(id);
  break;
}

// Pays one job at most once, however many workers take it up and wherever they crash.
// It prints the transaction's ID. After any failure, run it again. It builds a second transaction only
// on proof that the first can never be paid, and fails for as long as it has none.
//
//   ONCESIG_URL=... ONCESIG_TOKEN=... APPROVER_URL=... SOLANA_URL=... node dist/solana/worker.js JOB
//
// JOB is a JSON file with `key`, `to` and `lamports`, and its name must be unique. Files beside
// it stand in for the columns of a job queue. CRASH_AT=built, signed or stored ends the worker there.
import { createPublicKey, randomUUID, verify } from "node:crypto";
import * as fs from "node:fs";
import { basename } from "node:path";
import * as kit from "@solana/kit";
import { once } from "./once.js";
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
const payer = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(key, "hex").toString("base64url") } });
// What is stored in place of a signature, for a draft that can never be paid.
const neverSigned = "never_signed";
const neverPaid = "never_paid";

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
  if (!response.ok) throw Object.assign(new Error(`${reply.code}: ${reply.message}`), { inDoubt: reply.in_doubt });
  return reply;
}

const oncesig = (path: string, body?: object) => call(new URL(path, ONCESIG_URL.split(",")[0]), body, { Authorization: `Bearer ${ONCESIG_TOKEN}` });

async function newDraft(): Promise<string> {
  const lifetime = await chain.newLifetime();
  const message = build({ from: addressOf(key), to: kit.address(to), lamports: BigInt(lamports), memo: basename(job), blockhash: kit.blockhash(lifetime.blockhash) });
  const { stamp } = await oncesig("/v1/stamp");
  return JSON.stringify({ request_id: `${stamp}.${randomUUID()}`, message: message.toString("base64"), ...lifetime });
}

const signs = (draft: Draft, signature: Buffer) => verify(null, Buffer.from(draft.message, "base64"), payer, signature);

// Returns an expired draft's signature, or else neverSigned or neverPaid. An earlier try may have been signed, and have reached the chain.
async function cancel(draft: Draft, request: object): Promise<string> {
  const end = await oncesig("/v1/cancel", request).catch((error) => {
    if (error.inDoubt) return undefined;
    throw error;
  });
  if (end?.outcome === neverSigned) return neverSigned;
  if (end?.outcome === "signed") return end.signature;
  // The parties cannot say, but the blocks can: a transaction's ID is its payer's signature of its message.
  const bytesOf = (id: string) => Buffer.from(kit.getBase58Encoder().encode(id));
  const found = await chain.find(basename(job), draft, (id) => signs(draft, bytesOf(id)));
  return found ? bytesOf(found.id).toString("base64") : neverPaid;
}

// Returns what to store for a draft. A refusal, even `denied`, says nothing of earlier tries. So an ID that is
// in doubt is sent again by each run until its blockhash expires, which is this worker's patience.
async function settle(draft: Draft): Promise<string> {
  const request = { key, request_id: draft.request_id, message: draft.message };
  let signature: string;
  if (await chain.expired(draft)) {
    signature = await cancel(draft, request);
    if (signature === neverSigned || signature === neverPaid) return signature;
  } else {
    const { approval } = await call(new URL(APPROVER_URL), request);
    ({ signature } = await oncesig("/v1/sign", { ...request, approval }));
  }
  if (!signs(draft, Buffer.from(signature, "base64"))) throw new Error("invalid signature");
  reached("signed");
  return signature;
}

for (let n = 1; ; n++) {
  const draft: Draft = JSON.parse(await once(`${job}.draft${n}`, newDraft));
  reached("built");
  // The signature is stored before it is broadcast, since it is the only name that the chain knows.
  const stored = await once(`${job}.sig${n}`, () => settle(draft));
  reached("stored");
  if (stored === neverSigned || stored === neverPaid) continue;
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

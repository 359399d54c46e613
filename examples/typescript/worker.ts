// Signs one job file over plain HTTP, so that the job gets one signature however
// many workers take it up and wherever they crash.
//
//   npm ci && npm run build
//   ONCESIG_URL=... ONCESIG_TOKEN=... node dist/worker.js [-crash] KEY JOB
//
// Without a gateway, set ONCESIG_CLIENT to a client's secret file in place of the token,
// and ONCESIG_MANIFEST_JSON to a file with the output of `oncesig manifest verify --json`.
//
// Files beside JOB stand in for the columns of a job queue. PATIENCE is how many seconds
// it tries one request ID, 30 by default. An ID that is then in doubt is replaced.
import { createPublicKey, randomUUID, verify } from "node:crypto";
import * as fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Tagger, type Call } from "./approval.js";
import { once } from "./once.js";

class Refusal extends Error {
  constructor(
    readonly code: string,
    message: string,
    readonly inDoubt: boolean,
  ) {
    super(`${code}: ${message}`);
  }
}

const hasCode = (error: unknown, code: string) => error instanceof Refusal && error.code === code;
const isInDoubt = (error: unknown) => error instanceof Refusal && error.inDoubt;

type Request = Required<Pick<Call, "request_id" | "key" | "message">> & Pick<Call, "op">;

const urls = (process.env.ONCESIG_URL ?? "").split(",");
const patience = 1000 * Number(process.env.PATIENCE ?? 30);
const tagger = loadTagger();

function loadTagger(): Tagger | undefined {
  const { ONCESIG_CLIENT: secret, ONCESIG_MANIFEST_JSON: manifest } = process.env;
  if (!secret) return undefined;
  if (!manifest) throw new Error("ONCESIG_CLIENT needs ONCESIG_MANIFEST_JSON, the output of `oncesig manifest verify --json`");
  const root = /^root *= *['"](\w+)['"]/m.exec(fs.readFileSync(secret, "utf8"))?.[1] ?? "";
  return new Tagger(root, JSON.parse(fs.readFileSync(manifest, "utf8")));
}

// Makes one try. A lost connection is treated like the code "retry".
async function send<Reply>(url: URL, request: Request | undefined, signal: AbortSignal): Promise<Reply> {
  // Base64 in "message" is refused if it could be taken for hex.
  const body = request && { ...request, op: undefined, message: undefined, message_hex: request.message.toString("hex"), tags: tagger?.tags(request).toString("base64") };
  const Authorization = tagger?.authorization(request ? [request] : []) ?? `Bearer ${process.env.ONCESIG_TOKEN}`;
  const response = await fetch(url, {
    method: body ? "POST" : "GET",
    headers: { Authorization, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal,
  });
  if (response.ok) return (await response.json()) as Reply;
  const { code, message, in_doubt = false } = (await response.json()) as { code: string; message: string; in_doubt?: boolean };
  throw new Refusal(code, message, in_doubt);
}

// How long to wait for a coordinator before asking the next as well. It should be
// well above the usual time of a signature, and leave time for one more within 250 ms.
const hedgeAfter = 120;
// A coordinator answers within a second. One that has not by this time never will.
const timeout = 2000;
// The coordinator that answered last. Calls begin there, so a frozen one delays only the first.
let favourite = 0;

// Sends the very same request to one coordinator after another, until there is a reply
// or a final refusal, or the time is up. Slow tries are left running, since one ID gives one signature.
function call<Reply>(path: string, request?: Request, within = patience): Promise<Reply> {
  const deadline = Date.now() + within;
  const ended = new AbortController();
  const outcome = new Promise<Reply>(async (resolve, reject) => {
    let cause: unknown = new Error("no coordinator answered");
    for (let tries = 0, first = favourite; !ended.signal.aborted && Date.now() < deadline; tries++) {
      const index = (first + tries) % urls.length;
      const failed = send<Reply>(new URL(path, urls[index]), request, AbortSignal.any([ended.signal, AbortSignal.timeout(timeout)])).then(
        (reply) => {
          favourite = index;
          resolve(reply);
        },
        (error) => {
          if (!isInDoubt(cause)) cause = error; // a coordinator that is down must not hide another's word
          if (error instanceof Refusal && error.code !== "retry") reject(error);
        },
      );
      // Each round waits twice as long, or the tries would add to an overload. A failure cuts
      // the wait short, unless every coordinator has now had its turn.
      const wait = Math.min(hedgeAfter * 2 ** Math.floor(tries / urls.length), timeout);
      const waited = sleep(wait, undefined, { signal: ended.signal }).catch(() => {});
      await ((tries + 1) % urls.length === 0 ? waited : Promise.race([waited, failed.then(() => sleep(0))]));
    }
    reject(cause);
  });
  return outcome.finally(() => ended.abort());
}

function check(key: string, message: Buffer, signature: string): string {
  const x = Buffer.from(key, "hex").toString("base64url");
  const publicKey = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  if (!verify(null, message, publicKey, Buffer.from(signature, "base64"))) throw new Error("invalid signature");
  return signature;
}

// Returns a request's signature, or nothing if the same message must be sent under a new ID.
async function settle(request: Request, givenUp: string): Promise<string | undefined> {
  if (!fs.existsSync(givenUp)) {
    try {
      return (await call<{ signature: string }>("/v1/sign", request)).signature;
    } catch (error) {
      if (hasCode(error, "outcome_unknown")) return undefined;
      if (!isInDoubt(error) && !(hasCode(error, "cancelled") && fs.existsSync(givenUp))) throw error;
    }
  }
  // This is stored first, so that other workers do not take the cancel for the end of the job.
  await once(givenUp, async () => "");
  try {
    return (await call<{ signature?: string }>("/v1/cancel", { ...request, op: "cancel" }, timeout)).signature;
  } catch (error) {
    if (isInDoubt(error)) return undefined; // the parties in reach have cancelled it, and that is enough
    throw error;
  }
}

async function sign(key: string, job: string): Promise<string> {
  const message = fs.readFileSync(job);
  for (let n = 1; ; n++) {
    if (fs.existsSync(`${job}.id${n + 1}`)) continue;
    // The ID is stored before it is first sent. A replacement finds it there.
    const request_id = await once(`${job}.id${n}`, async () => {
      const { stamp } = await call<{ stamp: string }>("/v1/stamp");
      return `${stamp}.${randomUUID()}`; // all clients share the names, so no file's name would do
    });
    const signature = await settle({ key, request_id, message }, `${job}.id${n}.given-up`);
    if (signature) return check(key, message, signature);
  }
}

const crash = process.argv[2] === "-crash";
const [key, job] = process.argv.slice(crash ? 3 : 2);
if (!key || !job) throw new Error("usage: worker [-crash] KEY JOB");

const stored = await once(`${job}.sig`, async () => {
  const signature = await sign(key, job);
  if (crash) {
    console.log(signature);
    throw new Error("crashed before storing the signature");
  }
  return signature;
});
console.log(stored);

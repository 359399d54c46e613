import { isUint8Array } from "node:util/types";
import { failure, Invalid, OncesigError, Retry } from "./errors.js";
import { Gateways, until } from "./gateways.js";
import { derive, keyBytes, verify } from "./keys.js";
import type { Reply } from "./reply.js";

export interface Settings {
  /** The gateways, as a list or with commas between. They must share one job store. */
  urls: string | readonly string[];
  token: string;
  /** The gateways' `job_space`. Without it, the client keeps to the one that they give at its first call. */
  jobSpace?: string;
  /** How many milliseconds a call goes on trying: 30,000 by default. */
  timeout?: number;
  /** The least wait for one gateway before the next is asked too: 120 ms by default. */
  hedgeAfter?: number;
}

/** One thing to sign, once. */
export interface Job {
  /** Your name for it. The same name always gives the same signature. */
  job: string;
  /** The key's ID, in hex. */
  key: string;
  /** Signs with the key's child at this path. */
  path?: string;
  message: Uint8Array;
}

/** How a cancelled job ended. `withdrawn` means that no signature was or will be given, though one may exist. */
export type Cancellation = { outcome: "signed"; signature: Uint8Array } | { outcome: "never_signed" | "withdrawn" };

export interface Key {
  /** The Ed25519 public key, in hex. */
  id: string;
  label: string;
  group: string;
  disabled: boolean;
}

export interface Options {
  /** Ends the wait. It does not cancel the job. */
  signal?: AbortSignal;
}

export interface KeyOptions extends Options {
  group?: string;
}

type Results = Map<Job, Uint8Array | OncesigError>;

// The API's limits, with room for the rest of a body.
const batchJobs = 1024;
const batchBytes = 500_000;
const keysInCall = 1000;

/** Signs jobs through a cluster's gateways, and verifies every signature that it returns. */
export class Client {
  readonly #gateways: Gateways;
  #space: Promise<string> | undefined;

  constructor({ urls = [], token = "", jobSpace, timeout = 30_000, hedgeAfter = 120 }: Settings) {
    this.#gateways = new Gateways(typeof urls === "string" ? urls.split(",") : urls, token, timeout, hedgeAfter);
    this.#space = jobSpace === undefined ? undefined : Promise.resolve(jobSpace);
  }

  /** Returns the job's signature, and makes it if there is none yet. */
  sign(job: Job, options: Options = {}): Promise<Uint8Array> {
    return this.#ask("/v1/sign", job, signatureIn, options);
  }

  /** Returns the job's signature, or throws `NotFound`. It never signs. */
  lookup(job: Job, options: Options = {}): Promise<Uint8Array> {
    return this.#ask("/v1/lookup", job, signatureIn, options);
  }

  /** Closes the job to new signatures, and says how it ended. */
  cancel(job: Job, options: Options = {}): Promise<Cancellation> {
    return this.#ask("/v1/cancel", job, cancellationIn, options);
  }

  /** Signs any number of jobs. It returns each one's signature or error, in order. */
  async signBatch(jobs: readonly Job[], options: Options = {}): Promise<(Uint8Array | OncesigError)[]> {
    const results: Results = new Map();
    let unfinished = failure("retry", "the job has no answer");
    try {
      const space = await this.#jobSpace(options);
      for (const batch of [...batches(jobs, space)]) {
        const prepare = () => {
          const open = batch.filter((job) => !results.has(job));
          return { body: { requests: open.map((job) => encode(job, space)) }, read: (reply: Reply) => record(reply, open, results) };
        };
        await this.#gateways.call({ path: "/v1/sign/batch", prepare, signal: options.signal }).catch((error: unknown) => {
          // A job that is too large for any call is alone in its batch, and must cost the later ones nothing.
          if (!(error instanceof Invalid)) throw error;
          for (const job of batch) results.set(job, results.get(job) ?? error);
        });
      }
    } catch (error) {
      if (!(error instanceof OncesigError)) throw error;
      unfinished = error;
    }
    return jobs.map((job) => results.get(job) ?? unfinished);
  }

  /** Returns a key for each label, and makes those that do not exist. Making one needs every party. */
  async createKeys(labels: readonly string[], { group, signal }: KeyOptions = {}): Promise<Key[]> {
    const keys: Key[] = [];
    for (let at = 0; at < labels.length; at += keysInCall) {
      const body = { labels: labels.slice(at, at + keysInCall), group };
      keys.push(...(await this.#gateways.call({ path: "/v1/keys", prepare: () => ({ body, read: keysIn }), slow: 60_000, signal })));
    }
    return keys;
  }

  /** Yields the keys of a group, or all that the token may use. */
  async *listKeys({ group, signal }: KeyOptions = {}): AsyncGenerator<Key> {
    let cursor: string | undefined;
    do {
      const page = await this.#get("/v1/keys", { limit: String(keysInCall), group, cursor }, signal);
      yield* keysIn(page);
      cursor = page.text("next");
    } while (cursor);
  }

  /** Returns the key with a label, or throws `UnknownKey`. */
  async findKey(label: string, { group, signal }: KeyOptions = {}): Promise<Key> {
    // A label that is undefined must be refused, and not left out: that would list every key.
    const [key] = keysIn(await this.#get("/v1/keys", { label: label ?? "", group }, signal));
    if (!key) throw failure("unknown_key", `no key has the label ${JSON.stringify(label)}`, "label");
    return key;
  }

  /** Returns the public key, in hex, under which a key's jobs with this path verify. */
  async derivedKey(key: string, path: string, { signal }: Options = {}): Promise<string> {
    // The gateway refuses a path that versions of Unicode normalize differently.
    const child = (await this.#get(`/v1/keys/${keyBytes(key).toString("hex")}`, { path }, signal)).text("id");
    if (child !== derive(key, path)) throw failure("bad_reply", "the gateway derived another key");
    return child;
  }

  #get(path: string, query: Record<string, string | undefined>, signal?: AbortSignal): Promise<Reply> {
    const given = Object.entries(query).filter((entry): entry is [string, string] => entry[1] !== undefined);
    return this.#gateways.call({ path: `${path}?${new URLSearchParams(given).toString()}`, prepare: () => ({ read: (reply) => reply }), signal });
  }

  async #ask<Result>(path: string, job: Job, read: (reply: Reply, job: Job) => Result, options: Options): Promise<Result> {
    const body = encode(job, await this.#jobSpace(options));
    return this.#gateways.call({ path, prepare: () => ({ body, read: (reply) => read(reply, job) }), signal: options.signal });
  }

  // Every job carries this, so that a gateway with another store refuses it.
  #jobSpace({ signal }: Options): Promise<string> {
    this.#space ??= this.#learnSpace().catch((error: unknown) => {
      this.#space = undefined;
      throw error;
    });
    return until(this.#space, signal);
  }

  async #learnSpace(): Promise<string> {
    const replies = await this.#gateways.poll("/v1/coordinator");
    if (replies.length === 0) replies.push(await this.#get("/v1/coordinator", {}));
    const [space, other] = new Set(replies.map((reply) => reply.text("job_space")).filter(Boolean));
    if (other) throw failure("wrong_job_space", "the gateways do not all have the same job store and namespace", "urls");
    if (space) return space;
    // No gateway takes this one, and its refusal will say whether the token or the store is missing.
    this.#space = undefined;
    return "none";
  }
}

// A name that is undefined must be refused, and not left out: the gateway would then sign with no name.
function encode({ job = "", key, path, message }: Job, space: string): object {
  if (!isUint8Array(message)) throw new TypeError("a message must be a Uint8Array or a Buffer");
  return { job, key, path, message_hex: Buffer.from(message).toString("hex"), job_space: space };
}

function* batches(jobs: readonly Job[], space: string): Generator<Job[]> {
  let batch: Job[] = [];
  let bytes = 0;
  for (const job of jobs) {
    const size = Buffer.byteLength(JSON.stringify(encode(job, space)));
    if (batch.length === batchJobs || (batch.length > 0 && bytes + size > batchBytes)) {
      yield batch;
      batch = [];
      bytes = 0;
    }
    batch.push(job);
    bytes += size;
  }
  if (batch.length > 0) yield batch;
}

// Keeps a batch's final answers, and throws `Retry` if some job still has none.
function record(reply: Reply, sent: Job[], results: Results) {
  const answers = reply.list("results");
  if (answers.length !== sent.length) throw failure("bad_reply", `${sent.length} jobs got ${answers.length} results`);
  let retry: Retry | undefined;
  for (const [i, job] of sent.entries()) {
    if (results.has(job)) continue;
    const refusal = answers[i].object("refusal").refusal();
    if (refusal instanceof Retry) retry = refusal;
    else results.set(job, refusal ?? signatureIn(answers[i], job));
  }
  if (retry) throw retry;
}

function signatureIn(reply: Reply, { job, key, path, message }: Job): Uint8Array {
  const signature = new Uint8Array(Buffer.from(reply.text("signature"), "base64"));
  if (!verify(path === undefined ? key : derive(key, path), message, signature)) {
    throw failure("bad_reply", `the signature of job ${JSON.stringify(job)} does not verify`);
  }
  return signature;
}

function cancellationIn(reply: Reply, job: Job): Cancellation {
  const outcome = reply.text("outcome");
  if (outcome === "signed") return { outcome, signature: signatureIn(reply, job) };
  if (outcome === "never_signed" || outcome === "withdrawn") return { outcome };
  throw failure("bad_reply", `a cancel had the outcome ${JSON.stringify(outcome)}`);
}

function keysIn(reply: Reply): Key[] {
  return reply.list("keys").map((key) => ({ id: key.text("id"), label: key.text("label"), group: key.text("group"), disabled: key.flag("disabled") }));
}

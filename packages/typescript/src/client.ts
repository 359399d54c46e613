import { setImmediate } from "node:timers/promises";
import { isUint8Array } from "node:util/types";
import pLimit from "p-limit";
import { BadReply, failure, IdConflict, Invalid, OncesigError, Retry, UnknownKey, WrongJobSpace } from "./errors.js";
import { type Company, Gatherer } from "./gather.js";
import { Gateways, inTurns, until } from "./gateways.js";
import { checkCurveName, type Curve, derive, deriveKey, keyBytes, normalize, pathText, verify, verifyAside } from "./keys.js";
import { Span } from "./limits.js";
import { type JobFilter, jobsIn, type ListedJob, listingQuery } from "./listing.js";
import type { Reply } from "./reply.js";

export interface Settings {
  /** The gateways, as a list or with commas between. They must share one job store. */
  urls: string | readonly string[];
  token: string;
  /** The gateways' `job_space`. Without it, no job is sent until every gateway has answered, and with the same one. */
  jobSpace?: string;
  /** That of the cluster's keys: "ed25519" by default. */
  curve?: Curve;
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
  /** What the `Approver` gave for this job, if the policies name one. Only signing needs it. */
  approval?: Uint8Array;
  /** Your W3C trace context, which a gateway logs if the call is slow. A batch carries the first that its jobs have. */
  traceparent?: string;
}

/** How a cancelled job ended. `withdrawn` means that no signature was or will be given, though one may exist. */
export type Cancellation = { outcome: "signed"; signature: Uint8Array } | { outcome: "never_signed" | "withdrawn" };

export interface Key {
  /** The public key, in hex. */
  id: string;
  label: string;
  group: string;
  disabled: boolean;
  /** An owner has stopped it signing. Only `findKey` and `listKeys` set this. */
  frozen: boolean;
}

/** A stored key, by its ID, with all its children or, with a path, one child. */
export interface Target {
  key: string;
  path?: string;
}

export interface FreezeState {
  frozen: boolean;
  /** It is a path that is frozen only because its key is. */
  inherited: boolean;
  reason?: string;
}

export interface FreezeOptions extends KeyOptions {
  /** Why, in up to 128 bytes. The parties keep it, and every client of the group may read it. */
  reason?: string;
}

export interface Options {
  /** Ends the call, which then sends nothing more. What it has sent may take effect, and no job is cancelled. */
  signal?: AbortSignal;
}

export interface KeyOptions extends Options {
  group?: string;
}

/** A copy of a job as it was at its call, which the caller cannot change. */
type Taken = Readonly<Job & { curve: Curve }>;

type Outcome = Uint8Array | OncesigError;

/** The final answers of some jobs. */
interface Results {
  has(job: Taken): boolean;
  set(job: Taken, outcome: Promise<Outcome>): unknown;
}

// The API's limits, with room for the rest of a body.
const batchJobs = 1024;
const batchBytes = 500_000;
const keysInCall = 1000;
const targetsInCall = 500;
// A cell that is still copying may doubt every key.
const mostHalves = 200;
// A gateway waits so many milliseconds for slow parties' word on freezes, and on new keys.
const [freezeTime, createTime] = [9000, 60_000];
// Every party sends the gateway the whole of a page of keys. So pages grow only while they are quick, and shrink after a try that is slow to fail.
const [leastPage, firstPage] = [25, 250];
const [quickPage, slowPage] = [500, 2000];

/** Signs jobs through a cluster's gateways, and verifies every signature that it returns. */
export class Client {
  readonly curve: Curve;
  readonly #gateways: Gateways;
  readonly #timeout: number;
  readonly #gatherer = new Gatherer<Taken, Outcome>((jobs, company) => this.#signTogether(jobs, company));
  #space: Promise<string> | undefined;

  constructor({ urls = [], token = "", jobSpace, curve = "ed25519", timeout = 30_000, hedgeAfter = 120 }: Settings) {
    checkCurveName(curve);
    this.curve = curve;
    this.#gateways = new Gateways(typeof urls === "string" ? urls.split(",") : urls, token, hedgeAfter);
    this.#timeout = timeout;
    if (jobSpace !== undefined && !jobSpace) throw failure("invalid", "jobSpace is empty; give the job_space of GET /v1/coordinator", "job_space");
    this.#space = jobSpace === undefined ? undefined : Promise.resolve(jobSpace);
  }

  /** Returns the job's signature, and makes it if there is none yet. */
  async sign(given: Job, options: Options = {}): Promise<Uint8Array> {
    const [job, span] = [orThrow(take(given, this.curve)), this.#span(options)];
    return orThrow(await this.#gatherer.call(job, () => this.#ask("/v1/sign", job, signatureIn, span), span.signal));
  }

  /** Returns the job's signature, or throws `NotFound`, or an error that is `unfinished`. It never signs. */
  lookup(job: Job, options: Options = {}): Promise<Uint8Array> {
    return this.#ask("/v1/lookup", job, signatureIn, this.#span(options));
  }

  /** Closes the job to new signatures, and says how it ended. */
  cancel(job: Job, options: Options = {}): Promise<Cancellation> {
    return this.#ask("/v1/cancel", job, cancellationIn, this.#span(options));
  }

  /** Yields the jobs that have ended, oldest first. It has each that had ended when it began. */
  async *listJobs(filter: JobFilter = {}, { signal }: Options = {}): AsyncGenerator<ListedJob> {
    const query = listingQuery(filter);
    let cursor = "";
    do {
      const span = this.#span({ signal });
      const space = await this.#jobSpace(span);
      const prepare = () => ({ query: queryOf({ ...query, cursor, job_space: space }), read: (page: Reply) => [jobsIn(page, query), page.text("next")] as const });
      const [jobs, next] = await this.#gateways.call({ path: "/v1/jobs", prepare, page: true, span });
      yield* jobs;
      cursor = next;
    } while (cursor);
  }

  /** Signs any number of jobs. It returns each one's signature or error, in order. */
  async signBatch(jobs: readonly Job[], options: Options = {}): Promise<(Uint8Array | OncesigError)[]> {
    const [taken, span] = [jobs.map((job) => take(job, this.curve)), this.#span(options)];
    const results = new Map<Taken, Promise<Outcome>>();
    const renewing: Results = { has: (job) => results.has(job), set: (job, outcome) => [span.renew(), results.set(job, outcome)] };
    let unsent = failure("retry", "the job has no answer");
    try {
      const space = await this.#jobSpace(span);
      const all = [...batches(taken, space)];
      span.allow(all.length, 0, batchJobs);
      for (const [batch, error] of await inTurns(span, new Set(all), (batch) => this.#signAll(batch, space, renewing, span))) endRest(batch, results, error);
    } catch (error) {
      if (!(error instanceof OncesigError)) throw error;
      unsent = error;
    }
    return Promise.all(taken.map(async (job) => (job instanceof OncesigError ? job : (results.get(job) ?? unsent))));
  }

  /** Returns a key for each label, and makes those that do not exist. Making one needs every party, so if one is down this fails at once. */
  async createKeys(labels: readonly string[], { group, signal }: KeyOptions = {}): Promise<Key[]> {
    const keys: Key[] = [];
    const [all, span] = [split([...labels.values()], keysInCall), this.#span({ signal })];
    span.allow(all.length, createTime, keysInCall);
    for (const some of all) {
      const read = (reply: Reply) => labelled(keysIn(reply, this.curve, group), some);
      keys.push(...(await this.#gateways.call({ path: "/v1/keys", prepare: () => ({ body: { labels: some, group }, read }), slow: createTime, span })));
    }
    return keys;
  }

  /** Yields the keys of a group, or all that the token may use. */
  async *listKeys({ group, signal }: KeyOptions = {}): AsyncGenerator<Key> {
    let cursor: string | undefined;
    let limit = firstPage;
    do {
      let sent = Infinity;
      const prepare = () => {
        if (performance.now() - sent > slowPage) limit = Math.max(limit >> 2, leastPage);
        sent = performance.now();
        return { query: queryOf({ limit: String(limit), group, cursor }), read: (reply: Reply) => reply };
      };
      const page = await this.#gateways.call({ path: "/v1/keys", prepare, page: true, span: this.#span({ signal }) });
      if (performance.now() - sent < quickPage) limit = Math.min(2 * limit, keysInCall);
      yield* keysIn(page, this.curve, group);
      cursor = page.text("next");
    } while (cursor);
  }

  /** Returns the key with a label, or throws `UnknownKey`. */
  async findKey(label: string, { group, signal }: KeyOptions = {}): Promise<Key> {
    // A label that is undefined must be refused, and not left out: that would list every key.
    const reply = await this.#get("/v1/keys", { label: label ?? "", group }, signal);
    const keys = keysIn(reply, this.curve, group);
    if (keys.length === 0 && ["", String(label)].includes(reply.text("unknown_label"))) throw failure("unknown_key", `no key has the label ${JSON.stringify(label)}`, "label");
    return labelled(keys, [label])[0];
  }

  /** Is `deriveKey`, but also asks the parties: an unknown parent gives `UnknownKey`, and a disabled child `Denied`. */
  async derivedKey(key: string, path: string, { signal }: Options = {}): Promise<string> {
    const child = deriveKey(key, path, this.curve);
    const reply = await this.#get(`/v1/keys/${keyBytes(key).toString("hex")}`, { path }, signal);
    checkCurve(reply, this.curve);
    if (child !== reply.text("id")) throw failure("bad_reply", "the gateway derived another key");
    if (reply.flag("disabled")) throw failure("denied", "this key is disabled, so hand its address to nobody");
    return child;
  }

  /** Stops targets signing, for every client. The policies must name this one as an owner of their group. After an error some may be frozen, so call it again. */
  async freeze(targets: readonly Target[], { group, reason, signal }: FreezeOptions = {}): Promise<void> {
    const span = this.#span({ signal });
    // Every try has the same new marks, so that no late one outlasts a thaw.
    const marked = new Map<Target[], object[]>();
    await eachBatch(span, targetBatches(named(targets)), async (some) => {
      const keys = marked.get(some) ?? (await this.#states(toFreeze(some), group, span)).map((state, i) => ({ ...some[i], next_mark: state.text("next_mark") }));
      marked.set(some, keys);
      await this.#freezes("/v1/freeze", "marks", { keys, group, reason }, span).catch((error: unknown) => {
        if (!(error instanceof IdConflict)) throw error;
        marked.delete(some);
        throw failure("retry", "other calls kept freezing or thawing these keys");
      });
    });
  }

  /** Ends the freezes that the targets have now. One that is frozen again meanwhile stays so, and gives `IdConflict`. */
  async thaw(targets: readonly Target[], { group, signal }: KeyOptions = {}): Promise<void> {
    const [all, span] = [targetBatches(named(targets)), this.#span({ signal })];
    const stateOf = await this.#allStates(all, group, span);
    await eachBatch(span, all, (some) => this.#freezes("/v1/thaw", "marks", { keys: some.map((target) => ({ ...target, mark: stateOf(target).text("mark") })), group }, span));
  }

  /** Says whether a freeze stops each target, and why. */
  async frozen(targets: readonly Target[], { group, signal }: KeyOptions = {}): Promise<FreezeState[]> {
    const all = named(targets);
    const states = all.map(await this.#allStates(targetBatches(all), group, this.#span({ signal })));
    return states.map((state) => ({ frozen: state.flag("frozen"), inherited: state.flag("inherited"), reason: state.text("reason") || undefined }));
  }

  #span({ signal }: Options): Span {
    return new Span(this.#timeout, signal);
  }

  async #allStates(all: Target[][], group: string | undefined, span: Span): Promise<(target: Target) => Reply> {
    const states = new Map<string, Reply>();
    await eachBatch(span, all, async (some) => (await this.#states(some, group, span)).map((state, i) => states.set(nameOf(some[i]), state)));
    return (target) => states.get(nameOf(target)) as Reply;
  }

  async #states(keys: Target[], group: string | undefined, span: Span): Promise<Reply[]> {
    return (await this.#freezes("/v1/frozen", "states", { keys, group }, span)).list("states");
  }

  #freezes(path: string, answers: string, body: { keys: object[]; group?: string; reason?: string }, span: Span): Promise<Reply> {
    const { keys } = body;
    const read = (reply: Reply) => {
      if (reply.length(answers) !== keys.length) throw failure("bad_reply", `${keys.length} keys got ${reply.length(answers)} ${answers}`);
      return reply;
    };
    return this.#gateways.call({ path, prepare: () => ({ body, read }), slow: freezeTime, span });
  }

  async #signAll(batch: Taken[], space: string, results: Results, span: Span) {
    const prepare = () => {
      const open = batch.filter((job) => !results.has(job));
      return { body: { requests: open.map((job) => encode(job, space)) }, traceparent: open.find((job) => job.traceparent)?.traceparent, read: (reply: Reply) => record(reply, open, results) };
    };
    await this.#gateways.call({ path: "/v1/sign/batch", prepare, span }).catch((error: unknown) => {
      // A job that is too large for any call is alone in its batch, and must cost the later ones nothing.
      if (!isMalformed(error)) throw error;
      endRest(batch, results, error);
    });
  }

  async #signTogether(jobs: Taken[], company: Company<Taken, Outcome>) {
    // What is malformed may be another caller's job, so each then gets the answer to a call of its own.
    const results: Results = { has: (job) => company.has(job), set: (job, outcome) => company.set(job, outcome.then((known) => (isMalformed(known) ? undefined : known))) };
    const fail = (some: Taken[]) => (error: unknown) => {
      if (error instanceof OncesigError) for (const job of some) company.set(job, error);
    };
    const span = this.#span(company);
    const space = await this.#jobSpace(span).catch(fail(jobs));
    if (space) await Promise.all([...batches(jobs, space)].map((batch) => this.#signAll(batch, space, results, span).catch(fail(batch))));
  }

  #get(path: string, query: Record<string, string | undefined>, signal?: AbortSignal): Promise<Reply> {
    return this.#gateways.call({ path: path + queryOf(query), prepare: () => ({ read: (reply) => reply }), span: this.#span({ signal }) });
  }

  async #ask<Result>(path: string, given: Job, read: (reply: Reply, job: Taken) => Result, span: Span): Promise<Result> {
    const job = orThrow(take(given, this.curve));
    const body = encode(path === "/v1/sign" ? job : { ...job, approval: undefined }, await this.#jobSpace(span));
    return this.#gateways.call({ path, job: job.job, prepare: () => ({ body, traceparent: job.traceparent, read: (reply) => read(reply, job) }), span });
  }

  // Every job carries this, so that a gateway with another store refuses it.
  #jobSpace({ signal }: Options): Promise<string> {
    this.#space ??= this.#learnSpace().catch((error: unknown) => {
      this.#space = undefined;
      throw error;
    });
    return until(this.#space, signal);
  }

  // A gateway that is silent may be the only one with the right store, so each must answer.
  async #learnSpace(): Promise<string> {
    const spaces = await this.#gateways.callEach({ path: "/v1/coordinator", prepare: () => ({ read: (reply) => reply.text("job_space") }), span: this.#span({}) }).catch((error: unknown) => {
      throw error instanceof Retry ? failure("retry", `set jobSpace, or no job is sent until every gateway has answered (${error.message})`) : error;
    });
    const [space, ...others] = new Set(spaces);
    if (others.length > 0) throw failure("wrong_job_space", "the gateways do not all have the same job store and namespace", "urls");
    if (space) return space;
    // No gateway takes this one, and its refusal will say whether the token or the store is missing.
    this.#space = undefined;
    return "none";
  }
}

// Returns targets as gateways name them. It checks all before any is sent.
function named(targets: readonly Target[]): Target[] {
  if (targets.length === 0) throw failure("invalid", "no key was given", "keys");
  return targets.map(({ key, path }) => ({ key: keyBytes(key).toString("hex"), path: path === undefined ? path : pathText(path).toString() }));
}

// Zeros for a next mark let an old epoch answer while its successor is down.
const toFreeze = ([first, ...rest]: Target[]) => [{ ...first, next_mark: "AAAAAAAAAAAAAAAA" }, ...rest];

const nameOf = ({ key, path = "" }: Target) => key + path;

// A gateway refuses a call that repeats a target.
function targetBatches(targets: Target[]): Target[][] {
  return split([...new Map(targets.map((target) => [nameOf(target), target])).values()], targetsInCall);
}

function split<Item>(items: Item[], size: number): Item[][] {
  return Array.from({ length: Math.ceil(items.length / size) }, (_, i) => items.slice(i * size, (i + 1) * size));
}

// Gives the targets that a refusal is not for, and then the rest, or nothing if it does not say which keys are lacking.
function apart(some: Target[], error: unknown) {
  const lacked = BigInt(/; it lacks those at the bits of (0x[0-9a-f]+)/.exec(String(error))?.[1] ?? 0);
  const parts = [0n, 1n].map((bit) => some.filter((_, i) => ((lacked >> BigInt(i)) & 1n) === bit));
  return parts.every((part) => part.length > 0) ? parts : undefined;
}

// Throws the first error once every batch has had its turn. A freeze or a thaw asks twice about each.
async function eachBatch(span: Span, all: Target[][], send: (some: Target[]) => Promise<unknown>) {
  span.allow(2 * all.length, freezeTime);
  const [left, unknown] = [new Set(all), [] as OncesigError[]];
  let halves = 0;
  const sendOrHalve = (some: Target[]) => {
    const mixed = some.some(({ key }) => key !== some[0].key);
    if (mixed) span.sweep ??= 1; // so that a doubtful key leaves time for the others
    return send(some).catch((error: unknown) => {
      const parts = apart(some, error);
      if (error instanceof UnknownKey && mixed) unknown.push(error);
      else if (error instanceof UnknownKey) unknown.unshift(failure(error.code, `${error.message.slice(error.code.length + 2)}: ${some[0].key}`, error.field));
      else if (!(mixed && error instanceof Retry && error.message.includes("does not have key") && (parts || (halves += 2) <= mostHalves))) throw error;
      if (mixed) for (const part of parts ?? split(some, Math.ceil(some.length / 2))) left.add(part);
    });
  };
  const errors = await inTurns(span, left, sendOrHalve);
  for (const error of [...unknown, ...errors.values()]) throw error;
}

function endRest(batch: Taken[], results: Results, error: OncesigError) {
  for (const job of batch) if (!results.has(job)) results.set(job, Promise.resolve(error));
}

function queryOf(query: Record<string, string | undefined>): string {
  const given = Object.entries(query).filter((entry): entry is [string, string] => entry[1] !== undefined);
  // A URL would carry U+FFFD in its place, and so ask about another name.
  for (const [field, text] of given) if (/\p{Surrogate}/u.test(text)) throw failure("invalid", `the ${field} has half of a surrogate pair`, field);
  return `?${new URLSearchParams(given).toString()}`;
}

// A job whose signature could not be checked is not sent.
export function take({ job, key, path, message, approval, traceparent }: Job, curve: Curve): Taken | OncesigError {
  if (!isUint8Array(message)) throw new TypeError("a message must be a Uint8Array or a Buffer");
  if (approval !== undefined && !isUint8Array(approval)) throw new TypeError("an approval must be a Uint8Array or a Buffer");
  if (typeof job !== "string") return failure("invalid", "a job's name must be a string", "job");
  if (path !== undefined && typeof path !== "string") return failure("invalid", "a path must be a string", "path");
  return orError(() => ({ job, key: keyBytes(key).toString("hex"), path, curve, message: new Uint8Array(message), approval: approval && new Uint8Array(approval), traceparent }));
}

function orError<Result>(make: () => Result): Result | OncesigError {
  try {
    return make();
  } catch (error) {
    if (error instanceof OncesigError) return error;
    throw error;
  }
}

export function orThrow<Result>(result: Result | OncesigError): Result {
  if (result instanceof OncesigError) throw result;
  return result;
}

function isMalformed(error: unknown): error is OncesigError {
  return error instanceof Invalid || error instanceof BadReply;
}

function encode({ job, key, path, message, approval }: Taken, space: string): object {
  return { job, key, path, message_hex: Buffer.from(message).toString("hex"), approval: approval && Buffer.from(approval).toString("base64"), job_space: space };
}

function* batches(jobs: (Taken | OncesigError)[], space: string): Generator<Taken[]> {
  let batch: Taken[] = [];
  let bytes = 0;
  for (const job of jobs) {
    if (job instanceof OncesigError) continue;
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

// Keeps a batch's final answers, and throws the refusal of a job that still has none.
function record(reply: Reply, sent: Taken[], results: Results) {
  const answers = reply.list("results");
  if (answers.length !== sent.length) throw failure("bad_reply", `${sent.length} jobs got ${answers.length} results`);
  let retry: Retry | undefined;
  for (const [i, job] of sent.entries()) {
    if (results.has(job)) continue;
    const result = orError(() => answers[i].object("refusal").refusal(job.job) ?? claimIn(answers[i], job));
    if (result instanceof Retry || result instanceof WrongJobSpace) retry = result;
    else results.set(job, result instanceof OncesigError ? Promise.resolve(result) : checkAside(job, result));
  }
  if (retry) throw retry;
}

function checkSubject(reply: Reply, { job, key }: Taken) {
  if (reply.text("job") !== job || reply.text("key") !== key) throw failure("bad_reply", `the reply is not about job ${JSON.stringify(job)} and its key`);
}

function claimIn(reply: Reply, job: Taken): Uint8Array {
  checkSubject(reply, job);
  return new Uint8Array(Buffer.from(reply.text("signature"), "base64"));
}

// With the wrong curve, the key or the path may have no child.
function signerOf({ key, path, curve }: Taken): string | undefined {
  try {
    return path === undefined ? key : derive(key, path, curve);
  } catch {
    return undefined;
  }
}

function forged({ job, curve }: Taken): OncesigError {
  return failure("bad_reply", `the signature of job ${JSON.stringify(job)} does not verify on ${curve}; if the cluster's keys are on another curve, set \`curve\``);
}

function check(job: Taken, signature: Uint8Array): Outcome {
  const signer = signerOf(job);
  return signer && verify(signer, job.message, signature, job.curve) ? signature : forged(job);
}

const oneInTurn = pLimit(1);

// Node's threads have no secp256k1, where a check takes milliseconds. So the event loop turns between those.
async function checkAside(job: Taken, signature: Uint8Array): Promise<Outcome> {
  if (job.curve === "secp256k1") return oneInTurn(() => setImmediate().then(() => check(job, signature)));
  const signer = signerOf(job);
  return signer && (await verifyAside(signer, job.message, signature)) ? signature : forged(job);
}

function signatureIn(reply: Reply, job: Taken): Uint8Array {
  return orThrow(check(job, claimIn(reply, job)));
}

function cancellationIn(reply: Reply, job: Taken): Cancellation {
  checkSubject(reply, job);
  const outcome = reply.text("outcome");
  if (outcome === "signed") return { outcome, signature: signatureIn(reply, job) };
  if (outcome === "never_signed" || outcome === "withdrawn") return { outcome };
  throw failure("bad_reply", `a cancel had the outcome ${JSON.stringify(outcome)}`);
}

// A key of the other curve would be taken for an address that nobody can spend from.
function checkCurve(key: Reply, curve: Curve) {
  const theirs = key.text("curve") || "ed25519";
  if (theirs !== curve) throw failure("invalid", `the cluster's keys are on ${theirs}, and this client is set for ${curve}`, "curve");
}

function keysIn(reply: Reply, curve: Curve, group?: string): Key[] {
  for (const key of reply.list("keys")) checkCurve(key, curve);
  const keys = reply.list("keys").map((key) => ({ id: key.text("id"), label: key.text("label"), group: key.text("group"), disabled: key.flag("disabled"), frozen: key.flag("frozen") }));
  if (group !== undefined && !keys.every((key) => sameName(key.group, group))) throw failure("bad_reply", "the reply has another group's keys");
  return keys;
}

function labelled(keys: Key[], labels: string[]): Key[] {
  if (keys.length !== labels.length || !keys.every((key, i) => sameName(key.label, labels[i]))) throw failure("bad_reply", "the reply has other labels' keys");
  return keys;
}

function sameName(stored: string, given: string): boolean {
  return stored === normalize(String(given));
}

// Sends each call to one gateway after another, as docs/use/request-ids.md says. Times are in milliseconds.
import { addAbortListener, setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import pLimit, { type LimitFunction } from "p-limit";
import { failure, OncesigError, Retry, WrongJobSpace } from "./errors.js";
import { Purse, type Span } from "./limits.js";
import { Reply } from "./reply.js";

// A gateway answers within a second, if only with `retry`.
const tryTime = 2000;
// It has five seconds for a page of keys.
const pageTime = 7000;
// A try has more time for its bytes, which may share a thin uplink with many others. A gateway reads for only so long.
const bytesInMs = 4;
const readTime = 10_000;
// A repeat that cannot be paid for waits so long.
const roomPause = 100;
// These may be one gateway's own fault, as when the policies do not list its client.
const doubtful = new Set(["denied", "invalid", "bad_reply"]);
// Only so many tries begin at a gateway in one turn, which lasts the longer the busier Node is.
// A whole burst at once would put it so far behind that every try ran out of time.
const triesInTurn = 64;
const turnTime = 40;
// So often, one call begins at a gateway that is listed before the favourite, in case that serves again.
const returnEvery = 5000;
// Node fires a longer one at once.
const longestTimer = 2 ** 31 - 1;

export interface Call<Result> {
  path: string;
  /** The one job that the call is about, which its refusal must name. */
  job?: string;
  /** Makes each try. If its `read` throws `Retry` or `WrongJobSpace`, the call goes on. */
  prepare: () => { query?: string; body?: object; traceparent?: string; read: (reply: Reply) => Result };
  /** Every party sends a page of keys whole, so a second try at one gateway would only slow the first. */
  page?: boolean;
  /** For a call that may take longer than a signature, how long one try may last. Its repeats are few, and are not paid for, so a freeze waits behind no jobs. */
  slow?: number;
  span: Span;
}

/** Waits for a promise, unless the signal comes first. */
export function until<Result>(promise: Promise<Result>, signal?: AbortSignal): Promise<Result> {
  if (!signal) return promise;
  return new Promise((resolve, reject) => {
    const listener = addAbortListener(signal, () => reject(signal.reason as Error));
    void promise.then(resolve, reject).finally(() => listener[Symbol.dispose]());
  });
}

/** Sends every batch, and any that `send` adds, before it repeats one that got `Retry`. It returns the errors of those that failed. */
export async function inTurns<Batch>(span: Span, left: Set<Batch>, send: (batch: Batch) => Promise<unknown>): Promise<Map<Batch, OncesigError>> {
  const errors = new Map<Batch, OncesigError>();
  for (let sweep = 0; ; sweep++) {
    for (const batch of left) {
      span.sweep = left.size > 1 ? sweep : undefined;
      try {
        await send(batch);
        errors.delete(batch);
      } catch (error) {
        span.signal?.throwIfAborted();
        if (!(error instanceof OncesigError)) throw error;
        // The last try may have had no time to learn the cause.
        if (!(error instanceof Retry && errors.has(batch))) errors.set(batch, error);
        if (error instanceof Retry) continue;
      }
      left.delete(batch);
    }
    if (left.size > 0) await until(sleep(Math.min(((1 + Math.random()) / 2) * roomPause * 2 ** Math.min(sweep, 4), span.left())), span.signal);
    if (left.size === 0 || span.left() === 0) return errors;
  }
}

/** A failure that is not a gateway's own word. */
class Unreachable extends Error {}

/** Why a gateway's last try gave no answer. If it was a doubtful refusal, `accept` ends the call with it. */
interface Miss {
  error: Error;
  accept?: () => void;
}

interface Prepared<Result> {
  query: string;
  text: string | undefined;
  traceparent: string | undefined;
  read: (reply: Reply) => Result;
}

function prepare<Result>(call: Call<Result>): Prepared<Result> {
  const { query = "", body, traceparent = "", read } = call.prepare();
  const text = body && JSON.stringify(body);
  // A gateway ignores one that is malformed, so it must not keep the call from being sent either.
  return { query, text, traceparent: /^[!-~]{55,512}$/.test(traceparent) ? traceparent : undefined, read };
}

export class Gateways {
  readonly #urls: string[];
  readonly #turns: Record<"quick" | "slow", LimitFunction>[];
  readonly #headers: Record<string, string>;
  readonly #hedgeAfter: number;
  // Calls begin with the gateway that served last, so a frozen one delays only those that were sent to it.
  #favourite = 0;
  #returns = 0;
  #returnAt = 0;
  readonly #purse = new Purse();
  // How long answers have lately taken, for each kind of call.
  readonly #usual = new Map<string, number>();

  constructor(urls: readonly string[], token: string, hedgeAfter: number) {
    this.#urls = urls.map((url) => url.trim().replace(/\/+$/, "")).filter(Boolean);
    if (this.#urls.length === 0 || !this.#urls.every((url) => /^https?:\/\/[^@]+$/i.test(url) && URL.canParse(url))) {
      throw failure("invalid", "give each gateway's URL, such as https://gateway.example:7400", "urls");
    }
    // Otherwise fetch would refuse the header, and quote it in its error.
    if (!/^[!-~]+$/.test(token.trim())) throw failure("invalid", "the token is empty, or is not one word of ASCII", "token");
    this.#headers = { Authorization: `Bearer ${token.trim()}`, "Content-Type": "application/json" };
    this.#turns = this.#urls.map(() => ({ quick: pLimit(triesInTurn), slow: pLimit(triesInTurn) }));
    this.#hedgeAfter = hedgeAfter;
  }

  /** Returns the first answer. Slow tries are left running meanwhile, since every call is safe to repeat. */
  call<Result>(call: Call<Result>): Promise<Result> {
    let order = this.#urls.map((_, i) => (this.#favourite + i) % this.#urls.length);
    if (this.#favourite > 0 && !call.slow && performance.now() > this.#returnAt) {
      this.#returnAt = performance.now() + returnEvery;
      order = [...new Set([this.#returns++ % this.#favourite, ...order])];
    }
    return this.#callAny(order, call);
  }

  /** Returns every gateway's answer. */
  callEach<Result>(call: Call<Result>): Promise<Result[]> {
    return Promise.all(this.#urls.map((_, gateway) => this.#callAny([gateway], call)));
  }

  async #callAny<Result>(order: number[], call: Call<Result>): Promise<Result> {
    call.span.signal?.throwIfAborted();
    if (call.span.left() === 0) throw failure("retry", "no gateway answered in time");
    this.#purse.begin(order.length);
    const ended = new AbortController();
    setMaxListeners(0, ended.signal); // one for each try that is running
    const answer = new Promise<Result>((resolve, reject) => {
      this.#tryInTurn(order, call, ended.signal, resolve, reject).catch(reject);
    });
    try {
      return await until(answer, call.span.signal);
    } finally {
      this.#purse.end();
      ended.abort("ended");
    }
  }

  async #tryInTurn<Result>(order: number[], call: Call<Result>, ended: AbortSignal, resolve: (result: Result) => void, reject: (error: unknown) => void) {
    const kind = call.page ? "page" : call.path.includes("?") ? "query" : call.path;
    const began = performance.now();
    const favourite = this.#favourite;
    const { span } = call;
    const misses = new Map<number, Miss>();
    const slowAt = new Set<number>(); // the gateways where a try is running, or took long to fail
    const running = new Set<number>(); // the gateways that have a try for a page
    let repeated = 0;
    let size: number | undefined; // of the next try, at most
    let refusedAt = -Infinity;
    let [rounds, paidUpTo] = [0, 0]; // that have been paid for, and the last try that they cover

    const usual = () => this.#usual.get(kind) ?? 0;
    const learn = (took: number) => this.#usual.set(kind, 0.8 * usual() + 0.2 * took);
    // A gateway that says `retry` may yet serve.
    const acceptRefusal = () => {
      const all = [...misses.values()];
      if (!all.some(({ error }) => error instanceof Retry)) all.find(({ accept }) => accept)?.accept?.();
    };
    const giveUp = () => {
      acceptRefusal();
      const causes = [...misses].map(([gateway, { error }]) => `${this.#urls[gateway]}: ${error.message}`);
      throw failure("retry", ["no gateway answered in time", ...causes].join("; "));
    };
    const expire = async () => {
      for (let deadline; deadline !== span.deadline; await sleep(Math.min(Math.ceil(span.left()), longestTimer), undefined, { signal: ended })) deadline = span.deadline;
      span.expired = true;
    };
    expire().then(giveUp).catch(reject);

    // A repeat that has been paid for holds some room.
    const attempt = async (gateway: number, { query, text, traceparent, read }: Prepared<Result>, room: number | undefined, allowance: number) => {
      const sent = performance.now();
      slowAt.add(gateway);
      if (call.page) running.add(gateway);
      repeated += room ?? 0;
      let accept: Miss["accept"];
      try {
        // The longer a call has lasted, the thinner its share of the uplink may be.
        const within = call.page ? pageTime : call.slow ?? Math.round(tryTime + Math.min(((text?.length ?? 0) / bytesInMs) * (1 + (sent - began) / 1000), readTime));
        const reply = await this.#send(this.#urls[gateway], { path: call.path + query, job: call.job, traceparent }, text, within, ended);
        const refusal = gateway === favourite ? undefined : refusalOfBatch(call.path, reply);
        if (refusal) {
          accept = () => resolve(read(reply));
          throw refusal;
        }
        resolve(read(reply));
        span.renew();
        learn(performance.now() - sent);
        this.#purse.refund(gateway, order[0], refusedAt);
        // The favourite's own answer is no news, and must not undo a later move.
        if (order.length > 1 && gateway !== favourite) [this.#favourite, this.#returnAt] = [gateway, performance.now() + returnEvery];
      } catch (error) {
        // Unless this counts, a try whose turn left it too little time is followed by others like it.
        const needed = Math.min(performance.now() - sent, allowance);
        if (span.expired && needed > usual()) learn(needed);
        if (ended.aborted) return;
        if (error instanceof OncesigError && error.unfinished) throw error;
        if (error instanceof Retry || error instanceof WrongJobSpace || error instanceof Unreachable) misses.set(gateway, { error });
        else if (error instanceof OncesigError && doubtful.has(error.code) && gateway !== favourite) misses.set(gateway, { error, accept: accept ?? (() => reject(error)) });
        else throw error;
        if (error instanceof Retry && room === undefined) refusedAt = performance.now();
        if (error instanceof Retry) span.refused(error.message);
        // To leave a gateway that is gone adds nothing to the load.
        if (error instanceof Unreachable && room === undefined && performance.now() - sent < tryTime) paidUpTo = Math.max(paidUpTo, order.length - 1);
        // A party is down. Another gateway may yet reach it, but is not waited for long.
        if (error instanceof Retry && error.absent.length > 0) sleep(tryTime, undefined, { signal: ended }).then(() => reject(error), reject);
        if (misses.size < order.length) return;
        for (const miss of misses.values()) if (miss.error instanceof Retry && miss.error.absent.length > 0) throw miss.error;
        if ([...misses.values()].every((miss) => miss.error instanceof WrongJobSpace)) throw error;
        if (span.sweep === undefined) acceptRefusal();
        else giveUp();
      } finally {
        if (performance.now() - sent < tryTime) slowAt.delete(gateway);
        running.delete(gateway);
        repeated -= room ?? 0;
        this.#purse.free(room ?? 0);
        size = undefined;
      }
    };

    // Returns nothing if the try must wait to be paid for, or for an earlier one.
    const takeTurn = (gateway: number, tries: number, queued: number) => {
      if (running.has(gateway)) return undefined;
      const now = performance.now();
      // Under lasting overload, every try would otherwise be sent too late for its answer. One that has hardly waited is always sent.
      const allowance = 4 * (now - queued);
      if (span.deadline - now < Math.min(2 * usual(), allowance)) return Promise.resolve();
      if (tries === 0 || call.slow) return attempt(gateway, prepare(call), undefined, allowance);
      // A try has only what is still wanted when it is sent.
      const prepared = size === undefined ? prepare(call) : undefined;
      size ??= prepared?.text?.length ?? 0;
      // A call's own repeats never keep it from a gateway that may be quick.
      if (!this.#purse.pay(size, slowAt.has(gateway) ? 0 : repeated, tries > paidUpTo ? rounds : undefined)) return undefined;
      if (tries > paidUpTo) [rounds, paidUpTo] = [rounds + 1, tries + order.length - 1];
      return attempt(gateway, prepared ?? prepare(call), size, allowance);
    };

    const pause = (time: number) => sleep(Math.min(time, longestTimer), undefined, { signal: ended }).catch(() => undefined);
    for (let tries = 0; !ended.aborted; ) {
      const gateway = order[tries % order.length];
      const round = Math.floor(tries / order.length);
      let tried: Promise<void> | undefined;
      // The time that a try waits for its turn says nothing of its gateway.
      await new Promise<void>((sent) => {
        const queued = performance.now();
        void this.#turns[gateway][call.slow ? "slow" : "quick"](async () => {
          if (!ended.aborted && !span.signal?.aborted) tried = takeTurn(gateway, tries, queued)?.catch(reject);
          sent();
          if (tried) await Promise.race([tried, sleep(turnTime)]);
        });
      });
      if (!tried) {
        if (slowAt.has(gateway)) tries++;
        await pause(roomPause);
        continue;
      }
      // However slow answers have been, every gateway gets its turn in time.
      const hedgeAfter = call.slow ? tryTime : Math.max(this.#hedgeAfter, Math.min(call.page ? tryTime : 1.5 * usual(), span.timeout / order.length));
      // Each round waits twice as long, or the tries would add to an overload.
      const waited = pause(Math.min(hedgeAfter * 2 ** round, Math.max(hedgeAfter, tryTime)));
      // A failure cuts the wait short, unless every gateway has now had its turn.
      const lastOfRound = ++tries % order.length === 0;
      await (lastOfRound ? waited : Promise.race([waited, tried.then(() => sleep(0))]));
    }
  }

  async #send(url: string, { path, job, traceparent }: { path: string; job?: string; traceparent?: string }, body: string | undefined, within: number, ended: AbortSignal): Promise<Reply> {
    const stop = new AbortController();
    const timer = setTimeout(() => stop.abort(new Error(`no reply in ${within} ms`)), Math.min(within, longestTimer));
    const abort = () => stop.abort();
    ended.addEventListener("abort", abort);
    let response: Response;
    let text: string;
    try {
      response = await fetch(url + path, { method: body ? "POST" : "GET", headers: traceparent ? { ...this.#headers, traceparent } : this.#headers, body, redirect: "manual", signal: stop.signal });
      text = await response.text();
    } catch (error) {
      throw new Unreachable(String((error as Error).cause ?? error));
    } finally {
      clearTimeout(timer);
      ended.removeEventListener("abort", abort);
    }
    return parse(response, text, url, job);
  }
}

/** If a batch has a doubtful refusal and no signature, returns the refusal that stands for it. */
function refusalOfBatch(path: string, reply: Reply): OncesigError | undefined {
  const refusals = path === "/v1/sign/batch" ? reply.list("results").map((result) => result.object("refusal")) : [];
  const doubted = refusals.find((refusal) => doubtful.has(refusal.text("code")));
  if (!doubted || !refusals.every((refusal) => refusal.text("code"))) return undefined;
  const chief = refusals.find((refusal) => ["retry", "wrong_job_space"].includes(refusal.text("code"))) ?? doubted;
  return failure(chief.text("code"), chief.text("message"));
}

function parse({ status, headers }: Response, text: string, url: string, job?: string): Reply {
  let refusal: OncesigError | undefined;
  try {
    const reply = new Reply(JSON.parse(text));
    if (status === 200) return reply;
    refusal = reply.refusal(job);
  } catch {
    // It is not from a gateway, so only the status says anything.
  }
  if (refusal) throw refusal;
  if (!headers.has("content-length") && !headers.has("transfer-encoding")) throw new Unreachable("the reply may have been cut short");
  const fromBalancer = status >= 500 || status === 408 || status === 429;
  throw fromBalancer ? new Unreachable(`HTTP status ${status}`) : failure("bad_reply", `${url} gave HTTP status ${status}, and no reply of oncesig's`);
}

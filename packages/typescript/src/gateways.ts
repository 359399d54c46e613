// Sends each call to one gateway after another, as docs/request-ids.md says. Times are in milliseconds.
import { addAbortListener, setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import pLimit, { type LimitFunction } from "p-limit";
import { failure, type OncesigError, Retry, WrongJobSpace } from "./errors.js";
import { Reply } from "./reply.js";

// A gateway answers within a second, if only with `retry`.
const tryTime = 2000;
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
  prepare: () => { body?: object; read: (reply: Reply) => Result };
  /** For a call that may take longer than a signature, how long one try may last. */
  slow?: number;
  signal?: AbortSignal;
}

/** Waits for a promise, unless the signal comes first. */
export function until<Result>(promise: Promise<Result>, signal?: AbortSignal): Promise<Result> {
  if (!signal) return promise;
  return new Promise((resolve, reject) => {
    const listener = addAbortListener(signal, () => reject(signal.reason as Error));
    void promise.then(resolve, reject).finally(() => listener[Symbol.dispose]());
  });
}

export class Gateways {
  readonly #urls: string[];
  readonly #turns: LimitFunction[];
  readonly #headers: Record<string, string>;
  readonly #timeout: number;
  readonly #hedgeAfter: number;
  // Calls begin with the gateway that answered last, so a frozen one delays only those that were sent to it.
  #favourite = 0;
  #returns = 0;
  #returnAt = 0;
  // How long answers have lately taken, for each kind of call.
  readonly #usual = new Map<string, number>();

  constructor(urls: readonly string[], token: string, timeout: number, hedgeAfter: number) {
    this.#urls = urls.map((url) => url.trim().replace(/\/+$/, "")).filter(Boolean);
    if (this.#urls.length === 0 || !this.#urls.every((url) => /^https?:\/\/[^@]+$/i.test(url) && URL.canParse(url))) {
      throw failure("invalid", "give each gateway's URL, such as https://gateway.example:7400", "urls");
    }
    // Otherwise fetch would refuse the header, and quote it in its error.
    if (!/^[!-~]+$/.test(token.trim())) throw failure("invalid", "the token is empty, or is not one word of ASCII", "token");
    this.#headers = { Authorization: `Bearer ${token.trim()}`, "Content-Type": "application/json" };
    this.#turns = this.#urls.map(() => pLimit(triesInTurn));
    this.#timeout = timeout;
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
    call.signal?.throwIfAborted();
    const ended = new AbortController();
    setMaxListeners(0, ended.signal); // one for each try that is running
    const answer = new Promise<Result>((resolve, reject) => {
      this.#tryInTurn(order, call, ended.signal, resolve, reject).catch(reject);
    });
    try {
      return await until(answer, call.signal);
    } finally {
      ended.abort("ended");
    }
  }

  async #tryInTurn<Result>(order: number[], call: Call<Result>, ended: AbortSignal, resolve: (result: Result) => void, reject: (error: unknown) => void) {
    const kind = call.path.includes("?") ? "query" : call.path;
    const causes = new Map<number, string>();
    const foreign = new Set<number>();
    const giveUp = () => reject(failure("retry", ["no gateway answered in time", ...causes.values()].join("; ")));
    const began = performance.now();
    const favourite = this.#favourite;
    const timeout = Math.max(this.#timeout, call.slow ?? 0);
    sleep(Math.min(timeout, longestTimer), undefined, { signal: ended }).then(giveUp, () => undefined);

    const attempt = async (gateway: number) => {
      const sent = performance.now();
      try {
        const { body, read } = call.prepare();
        const result = read(await this.#send(this.#urls[gateway], call, JSON.stringify(body), ended));
        // The favourite's own answer is no news, and must not undo a later move.
        if (order.length > 1 && gateway !== favourite) [this.#favourite, this.#returnAt] = [gateway, performance.now() + returnEvery];
        this.#usual.set(kind, 0.8 * (this.#usual.get(kind) ?? 0) + 0.2 * (performance.now() - sent));
        resolve(result);
      } catch (error) {
        const anotherMayServe = error instanceof WrongJobSpace && foreign.add(gateway).size < order.length;
        if (error instanceof Retry || anotherMayServe) causes.set(gateway, `${this.#urls[gateway]}: ${error.message}`);
        else reject(error);
      }
    };

    for (let tries = 0; !ended.aborted; tries++) {
      const gateway = order[tries % order.length];
      let tried = Promise.resolve();
      // The time that a try waits for its turn says nothing of its gateway.
      await new Promise<void>((sent) => {
        const queued = performance.now();
        void this.#turns[gateway](async () => {
          const now = performance.now();
          // Under lasting overload, every try would otherwise be sent too late for its answer.
          const tooLate = began + timeout - now < Math.min(2 * (this.#usual.get(kind) ?? 0), now - queued);
          if (!ended.aborted && !tooLate) tried = attempt(gateway);
          sent();
          await Promise.race([tried, sleep(turnTime)]);
        });
      });
      const hedgeAfter = call.slow ? tryTime : Math.max(this.#hedgeAfter, 1.5 * (this.#usual.get(kind) ?? 0));
      // Each round waits twice as long, or the tries would add to an overload.
      const round = Math.floor(tries / order.length);
      const wait = Math.min(hedgeAfter * 2 ** round, Math.max(hedgeAfter, tryTime));
      const waited = sleep(Math.min(wait, longestTimer), undefined, { signal: ended }).catch(() => undefined);
      // A failure cuts the wait short, unless every gateway has now had its turn.
      const lastOfRound = (tries + 1) % order.length === 0;
      await (lastOfRound ? waited : Promise.race([waited, tried.then(() => sleep(0))]));
    }
  }

  async #send(url: string, { path, job, slow: within = tryTime }: Call<unknown>, body: string | undefined, ended: AbortSignal): Promise<Reply> {
    const stop = new AbortController();
    const timer = setTimeout(() => stop.abort(new Error(`no reply in ${within} ms`)), within);
    const abort = () => stop.abort();
    ended.addEventListener("abort", abort);
    let response: Response;
    let text: string;
    try {
      response = await fetch(url + path, { method: body ? "POST" : "GET", headers: this.#headers, body, redirect: "manual", signal: stop.signal });
      text = await response.text();
    } catch (error) {
      throw failure("retry", String((error as Error).cause ?? error));
    } finally {
      clearTimeout(timer);
      ended.removeEventListener("abort", abort);
    }
    return parse(response.status, text, url, job);
  }
}

function parse(status: number, text: string, url: string, job?: string): Reply {
  let refusal: OncesigError | undefined;
  try {
    const reply = new Reply(JSON.parse(text));
    if (status === 200) return reply;
    refusal = reply.refusal(job);
  } catch {
    // It is not from a gateway, so only the status says anything.
  }
  if (refusal) throw refusal;
  const fromBalancer = status >= 500 || status === 408 || status === 429;
  throw fromBalancer ? failure("retry", `HTTP status ${status}`) : failure("bad_reply", `${url} gave HTTP status ${status}, and no reply of oncesig's`);
}

// What bounds the tries: each call's time, and each client's budget for repeats. Times are in milliseconds.

// The repeats under way may have so many bytes: a full batch, and some single jobs. More could keep any copy from arriving.
const repeatRoom = 600_000;
// These are as in internal/caller/tuning.go.
const [earning, trickle, refund, minSavings, shedFor] = [0.1, 5 / 1000, 1.5, 32, 300];

/** One call's time, from when it is made. No try begins once that is over, or its signal has come. */
export class Span {
  /** While several batches take turns, how many turns each has had. */
  sweep: number | undefined;
  /** A timer has said that it is over. It may be a little ahead of the clock. */
  expired = false;
  readonly #began = performance.now();
  #renewed = this.#began;
  #steps = 1;
  #charge = 0;
  #owed = 0;

  constructor(
    public timeout: number,
    readonly signal?: AbortSignal,
  ) {}

  /**
   * Sets the call's size. It has the timeout for each step, but never for long without getting further.
   * Each step may count as `charge` requests against a rate limit, which the next must wait out.
   */
  allow(steps: number, least = 0, charge = 0) {
    [this.#steps, this.timeout, this.#charge] = [steps, Math.max(this.timeout, least), steps > 1 ? charge : 0];
  }

  /** Takes a gateway's `retry`. */
  refused(message: string) {
    const limit = /^retry: this client is over its limit of ([1-9][0-9]*)/.exec(message)?.[1];
    if (limit) this.#owed = Math.max(this.#owed, (1000 * this.#charge) / Number(limit));
    if (this.sweep === 0) this.renew();
  }

  /** Notes that the call has got further. */
  renew() {
    this.#renewed = performance.now();
  }

  get deadline(): number {
    const step = this.timeout + this.#owed;
    return Math.min(this.#renewed + step, this.#began + this.#steps * step);
  }

  left(): number {
    return this.expired ? 0 : Math.max(this.deadline - performance.now(), 0);
  }
}

/**
 * Pays for the tries after a call's first, so that they add little to an overload.
 * One payment is for a round of all the gateways. If each try cost one, a gateway that is down would use them up.
 */
export class Purse {
  #saved = minSavings;
  #at = performance.now();
  #calls = 0;
  #bytes = 0;
  readonly #shedAt = new Map<number, number>();

  begin(gateways: number) {
    this.#calls++;
    this.#earn(earning / gateways);
  }

  end() {
    this.#calls--;
  }

  /** Takes room for a repeat, and pays for any round that it begins. Half the savings are for first rounds. */
  pay(size: number, ignored: number, round?: number): boolean {
    this.#earn(0);
    const taken = this.#bytes - ignored;
    if (size > 0 && taken > 0 && taken + size > repeatRoom) return false;
    if (round !== undefined && this.#saved < (round > 0 ? 1 + minSavings / 2 : 1)) return false;
    if (round !== undefined) this.#saved--;
    this.#bytes += size;
    return true;
  }

  free(size: number) {
    this.#bytes -= size;
  }

  /**
   * Is for a call that a gateway has answered, and whose first gateway may have said `retry`.
   * While one refuses first tries that are then served, repeats only take their place, and nothing is earned.
   */
  refund(gateway: number, first: number, refusedAt: number) {
    this.#shedAt.set(first, Math.max(this.#shedAt.get(first) ?? refusedAt, refusedAt));
    if (performance.now() - (this.#shedAt.get(gateway) ?? -Infinity) >= shedFor) this.#earn(refund);
  }

  #earn(tries: number) {
    const now = performance.now();
    this.#saved = Math.min(this.#saved + tries + trickle * (now - this.#at), minSavings + this.#calls);
    this.#at = now;
  }
}

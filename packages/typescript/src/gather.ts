// Lets calls that are made at about the same time share one request, which costs as much as ten jobs in it.
import { until } from "./gateways.js";

// While fewer calls are under way, the next goes by itself at once.
const few = 4;
// Otherwise it waits up to so many milliseconds for company.
const gatherTime = 5;

/** Calls that go together. */
export class Company<Item, Result> {
  readonly #open = new Map<Item, (result?: Result | Promise<Result | undefined>) => void>();
  readonly #left = new AbortController();
  #closed = false;

  /** Comes once no caller is waiting. */
  get signal(): AbortSignal {
    return this.#left.signal;
  }

  join(item: Item): Promise<Result | undefined> {
    return new Promise((resolve) => this.#open.set(item, resolve));
  }

  /** Returns the items. No more may join. */
  close(): Item[] {
    this.#closed = true;
    return [...this.#open.keys()];
  }

  /** Reports whether an item's call has been ended. */
  has(item: Item): boolean {
    return !this.#open.has(item);
  }

  /** Ends an item's wait, unless it has ended. With no result, its call is made by itself. */
  set(item: Item, result?: Result | Promise<Result | undefined>) {
    this.#open.get(item)?.(result);
    this.#open.delete(item);
  }

  leave(item: Item) {
    this.#open.delete(item);
    if (this.#closed && this.#open.size === 0) this.#left.abort("ended");
  }
}

export class Gatherer<Item, Result> {
  readonly #send: (items: Item[], company: Company<Item, Result>) => Promise<unknown>;
  #next: Company<Item, Result> | undefined;
  #running = 0;

  /** The calls that `send` leaves without a result are made by themselves. */
  constructor(send: (items: Item[], company: Company<Item, Result>) => Promise<unknown>) {
    this.#send = send;
  }

  async call(item: Item, alone: () => Promise<Result>, signal?: AbortSignal): Promise<Result> {
    signal?.throwIfAborted();
    const company = this.#running++ < few ? undefined : (this.#next ??= this.#open());
    try {
      return (company && (await until(company.join(item), signal))) ?? (await alone());
    } finally {
      this.#running--;
      company?.leave(item);
    }
  }

  #open(): Company<Item, Result> {
    const company = new Company<Item, Result>();
    setTimeout(() => {
      this.#next = undefined;
      const items = company.close();
      const release = () => items.forEach((item) => company.set(item));
      if (items.length > 1) this.#send(items, company).then(release, release);
      else release();
    }, gatherTime);
    return company;
  }
}

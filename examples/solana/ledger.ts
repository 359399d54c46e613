// The approver's durable count. One process owns the file, which only grows.
import * as fs from "node:fs";
import { dirname } from "node:path";
import { promisify } from "node:util";

const append = promisify(fs.appendFile);
const sync = promisify(fs.fdatasync);

export class Ledger {
  readonly #file: number;
  readonly #counted = new Set<string>();
  readonly #spent = new Map<string, bigint>(); // by UTC day
  #unwritten = "";
  // Once a write fails this stays rejected, so nothing more is approved until a restart.
  #synced = Promise.resolve();

  constructor(path: string) {
    this.#file = fs.openSync(path, "a+");
    const stored = fs.readFileSync(path);
    // A crash may have cut the last line short. That one was never answered.
    const whole = stored.subarray(0, stored.lastIndexOf("\n") + 1);
    fs.ftruncateSync(this.#file, whole.length);
    for (const line of whole.toString().split("\n").slice(0, -1)) {
      const [request, day, amount] = JSON.parse(line);
      this.#add(request, day, BigInt(amount));
    }
    fs.fsyncSync(this.#file);
    const dir = fs.openSync(dirname(path), "r");
    fs.fsyncSync(dir);
    fs.closeSync(dir);
  }

  #add(request: string, day: string, amount: bigint) {
    this.#counted.add(request);
    this.#spent.set(day, (this.#spent.get(day) ?? 0n) + amount);
  }

  // Counts a request once, and resolves to true when that is on disk. It resolves to false if
  // the day's total would pass the limit. Nothing is ever given back.
  async count(request: string, amount: bigint, limit: bigint): Promise<boolean> {
    if (!this.#counted.has(request)) {
      const day = new Date().toISOString().slice(0, 10);
      if ((this.#spent.get(day) ?? 0n) + amount > limit) return false;
      this.#add(request, day, amount);
      // All that arrives during one sync shares the next.
      if (!this.#unwritten) this.#synced = this.#synced.then(() => this.#write());
      this.#unwritten += JSON.stringify([request, day, String(amount)]) + "\n";
    }
    await this.#synced; // a repeat waits too, since its first may still be on the way to the disk
    return true;
  }

  async #write() {
    const lines = this.#unwritten;
    this.#unwritten = "";
    await append(this.#file, lines);
    await sync(this.#file);
  }
}

// The approver's durable count. One process owns the file, which only grows.
import { spawnSync } from "node:child_process";
import * as fs from "node:fs";
import { promisify } from "node:util";
import { syncDirectoryOf } from "./once.js";

const append = promisify(fs.appendFile);
const sync = promisify(fs.fdatasync);

const today = () => new Date().toISOString().slice(0, 10);

// Node has no flock(2), so util-linux's flock takes the lock on a copy of the descriptor.
// The lock belongs to the open file, and so lasts until this process ends.
function lock(file: number, path: string) {
  const { error, status } = spawnSync("flock", ["--nonblock", "3"], { stdio: ["ignore", "ignore", "inherit", file] });
  if (error) throw error;
  if (status !== 0) throw new Error(`cannot lock ${path}: is another approver using it?`);
}

// Yields each line that has its line end. The file may be larger than any string or buffer.
function* wholeLines(file: number): Generator<Buffer> {
  const chunk = Buffer.alloc(1 << 20);
  for (let at = 0, rest = Buffer.alloc(0), n; (n = fs.readSync(file, chunk, 0, chunk.length, at)); at += n) {
    rest = Buffer.concat([rest, chunk.subarray(0, n)]);
    for (let end; (end = rest.indexOf("\n") + 1); rest = rest.subarray(end)) yield rest.subarray(0, end);
  }
}

export class Ledger {
  readonly #file: number;
  #day = today();
  readonly #counted = new Set<string>(); // on that day
  readonly #spent = new Map<string, bigint>(); // by UTC day
  #unwritten = "";
  // Once a write fails this stays rejected, so nothing more is approved until a restart.
  #synced = Promise.resolve();

  constructor(path: string) {
    this.#file = fs.openSync(path, "a+");
    lock(this.#file, path);
    let length = 0;
    for (const line of wholeLines(this.#file)) {
      const [request, day, amount] = JSON.parse(line.toString());
      this.#add(request, day, BigInt(amount));
      length += line.length;
    }
    // A crash may have cut the last line short. That one was never answered.
    fs.ftruncateSync(this.#file, length);
    fs.fsyncSync(this.#file);
    syncDirectoryOf(path);
  }

  #add(request: string, day: string, amount: bigint) {
    if (day === this.#day) this.#counted.add(request);
    this.#spent.set(day, (this.#spent.get(day) ?? 0n) + amount);
  }

  // Counts a request once a day, and resolves to true when that is on disk. It resolves to false if
  // the day's total would pass the limit. Nothing is ever given back.
  async count(request: string, amount: bigint, limit: bigint): Promise<boolean> {
    const day = today();
    if (day !== this.#day) this.#counted.clear();
    this.#day = day;
    if (!this.#counted.has(request)) {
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

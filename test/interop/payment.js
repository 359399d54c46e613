// Holds the Solana example's parser against Solana's library. It must read every payment, and accept
// a changed one only if the library builds those very bytes from what the parser read.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";

const { addressOf, build, parse } = await import(process.argv[2]);
const key = (seed) => createHash("sha256").update(seed).digest("hex");

for (const memo of ["", "payout-1042", "é".repeat(63) + "x", "東京".repeat(50)]) {
  const want = { from: key(`from ${memo}`), to: key(`to ${memo}`), lamports: 2n ** 63n + BigInt(memo.length) };
  const blockhash = key(`hash ${memo}`);
  const rebuild = ({ from, to, lamports }, hash, text) => build({ from: addressOf(from), to: addressOf(to), lamports, memo: text, blockhash: addressOf(hash) });
  const message = rebuild(want, blockhash, memo);
  assert.deepEqual(parse(message), want);
  assert.throws(() => parse(Buffer.concat([message, Buffer.alloc(1)])));

  const hashAt = message.indexOf(blockhash, 0, "hex");
  for (let i = 0; i < message.length; i++) {
    assert.throws(() => parse(message.subarray(0, i)), `cut at ${i}`);
    for (const bit of [1, 0x80]) {
      const changed = Buffer.from(message);
      changed[i] ^= bit;
      let read;
      try {
        read = parse(changed);
      } catch {
        continue;
      }
      const text = changed.subarray(changed.length - Buffer.byteLength(memo)).toString();
      assert.deepEqual(rebuild(read, changed.toString("hex", hashAt, hashAt + 32), text), changed, `byte ${i}`);
    }
  }
}

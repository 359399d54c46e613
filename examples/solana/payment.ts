// The one kind of transaction that the worker builds and the approver accepts:
// a transfer of SOL, and a memo that names the job.
import { isUtf8 } from "node:buffer";
import { getTransferSolInstruction } from "@solana-program/system";
import * as kit from "@solana/kit";

export interface Payment {
  from: kit.Address;
  to: kit.Address;
  lamports: bigint;
  memo: string;
  blockhash: kit.Blockhash;
}

// What the chain charges for one signature, even if the transfer fails.
export const fee = 5000n;

const memoProgram = kit.address("MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr");

// A key's ID is its public key, and so is a Solana address.
export const addressOf = (key: string) => kit.getAddressDecoder().decode(Buffer.from(key, "hex"));

export const keyOf = (address: string) => Buffer.from(kit.getAddressEncoder().encode(kit.address(address))).toString("hex");

// Returns the bytes to sign.
export function build({ from, to, lamports, memo, blockhash }: Payment): Buffer {
  const transfer = getTransferSolInstruction({ source: kit.createNoopSigner(from), destination: to, amount: lamports });
  const message = kit.pipe(
    kit.createTransactionMessage({ version: "legacy" }),
    (m) => kit.setTransactionMessageFeePayer(from, m),
    (m) => kit.setTransactionMessageLifetimeUsingBlockhash({ blockhash, lastValidBlockHeight: 0n }, m), // the height is not signed
    (m) => kit.appendTransactionMessageInstructions([transfer, { programAddress: memoProgram, data: Buffer.from(memo) }], m),
  );
  return Buffer.from(kit.compileTransaction(message).messageBytes);
}

// Every payment is this one, but for the fields below and the memo, which comes last.
const model = build({ from: addressOf("aa".repeat(32)), to: addressOf("bb".repeat(32)), lamports: 0x0102030405060708n, memo: "", blockhash: kit.blockhash(addressOf("cc".repeat(32))) });
const field = (hex: string) => ({ start: model.indexOf(hex, 0, "hex"), end: model.indexOf(hex, 0, "hex") + hex.length / 2 });
const [from, to, blockhash, lamports] = ["aa".repeat(32), "bb".repeat(32), "cc".repeat(32), "0807060504030201"].map(field);
const memoAt = model.length - 1;
const [readLength, writeLength] = [kit.getShortU16Decoder(), kit.getShortU16Encoder()];

// Returns who pays whom, as keys in hex. It throws unless every other byte is what build would
// write, so nothing can hide in a part that was not read. Decoding with the library and building
// again shows the same, but spends half a millisecond on base 58 and on making codecs.
export function parse(message: Buffer): { from: string; to: string; lamports: bigint } {
  const [length, at] = readLength.read(message, memoAt);
  const expected = Buffer.concat([model.subarray(0, memoAt), writeLength.encode(length) as Uint8Array, message.subarray(at, at + length)]);
  for (const { start, end } of [from, to, blockhash, lamports]) message.copy(expected, start, start, end);
  if (message.length !== at + length || !expected.equals(message) || !isUtf8(message.subarray(at))) throw new Error("it is more than one transfer and a memo");
  return { from: message.toString("hex", from.start, from.end), to: message.toString("hex", to.start, to.end), lamports: message.readBigUInt64LE(lamports.start) };
}

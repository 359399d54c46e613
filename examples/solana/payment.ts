// The one kind of transaction that the worker builds and the approver accepts:
// a transfer of SOL, and a memo that names the job.
import { getTransferSolInstruction, getTransferSolInstructionDataDecoder } from "@solana-program/system";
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

// Throws unless the message is exactly what build gives, so nothing can hide in a part that was not read.
export function parse(message: Buffer): Payment {
  const compiled = kit.getCompiledTransactionMessageDecoder().decode(message);
  if (compiled.version !== "legacy") throw new Error("it is not a legacy transaction");
  const [transfer, memo] = compiled.instructions;
  const payment = {
    from: compiled.staticAccounts[0],
    to: compiled.staticAccounts[transfer.accountIndices![1]],
    lamports: getTransferSolInstructionDataDecoder().decode(transfer.data!).amount,
    memo: Buffer.from(memo.data!).toString(),
    blockhash: kit.blockhash(compiled.lifetimeToken),
  };
  if (!build(payment).equals(message)) throw new Error("it is more than one transfer and a memo");
  return payment;
}

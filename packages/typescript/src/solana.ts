import { createHash } from "node:crypto";
import * as kit from "@solana/kit";
import type { Client, Job } from "./client.js";
import { failure } from "./errors.js";
import { keyBytes, pathBytes } from "./keys.js";

export type SolanaSigner = kit.TransactionPartialSigner & kit.MessagePartialSigner;

/** Returns the job under which a signer signs a message, which is what you look up or cancel. */
export function solanaJob(key: string, message: kit.ReadonlyUint8Array, path?: string): Job {
  const bytes = Uint8Array.from(message);
  const hash = createHash("sha256").update(keyBytes(key)).update(pathBytes(path ?? "")).update(bytes).digest("hex");
  return { job: `solana/${hash}`, key, path, message: bytes };
}

/**
 * Returns a signer for a key, or for its child at a path. Like a local key, it always gives one
 * message the same signature, so a transaction keeps its ID however often it is signed.
 * Where the policies name an approver, `approve` fetches each job's approval.
 */
export async function createSolanaSigner(client: Client, key: string, path?: string, approve?: (job: Job) => Promise<Uint8Array>): Promise<SolanaSigner> {
  if (client.curve !== "ed25519") throw failure("invalid", "Solana's keys are on ed25519", "curve");
  const publicKey = path === undefined ? key : await client.derivedKey(key, path);
  const address = kit.getAddressDecoder().decode(keyBytes(publicKey));

  async function sign(messages: kit.ReadonlyUint8Array[], signal?: AbortSignal): Promise<kit.SignatureDictionary[]> {
    const jobs = messages.map((message) => solanaJob(key, message, path));
    const results = await client.signBatch(await Promise.all(jobs.map(async (job) => ({ ...job, approval: await approve?.(job) }))), { signal });
    return results.map((result) => {
      if (result instanceof Error) throw result;
      return { [address]: kit.signatureBytes(result) };
    });
  }

  return {
    address,
    signTransactions: (transactions, config) => sign(transactions.map((transaction) => transaction.messageBytes), config?.abortSignal),
    signMessages: (messages, config) => sign(messages.map((message) => message.content), config?.abortSignal),
  };
}

// What a Solana node can prove about a transaction.
//
// A status of null proves nothing. The node that answers may be behind, may have pruned its ledger
// or started from a snapshot, or may have failed to reach its archive, and it reports none of these.
// Only the blocks themselves show that a transaction is not in them.
import { setTimeout as sleep } from "node:timers/promises";
import * as kit from "@solana/kit";

// The blockhash of a transaction, the slot of that block, and the node's lastValidBlockHeight for it.
export interface Lifetime {
  blockhash: string;
  slot: number;
  lastValid: number;
}

export type Fate = "paid" | "failed" | "expired";

type Matcher = (id: string) => boolean;

interface Found {
  id: string;
  slot: kit.Slot;
}

// A block checks a transaction's age before its own hash is added to the recent ones,
// so the block after lastValidBlockHeight still takes it.
const lastChance = ({ lastValid }: Lifetime) => lastValid + 1;

const commitment = "finalized";

// How often in a row one call waits for a node's rate limit.
const maxWaits = 10;

// Public nodes allow fewer calls in a row than a search of the blocks makes, so a call that gets 429 waits and is sent again.
function patientTransport(url: string): kit.RpcTransport {
  const transport = kit.createDefaultRpcTransport({ url });
  return async <Reply>(request: Parameters<kit.RpcTransport>[0]) => {
    for (let waits = 0; ; waits++) {
      try {
        return await transport<Reply>(request);
      } catch (error) {
        const limited = kit.isSolanaError(error, kit.SOLANA_ERROR__RPC__TRANSPORT_HTTP_ERROR) && error.context.statusCode === 429;
        if (!limited || waits === maxWaits) throw error;
        const seconds = Number(error.context.headers.get("retry-after")) || 2 ** waits;
        await sleep(1000 * Math.min(seconds, 60));
      }
    }
  };
}

export class Chain {
  readonly #rpc;

  constructor(url: string) {
    this.#rpc = kit.createSolanaRpcFromTransport(patientTransport(url));
  }

  async newLifetime(): Promise<Lifetime> {
    const { context, value } = await this.#rpc.getLatestBlockhash().send();
    return { blockhash: value.blockhash, slot: Number(context.slot), lastValid: Number(value.lastValidBlockHeight) };
  }

  async expired(lifetime: Lifetime): Promise<boolean> {
    return (await this.#rpc.getBlockHeight({ commitment }).send()) >= lastChance(lifetime);
  }

  // Broadcasts until the transaction is final, or is proved never to be. It throws if the node can show neither.
  async land(id: kit.Signature, wire: Buffer, lifetime: Lifetime): Promise<Fate> {
    for (let block: kit.Slot | undefined; ; await sleep(400)) {
      const [status] = (await this.#rpc.getSignatureStatuses([id], { searchTransactionHistory: true }).send()).value;
      if (status?.confirmationStatus === commitment) return status.err ? "failed" : "paid";
      if (status) continue;
      if (block !== undefined) throw new Error(`${id} is in the block at slot ${block}, but the node does not say whether it succeeded`);
      if (!(await this.expired(lifetime))) {
        await this.#rpc.sendTransaction(wire.toString("base64") as kit.Base64EncodedWireTransaction, { encoding: "base64" }).send();
        continue;
      }
      block = (await this.find(id, lifetime, (other) => other === id))?.slot;
      if (block === undefined) return "expired";
    }
  }

  // Returns the transaction whose ID matches, of those that an expired lifetime allowed. It throws if the node lacks their blocks.
  find(name: string, lifetime: Lifetime, matches: Matcher): Promise<Found | undefined> {
    return this.#search(lifetime, matches).catch((cause) => {
      throw new Error(`${name} may have been paid. Run this again, with a node that keeps the blocks after slot ${lifetime.slot}`, { cause });
    });
  }

  // Reads each final block that could hold the transaction.
  // Each block must name the one before it, so a list with a gap is caught, whichever node gave it.
  async #search(lifetime: Lifetime, matches: Matcher): Promise<Found | undefined> {
    let [parent, after] = [lifetime.blockhash, BigInt(lifetime.slot)];
    for (;;) {
      const slots = await this.#rpc.getBlocksWithLimit(after + 1n, 100, { commitment }).send();
      if (!slots.length) throw new Error(`the node lists no block after slot ${after}`);
      for (const slot of slots) {
        const block = await this.#rpc.getBlock(slot, { commitment, transactionDetails: "signatures", rewards: false }).send();
        if (block?.previousBlockhash !== parent) throw new Error(`the node lacks the block that follows slot ${after}`);
        const id = (block.signatures as readonly string[]).find(matches);
        if (id) return { id, slot };
        if (block.blockHeight >= lastChance(lifetime)) return undefined;
        [parent, after] = [block.blockhash, slot];
      }
    }
  }
}

// A Solana node for trying the example: LiteSVM, which runs the real programs and checks
// signatures, behind the few JSON-RPC methods that the worker calls. It prints its URL.
// Its own method `expire` lets every outstanding blockhash run out.
import { randomBytes } from "node:crypto";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import * as kit from "@solana/kit";
import { FailedTransactionMetadata, LiteSVM } from "litesvm";

const svm = new LiteSVM();
const lifetime = 150;
// Every other slot is skipped. Blocks are made only by `expire`, which puts the transactions so far in the last that may hold them.
const blocks = [{ blockhash: svm.latestBlockhash() as string, previousBlockhash: "", blockHeight: 0, signatures: [] as string[] }];
const landed: string[] = [];
const height = () => blocks.length - 1;
const inContext = (value: unknown) => ({ context: { slot: 2 * height() }, value });

function addBlock(blockhash: string, signatures: string[]) {
  blocks.push({ blockhash, previousBlockhash: blocks[height()].blockhash, blockHeight: blocks.length, signatures });
}

const methods: Record<string, (...params: any[]) => unknown> = {
  getBlockHeight: height,
  getBlocksWithLimit: (start, limit) => blocks.map((block) => 2 * block.blockHeight).filter((slot) => slot >= start).slice(0, limit),
  getBlock: (slot) => blocks[slot / 2],
  getLatestBlockhash: () => inContext({ blockhash: svm.latestBlockhash(), lastValidBlockHeight: height() + lifetime }),
  getBalance: (address) => inContext(Number(svm.getBalance(address) ?? 0n)),
  requestAirdrop: (address, lamports) => void svm.airdrop(address, kit.lamports(BigInt(lamports))),
  getSignatureStatuses: (ids: kit.Signature[]) =>
    inContext(ids.map((id) => svm.getTransaction(id)).map((found) => found && { confirmationStatus: "finalized", err: found instanceof FailedTransactionMetadata ? "failed" : null })),
  sendTransaction(wire) {
    const transaction = kit.getTransactionDecoder().decode(Buffer.from(wire, "base64"));
    const outcome = svm.sendTransaction(transaction);
    if (outcome instanceof FailedTransactionMetadata) throw new Error(outcome.toString());
    landed.push(kit.getSignatureFromTransaction(transaction));
    return landed.at(-1);
  },
  expire() {
    svm.expireBlockhash();
    for (let i = 0; i < lifetime; i++) addBlock(kit.getBase58Decoder().decode(randomBytes(32)), []);
    addBlock(svm.latestBlockhash(), landed.splice(0));
  },
};

const server = createServer(async (request, response) => {
  try {
    const { id, method, params = [] } = (await json(request)) as { id: unknown; method: string; params?: unknown[] };
    response.end(JSON.stringify({ jsonrpc: "2.0", id, result: methods[method](...params) ?? null }));
  } catch (error) {
    response.end(JSON.stringify({ jsonrpc: "2.0", error: { code: -32603, message: String(error) } }));
  }
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));

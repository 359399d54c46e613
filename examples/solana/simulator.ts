// A Solana node for trying the example: LiteSVM, which runs the real programs and checks
// signatures, behind the few JSON-RPC methods that the worker calls. It prints its URL.
// Its own method `expire` lets every outstanding blockhash run out.
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import * as kit from "@solana/kit";
import { FailedTransactionMetadata, LiteSVM } from "litesvm";

const svm = new LiteSVM();
const lifetime = 150;
let height = 0;
const inContext = (value: unknown) => ({ context: { slot: height }, value });

const methods: Record<string, (...params: any[]) => unknown> = {
  getBlockHeight: () => height,
  getLatestBlockhash: () => inContext({ blockhash: svm.latestBlockhash(), lastValidBlockHeight: height + lifetime }),
  getBalance: (address) => inContext(Number(svm.getBalance(address) ?? 0n)),
  requestAirdrop: (address, lamports) => void svm.airdrop(address, kit.lamports(BigInt(lamports))),
  getSignatureStatuses: (ids: kit.Signature[]) =>
    inContext(ids.map((id) => svm.getTransaction(id)).map((found) => found && { confirmationStatus: "finalized", err: found instanceof FailedTransactionMetadata ? "failed" : null })),
  sendTransaction(wire) {
    const transaction = kit.getTransactionDecoder().decode(Buffer.from(wire, "base64"));
    const outcome = svm.sendTransaction(transaction);
    if (outcome instanceof FailedTransactionMetadata) throw new Error(outcome.toString());
    return kit.getSignatureFromTransaction(transaction);
  },
  expire() {
    svm.expireBlockhash();
    height += lifetime + 1;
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

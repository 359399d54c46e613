// Sends SOL with an oncesig key as the signer, and prints the transaction's ID. Run again with the
// same blockhash, it makes the same transaction, with the same ID, just as a local key would.
//
//   ONCESIG_URL=... ONCESIG_TOKEN=... SOLANA_URL=... node dist/solana/transfer.js KEY TO LAMPORTS
import { getTransferSolInstruction } from "@solana-program/system";
import * as kit from "@solana/kit";
import { Client } from "oncesig";
import { createSolanaSigner } from "oncesig/solana";

const [key, to, lamports] = process.argv.slice(2);
if (!lamports) throw new Error("usage: transfer KEY TO LAMPORTS");

const { ONCESIG_URL = "", ONCESIG_TOKEN = "", SOLANA_URL = "" } = process.env;
const signer = await createSolanaSigner(new Client({ urls: ONCESIG_URL, token: ONCESIG_TOKEN, jobSpace: process.env.ONCESIG_JOB_SPACE }), key);
const rpc = kit.createSolanaRpc(SOLANA_URL);

const lifetime = (await rpc.getLatestBlockhash().send()).value;
const transfer = getTransferSolInstruction({ source: signer, destination: kit.address(to), amount: BigInt(lamports) });
const transaction = await kit.pipe(
  kit.createTransactionMessage({ version: 0 }),
  (m) => kit.setTransactionMessageFeePayerSigner(signer, m),
  (m) => kit.setTransactionMessageLifetimeUsingBlockhash(lifetime, m),
  (m) => kit.appendTransactionMessageInstruction(transfer, m),
  (m) => kit.signTransactionMessageWithSigners(m),
);
console.log(kit.getSignatureFromTransaction(transaction));
await rpc.sendTransaction(kit.getBase64EncodedWireTransaction(transaction), { encoding: "base64" }).send();

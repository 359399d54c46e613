// Signs a Solana transfer through oncesig, and prints whether Solana's library
// accepts it, and then a copy with another amount. It calls no Solana node.
import { PublicKey, SystemProgram, Transaction } from "@solana/web3.js";

const [url, key] = process.argv.slice(2);
const payer = new PublicKey(Buffer.from(key, "hex"));

function transfer(lamports) {
  const recentBlockhash = new PublicKey(Buffer.alloc(32, 7)).toBase58();
  const toPubkey = new PublicKey(Buffer.alloc(32, 9));
  return new Transaction({ feePayer: payer, recentBlockhash }).add(SystemProgram.transfer({ fromPubkey: payer, toPubkey, lamports }));
}

const transaction = transfer(1_000_000);
const response = await fetch(`${url}/v1/sign`, {
  method: "POST",
  headers: { Authorization: `Bearer ${process.env.ONCESIG_TOKEN}` },
  body: JSON.stringify({ key, message: transaction.serializeMessage().toString("base64") }),
});
if (!response.ok) throw new Error(await response.text());
const signature = Buffer.from((await response.json()).signature, "base64");

transaction.addSignature(payer, signature);
console.log(Transaction.from(transaction.serialize()).verifySignatures());

const altered = transfer(2_000_000);
altered.addSignature(payer, signature);
console.log(altered.verifySignatures());

// Has oncesig sign a transfer on each chain. It prints whether that chain's own library accepts the signed transaction,
// as read back from its wire form, and then one with another amount and the same signature. It calls no chain's node.
//
//   ONCESIG_TOKEN=... node verify.js URL KEY
import { createHash } from "node:crypto";
import * as aptos from "@aptos-labs/ts-sdk";
import { messageWithIntent, toSerializedSignature } from "@mysten/sui/cryptography";
import { Ed25519PublicKey } from "@mysten/sui/keypairs/ed25519";
import { Transaction as SuiTransaction } from "@mysten/sui/transactions";
import { verifyTransactionSignature } from "@mysten/sui/verify";
import * as nearKeys from "@near-js/crypto";
import * as near from "@near-js/transactions";
import { blake2b } from "@noble/hashes/blake2b";
import * as solana from "@solana/web3.js";
import * as stellar from "@stellar/stellar-base";

const [url, key] = process.argv.slice(2);
const payer = Buffer.from(key, "hex");
const [payee, block] = [Buffer.alloc(32, 9), Buffer.alloc(32, 7)];
const sha256 = (bytes) => createHash("sha256").update(bytes).digest();

// Each builds a transfer, and returns the bytes that its payer signs, and a test of a signature.
const chains = {
  Solana(lamports) {
    const fromPubkey = new solana.PublicKey(payer);
    const transaction = new solana.Transaction({ feePayer: fromPubkey, recentBlockhash: new solana.PublicKey(block).toBase58() });
    transaction.add(solana.SystemProgram.transfer({ fromPubkey, toPubkey: new solana.PublicKey(payee), lamports }));
    const accepts = (signature) => {
      transaction.addSignature(fromPubkey, signature);
      return solana.Transaction.from(transaction.serialize({ verifySignatures: false })).verifySignatures();
    };
    return { message: transaction.serializeMessage(), accepts };
  },

  Stellar(amount) {
    const [source, destination] = [payer, payee].map(stellar.StrKey.encodeEd25519PublicKey);
    const transaction = new stellar.TransactionBuilder(new stellar.Account(source, "1"), { fee: stellar.BASE_FEE, networkPassphrase: stellar.Networks.PUBLIC })
      .addOperation(stellar.Operation.payment({ destination, asset: stellar.Asset.native(), amount: String(amount) }))
      .setTimeout(stellar.TimeoutInfinite)
      .build();
    const accepts = (signature) => {
      const hint = stellar.Keypair.fromPublicKey(source).signatureHint();
      transaction.addDecoratedSignature(new stellar.xdr.DecoratedSignature({ hint, signature }));
      const read = stellar.TransactionBuilder.fromXDR(transaction.toXDR(), stellar.Networks.PUBLIC);
      return stellar.Keypair.fromPublicKey(read.source).verify(read.hash(), read.signatures[0].signature());
    };
    return { message: transaction.hash(), accepts };
  },

  NEAR(amount) {
    const keyType = nearKeys.KeyType.ED25519;
    const publicKey = new nearKeys.PublicKey({ keyType, data: payer });
    const transaction = near.createTransaction(key, publicKey, payee.toString("hex"), 1n, [near.actionCreators.transfer(BigInt(amount))], block);
    const accepts = (data) => {
      const read = near.SignedTransaction.decode(new near.SignedTransaction({ transaction, signature: new near.Signature({ keyType, data }) }).encode());
      const signer = new nearKeys.PublicKey({ keyType, data: Uint8Array.from(read.transaction.publicKey.ed25519Key.data) });
      return signer.verify(sha256(near.encodeTransaction(read.transaction)), Uint8Array.from(read.signature.ed25519Signature.data));
    };
    return { message: sha256(near.encodeTransaction(transaction)), accepts };
  },

  Aptos(amount) {
    const publicKey = new aptos.Ed25519PublicKey(payer);
    const transfer = aptos.EntryFunction.build("0x1::aptos_account", "transfer", [], [new aptos.AccountAddress(payee), new aptos.U64(amount)]);
    const payload = new aptos.TransactionPayloadEntryFunction(transfer);
    const raw = new aptos.RawTransaction(publicKey.authKey().derivedAddress(), 0n, payload, 2000n, 100n, 2_000_000_000n, new aptos.ChainId(1));
    const toSign = (transaction) => aptos.generateSigningMessageForTransaction(new aptos.SimpleTransaction(transaction));
    const accepts = (signature) => {
      const signed = new aptos.SignedTransaction(raw, new aptos.TransactionAuthenticatorEd25519(publicKey, new aptos.Ed25519Signature(signature)));
      const { raw_txn: read, authenticator } = aptos.SignedTransaction.deserialize(new aptos.Deserializer(signed.bcsToBytes()));
      return authenticator.public_key.verifySignature({ message: toSign(read), signature: authenticator.signature });
    };
    return { message: toSign(raw), accepts };
  },

  async Sui(amount) {
    const publicKey = new Ed25519PublicKey(payer);
    const address = publicKey.toSuiAddress();
    const transaction = new SuiTransaction();
    transaction.setSender(address);
    transaction.setGasPrice(1000);
    transaction.setGasBudget(5_000_000);
    transaction.setGasPayment([{ objectId: `0x${block.toString("hex")}`, version: "1", digest: new solana.PublicKey(block).toBase58() }]);
    transaction.transferObjects([transaction.splitCoins(transaction.gas, [amount])], `0x${payee.toString("hex")}`);
    const bytes = await transaction.build();
    const accepts = (signature) =>
      verifyTransactionSignature(bytes, toSerializedSignature({ signatureScheme: "ED25519", signature, publicKey }), { address }).then(() => true, () => false);
    return { message: blake2b(messageWithIntent("TransactionData", bytes), { dkLen: 32 }), accepts };
  },
};

for (const [chain, transfer] of Object.entries(chains)) {
  const [sent, altered] = [await transfer(1000), await transfer(2000)];
  const response = await fetch(`${url}/v1/sign`, {
    method: "POST",
    headers: { Authorization: `Bearer ${process.env.ONCESIG_TOKEN}` },
    body: JSON.stringify({ job: chain, key, message_hex: Buffer.from(sent.message).toString("hex") }),
  });
  if (!response.ok) throw new Error(await response.text());
  const signature = Buffer.from((await response.json()).signature, "base64");
  console.log(chain, await sent.accepts(signature), await altered.accepts(signature));
}

// Signs a PSBT's Taproot inputs with one stored key, and prints the finished transaction in hex.
// Each signature is a job, so running it again prints the same transaction.
//
//   ONCESIG_URL=... ONCESIG_TOKEN=... node dist/sign-psbt.js KEY < psbt.base64
//
// An input is the key's if its Taproot derivations lead from the key's xpub. The cluster sees only
// hashes, and this program signs whatever it is given: check the outputs and the fee first.
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { SigHash, Transaction } from "@scure/btc-signer";
import { tapLeafHash } from "@scure/btc-signer/payment.js";
import { hash160 } from "@scure/btc-signer/utils.js";
import { Client } from "oncesig";

const [key] = process.argv.slice(2);
if (!/^[0-9a-f]{64}$/i.test(key ?? "")) throw new Error("usage: sign-psbt KEY < PSBT, with the key's ID and the PSBT in base64");

const { ONCESIG_URL = "", ONCESIG_TOKEN = "", ONCESIG_JOB_SPACE } = process.env;
const client = new Client({ urls: ONCESIG_URL, token: ONCESIG_TOKEN, jobSpace: ONCESIG_JOB_SPACE, curve: "secp256k1" });
const hex = (bytes: Uint8Array = new Uint8Array()) => Buffer.from(bytes).toString("hex");
const fingerprint = Buffer.from(hash160(Buffer.from(`02${key}`, "hex"))).readUInt32BE();

const tx = Transaction.fromPSBT(Buffer.from(readFileSync(0, "utf8"), "base64"), { allowUnknownOutputs: true });
const name = createHash("sha256").update(tx.unsignedTx).digest("hex").slice(0, 32);
const inputs = Array.from({ length: tx.inputsLength }, (_, i) => tx.getInput(i));
const spent = inputs.map(({ witnessUtxo }, i) => {
  if (!witnessUtxo) throw new Error(`input ${i} does not show the output that it spends`);
  return witnessUtxo;
});

/** Signs input i, by its key path or for a leaf, which is a script and then its version. */
function sign(i: number, steps: (number | string)[], leaf?: Uint8Array): Promise<Uint8Array> {
  const type = inputs[i].sighashType ?? SigHash.DEFAULT;
  if (type !== SigHash.DEFAULT && type !== SigHash.ALL) throw new Error(`input ${i} asks for a signature that leaves part of the transaction open`);
  const message = tx.preimageWitnessV1(i, spent.map((o) => o.script), type, spent.map((o) => o.amount), undefined, leaf?.subarray(0, -1), leaf?.at(-1));
  const path = steps.join("/") || undefined;
  const which = createHash("sha256").update(`${key.toLowerCase()} ${path} ${hex(leaf)}`).digest("hex").slice(0, 16);
  const suffix = type === SigHash.DEFAULT ? [] : [type];
  return client.sign({ job: `psbt/${name}/${i}/${which}`, key, path, message }).then((signature) => Uint8Array.of(...signature, ...suffix));
}

async function signInput(i: number) {
  const { tapBip32Derivation = [], tapInternalKey, tapMerkleRoot, tapLeafScript = [] } = inputs[i];
  for (const [pubKey, { hashes, der }] of tapBip32Derivation) {
    if (der.fingerprint !== fingerprint) continue;
    if (hex(pubKey) === hex(tapInternalKey)) {
      const ending = tapMerkleRoot?.length ? `tr:${hex(tapMerkleRoot)}` : "tr";
      tx.updateInput(i, { tapKeySig: await sign(i, [...der.path, ending]) }, true);
      return;
    }
    for (const [, leaf] of tapLeafScript) {
      const leafHash = tapLeafHash(leaf.subarray(0, -1), leaf.at(-1));
      if (!hashes.map((hash) => hex(hash)).includes(hex(leafHash))) continue;
      tx.updateInput(i, { tapScriptSig: [[{ pubKey, leafHash }, await sign(i, der.path, leaf)]] }, true);
    }
  }
}

await Promise.all(inputs.map((_, i) => signInput(i)));
tx.finalize();
console.log(tx.hex);

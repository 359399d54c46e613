// Signs a PSBT's Taproot inputs with one stored key, and prints the finished transaction in hex.
// Each signature is a job, so running it again prints the same transaction. If an input needs
// more than this key's signatures, it prints the signed PSBT in base64 instead, with status 3.
//
//   ONCESIG_URL=... ONCESIG_TOKEN=... node dist/sign-psbt.js KEY < PSBT
//
// An input is the key's if its Taproot derivations lead from the key's xpub. The cluster sees only
// hashes, and this program signs whatever it is given: check the outputs and the fee first.
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { Script, SigHash, Transaction } from "@scure/btc-signer";
import { type CustomScript, tapLeafHash } from "@scure/btc-signer/payment.js";
import { hash160 } from "@scure/btc-signer/utils.js";
import { Client, type Job } from "oncesig";

const [key] = process.argv.slice(2);
if (!/^[0-9a-f]{64}$/i.test(key ?? "")) throw new Error("usage: sign-psbt KEY < PSBT, with the key's ID and the PSBT in binary or base64");

const { ONCESIG_URL = "", ONCESIG_TOKEN = "", ONCESIG_JOB_SPACE } = process.env;
const client = new Client({ urls: ONCESIG_URL, token: ONCESIG_TOKEN, jobSpace: ONCESIG_JOB_SPACE, curve: "secp256k1" });
const hex = (bytes: Uint8Array = new Uint8Array()) => Buffer.from(bytes).toString("hex");
const fingerprint = Buffer.from(hash160(Buffer.from(`02${key}`, "hex"))).readUInt32BE();

// Finishes a leaf that asks only for time locks, and for signatures that are all there.
const plain = ["CHECKSIG", "CHECKSIGVERIFY", "CHECKSEQUENCEVERIFY", "CHECKLOCKTIMEVERIFY", "DROP", "VERIFY"];
const timeLocked: CustomScript = {
  encode: (ops) => (ops?.every((op) => typeof op !== "string" || plain.includes(op)) ? { type: "tr_time_locked" } : undefined),
  decode: () => undefined,
  finalizeTaproot(script, _, signed) {
    const keys = Script.decode(script).filter((op) => op instanceof Uint8Array && op.length === 32) as Uint8Array[];
    const stack = keys.flatMap((key) => signed.filter(([{ pubKey }]) => hex(pubKey) === hex(key)).map(([, signature]) => signature));
    return keys.length > 0 && stack.length === keys.length ? [...stack.reverse(), script] : undefined;
  },
};

const given = readFileSync(0);
const psbt = given.toString("latin1", 0, 5) === "psbt\xff" ? given : Buffer.from(given.toString(), "base64");
const tx = Transaction.fromPSBT(psbt, { allowUnknownOutputs: true, customScripts: [timeLocked] });
const inputs = Array.from({ length: tx.inputsLength }, (_, i) => tx.getInput(i));
const spent = inputs.map(({ witnessUtxo }, i) => {
  if (!witnessUtxo) throw new Error(`input ${i} does not show the output that it spends`);
  return witnessUtxo;
});

const open = [...inputs.keys()].filter((i) => !inputs[i].finalScriptWitness && !inputs[i].finalScriptSig);
const wanted: { job: Job; put: (signature: Uint8Array) => void }[] = [];

/** Plans to sign input i, by its key path or for a leaf, which is a script and then its version. */
function plan(i: number, steps: (number | string)[], update: (signature: Uint8Array) => Partial<(typeof inputs)[0]>, leaf?: Uint8Array) {
  const type = inputs[i].sighashType ?? SigHash.DEFAULT;
  if (type !== SigHash.DEFAULT && type !== SigHash.ALL) throw new Error(`input ${i} asks for a signature that leaves part of the transaction open`);
  const message = tx.preimageWitnessV1(i, spent.map((o) => o.script), type, spent.map((o) => o.amount), undefined, leaf?.subarray(0, -1), leaf?.at(-1));
  const path = steps.join("/") || undefined;
  const name = createHash("sha256").update(`${key.toLowerCase()} ${path} ${hex(message)}`).digest("hex");
  const suffix = type === SigHash.DEFAULT ? [] : [type];
  wanted.push({ job: { job: `psbt/${name}`, key, path, message }, put: (signature) => tx.updateInput(i, update(Uint8Array.of(...signature, ...suffix)), true) });
}

function planInput(i: number) {
  const { tapBip32Derivation = [], tapInternalKey, tapMerkleRoot, tapLeafScript = [] } = inputs[i];
  for (const [pubKey, { hashes, der }] of tapBip32Derivation) {
    if (der.fingerprint !== fingerprint) continue;
    if (hex(pubKey) === hex(tapInternalKey)) {
      return plan(i, [...der.path, tapMerkleRoot?.length ? `tr:${hex(tapMerkleRoot)}` : "tr"], (tapKeySig) => ({ tapKeySig }));
    }
    for (const [, leaf] of tapLeafScript) {
      const leafHash = tapLeafHash(leaf.subarray(0, -1), leaf.at(-1));
      if (hashes.some((hash) => hex(hash) === hex(leafHash))) plan(i, der.path, (signature) => ({ tapScriptSig: [[{ pubKey, leafHash }, signature]] }), leaf);
    }
  }
}

// Each sighash reads the whole transaction, so all are made before any call's time begins.
open.forEach(planInput);
if (wanted.length === 0) throw new Error("no open input has a Taproot derivation from this key");
for (const [i, result] of (await client.signBatch(wanted.map(({ job }) => job))).entries()) {
  if (result instanceof Error) throw result;
  wanted[i].put(result);
}
try {
  for (const i of open) tx.finalizeIdx(i);
  console.log(tx.hex);
} catch (error) {
  console.error(`it is signed, but cannot be finished here: ${String(error)}`);
  console.log(Buffer.from(tx.toPSBT()).toString("base64"));
  process.exitCode = 3;
}

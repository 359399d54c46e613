// A wallet that knows only an xpub.
//
//   bitcoin.js XPUB list                  its outputs
//   bitcoin.js XPUB fund TXID             a PSBT that shares a block's reward among them
//   bitcoin.js XPUB spend TXID [INPUT]    a PSBT that spends them all, with a wrong path for one input
//   bitcoin.js XPUB odd TXID FORM         a PSBT of one of the forms below, which no chain has seen
import { HDKey } from "@scure/bip32";
import * as btc from "@scure/btc-signer";
import { tapLeafHash } from "@scure/btc-signer/payment.js";

const [xpub, verb, txid, wrong] = process.argv.slice(2);
const regtest = { ...btc.TEST_NETWORK, bech32: "bcrt" };
const root = HDKey.fromExtendedKey(xpub, { public: 0x043587cf, private: 0x04358394 });
const keyAt = (path) => path.reduce((key, index) => key.deriveChild(index), root).publicKey.subarray(1);
const hex = (bytes) => Buffer.from(bytes).toString("hex");
const stranger = btc.p2tr_pk(keyAt([9, 9]));

// Each kind comes with several keys, so that both parities come up at every step.
const outputs = [[], [0, 0], [0, 1], [0, 2], [1, 2, 3, 4, 2147483647]].flatMap((path) => {
  const key = keyAt(path);
  const ours = (hashes) => [[key, { hashes, der: { fingerprint: root.fingerprint, path } }]];
  const leaf = btc.p2tr_pk(key);
  const withRoot = btc.p2tr(key, [stranger], regtest);
  return [
    { path: [...path, "tr"].join("/"), payment: btc.p2tr(key, undefined, regtest), derivation: ours([]) },
    { path: [...path, `tr:${hex(withRoot.tapMerkleRoot)}`].join("/"), payment: withRoot, derivation: ours([]) },
    { path: "", payment: btc.p2tr(btc.TAPROOT_UNSPENDABLE_KEY, [leaf, stranger], regtest), derivation: ours([tapLeafHash(leaf.script)]) },
  ];
});

const [reward, coin, fee] = [5_000_000_000n, 100_000_000n, 20_000n];
const tx = new btc.Transaction();

function spend(index, amount) {
  const { tapInternalKey, tapMerkleRoot, tapLeafScript, script } = outputs[index].payment;
  const tapBip32Derivation = outputs[index].derivation;
  if (String(index) === wrong) tapBip32Derivation[0][1].der.path = [7];
  tx.addInput({ txid, index, witnessUtxo: { script, amount }, tapInternalKey, tapMerkleRoot, tapLeafScript, tapBip32Derivation });
}

const pay = (output, amount) => tx.addOutputAddress(output.payment.address, amount, regtest);
const all = coin * BigInt(outputs.length);
if (verb === "fund") {
  spend(0, reward);
  for (const output of outputs) pay(output, coin);
  pay(outputs[0], reward - all - fee);
} else if (verb === "spend") {
  outputs.forEach((_, index) => spend(index, coin));
  pay(outputs[0], all - fee);
}
if (verb === "odd") {
  const foreign = new Uint8Array(32).fill(7);
  const leaves = { locked: [keyAt([]), "CHECKSIGVERIFY", 10, "CHECKSEQUENCEVERIFY"], shared: [keyAt([]), "CHECKSIGVERIFY", keyAt([9, 9]), "CHECKSIGVERIFY", 10, "CHECKSEQUENCEVERIFY"] };
  if (wrong in leaves) {
    const script = btc.Script.encode(leaves[wrong]);
    outputs[0].payment = btc.p2tr(btc.TAPROOT_UNSPENDABLE_KEY, { script }, regtest, true);
    outputs[0].derivation[0][1].hashes = [tapLeafHash(script)];
  }
  spend(0, coin);
  if (wrong === "all") tx.updateInput(0, { sighashType: btc.SigHash.ALL });
  pay(outputs[1], coin - fee);
  if (wrong === "foreign") {
    const { tapInternalKey, script } = btc.p2tr(btc.utils.pubSchnorr(foreign));
    tx.addInput({ txid, index: 1, witnessUtxo: { script, amount: coin }, tapInternalKey });
    tx.signIdx(foreign, 1);
    tx.finalizeIdx(1);
  }
}
console.log(verb === "list" ? JSON.stringify(outputs.map(({ path, payment }) => ({ path, address: payment.address }))) : Buffer.from(tx.toPSBT()).toString("base64"));

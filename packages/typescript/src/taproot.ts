import { createHash, createHmac } from "node:crypto";
import { schnorr, secp256k1 } from "@noble/curves/secp256k1.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { failure } from "./errors.js";

const spelling = /^((0|[1-9][0-9]{0,9})\/){0,5}(tr(:[0-9a-f]{64})?\/)?$/;

/** Follows docs/use/bitcoin.md#paths. */
export function deriveTaproot(parent: Buffer, path: string): string {
  if (!spelling.test(`${path}/`) || path.split("/").some((step) => Number(step) >= 2 ** 31)) {
    throw failure("invalid", "a Taproot path is like 0/5, tr or 0/5/tr, with indexes below 2^31", "path");
  }
  const { Point } = secp256k1;
  let point = schnorr.utils.lift_x(bytesToNumberBE(parent));
  let chain: Uint8Array = createHash("sha256").update("MuSig2MuSig2MuSig2").digest();
  for (const step of path.split("/")) {
    let tweak: Uint8Array;
    if (step.startsWith("tr")) {
      point = schnorr.utils.lift_x(point.x);
      tweak = schnorr.utils.taggedHash("TapTweak", point.toBytes().subarray(1), Buffer.from(step.slice(3), "hex"));
    } else {
      const index = Buffer.alloc(4);
      index.writeInt32BE(Number(step));
      const hash = createHmac("sha512", chain).update(point.toBytes()).update(index).digest();
      [tweak, chain] = [hash.subarray(0, 32), hash.subarray(32)];
    }
    point = point.add(Point.BASE.multiplyUnsafe(bytesToNumberBE(tweak)));
  }
  return point.toHex().slice(2);
}

export function verifyTaproot(key: Buffer, message: Uint8Array, signature: Uint8Array): boolean {
  return signature.length === 64 && schnorr.verify(signature, message, key);
}

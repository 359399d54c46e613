import { createHash, createPublicKey, type KeyObject, verify as verifyEd25519 } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { failure, OncesigError } from "./errors.js";
import { deriveTaproot, verifyTaproot } from "./taproot.js";
import { classes } from "./unicode.js";

// A character's class is "x" if Unicode 15.0 lacks it. Otherwise it is how many marks
// the character ends with, counted from "a", or from "A" if they add to those before it.
let counted = 0;
const runs = [...classes.matchAll(/(\D)(\d+)/g)].map(([, kind, length]) => ({ kind, end: (counted += Number(length)) }));

const classOf = (character: string) => runs.find(({ end }) => (character.codePointAt(0) ?? 0) < end)?.kind ?? "x";

/** Returns text as gateways store it: in the NFC of Unicode 15.0, with U+034F after each 30 marks in a row. */
export function normalize(text: string): string {
  let done = "";
  let known = "";
  let marks = 0;
  for (const character of text) {
    const kind = classOf(character);
    const own = Math.max("abcd".indexOf(kind.toLowerCase()), 0);
    marks = kind < "a" ? marks + own : own;
    if (marks > 30) [known, marks] = [`${known}\u034f`, own];
    if (kind === "x") [done, known] = [done + known.normalize("NFC") + character, ""];
    else known += character;
  }
  return done + known.normalize("NFC");
}

/** What a cluster's keys lie on. Bitcoin's is secp256k1. */
export type Curve = "ed25519" | "secp256k1";

/** A key's ID is its public key. */
export function keyBytes(key: string): Buffer {
  if (!/^[0-9a-f]{64}$/i.test(key)) throw failure("invalid", "a key's ID is 64 hex digits; findKey gives it for a label", "key");
  return Buffer.from(key, "hex");
}

/** A path as docs/use/keys.md#derived-keys encodes it, with its length first. */
export function pathBytes(path: string): Buffer {
  const text = Buffer.from(normalize(path));
  return Buffer.concat([Buffer.of(text.length), text]);
}

/** Returns a path's bytes, unless gateways would refuse it. */
export function pathText(path: string): Buffer {
  const text = typeof path === "string" ? normalize(path) : "";
  if (!text || Buffer.byteLength(text) > 128 || /[\p{Cc}\p{Surrogate}]|^[\p{White_Space}\ufeff]|\p{White_Space}$/u.test(text)) {
    throw failure("invalid", "a path is 1 to 128 bytes of text, with no control character, and no space at either end", "path");
  }
  return Buffer.from(text);
}

// The last parent that was found sound. That check takes several times as long as deriving.
let lastParent: string | undefined;

/**
 * Returns the public key, in hex, under which a key's jobs with this path verify. It calls nobody. The parent
 * must be a key that `createKeys` made. It refuses a path from which other programs might derive another key.
 * An ID does not show its curve, so name the cluster's.
 */
export function deriveKey(parent: string, path: string, curve: Curve): string {
  const text = pathText(path).toString();
  checkCurveName(curve);
  if ([...path].some((character) => classOf(character) === "x") || text.split("\u034f").length !== path.split("\u034f").length) {
    throw failure("invalid", "programs may disagree on this path's key: it has a character that Unicode 15.0 lacks, or over 30 combining marks in a row", "path");
  }
  try {
    const point = curve === "ed25519" && parent !== lastParent ? ed25519.Point.fromBytes(keyBytes(parent)) : undefined;
    if (point && (point.is0() || !point.isTorsionFree())) throw new RangeError("it is outside the subgroup");
    if (point) lastParent = parent;
    return derive(parent, path, curve);
  } catch (error) {
    throw error instanceof OncesigError ? error : failure("invalid", `the parent is no public key on ${curve}; name its curve, which for Bitcoin is "secp256k1"`, "key");
  }
}

export function checkCurveName(curve: Curve) {
  if (!["ed25519", "secp256k1"].includes(curve)) throw failure("invalid", 'name the curve: "ed25519", or "secp256k1" for Bitcoin', "curve");
}

export function derive(parent: string, path: string, curve: Curve = "ed25519"): string {
  if (curve === "secp256k1") return deriveTaproot(keyBytes(parent), path);
  const { Point } = ed25519;
  const hash = createHash("sha512").update("oncesig child key v1").update(keyBytes(parent)).update(pathBytes(path)).digest();
  const tweak = Point.Fn.create(bytesToNumberLE(hash));
  return Point.fromBytes(keyBytes(parent)).add(Point.BASE.multiplyUnsafe(tweak)).toHex();
}

/** Reports whether a signature is valid under a public key in hex. */
export function verify(publicKey: string, message: Uint8Array, signature: Uint8Array, curve: Curve = "ed25519"): boolean {
  if (curve === "secp256k1") return verifyTaproot(keyBytes(publicKey), message, signature);
  return verifyEd25519(null, message, keyObject(publicKey), signature);
}

/** Is `verify` for Ed25519, on Node's pool of threads. */
export function verifyAside(publicKey: string, message: Uint8Array, signature: Uint8Array): Promise<boolean> {
  return new Promise((resolve) => verifyEd25519(null, message, keyObject(publicKey), signature, (error, valid) => resolve(!error && valid)));
}

function keyObject(publicKey: string): KeyObject {
  return createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: keyBytes(publicKey).toString("base64url") } });
}

// Plays two of four signers against internal/crypto/frost. Reads one JSON job from
// standard input and writes one JSON answer; all bytes are hex.
//
// Both bindings' tests use it: "rfc9591" runs @noble/curves' own FROST, and
// "frost3" is a second implementation of docs/design/frost3.md on noble's arithmetic.
import { readFileSync } from 'node:fs';
import { createHash } from 'node:crypto';
import { ed25519, ed25519_FROST as frost } from '@noble/curves/ed25519.js';
import { bytesToHex as hex, hexToBytes as bytes, bytesToNumberLE } from '@noble/curves/utils.js';

const { Point } = ed25519;
const { Fn } = Point;
const name = frost.Identifier.fromNumber;
const digest = (kind, ...parts) => createHash(kind).update(Buffer.concat(parts)).digest();
const hashToScalar = (...parts) => Fn.create(bytesToNumberLE(digest('sha512', ...parts)));

// rfc9591 signs for every signer whose secrets it is given, checks the shares
// of the others, and aggregates.
function rfc9591({ key, message, signers }) {
  const msg = bytes(message);
  const pub = {
    signers: { min: signers.length, max: 7 },
    commitments: [bytes(key)],
    verifyingShares: Object.fromEntries(signers.map((s) => [name(s.id), bytes(s.verification)])),
  };
  const list = signers.map((s) => ({ identifier: name(s.id), hiding: bytes(s.D), binding: bytes(s.E) }));
  const shares = signers.map((s) => {
    if (s.share) return bytes(s.share);
    const secret = { identifier: name(s.id), signingShare: bytes(s.secret) };
    return frost.signShare(secret, pub, { hiding: bytes(s.hiding), binding: bytes(s.binding) }, list, msg);
  });
  signers.forEach((s, i) => {
    if (!frost.verifyShare(pub, list, msg, name(s.id), shares[i])) throw new Error(`bad share from ${s.id}`);
  });
  const byName = Object.fromEntries(signers.map((s, i) => [name(s.id), shares[i]]));
  return { shares, signature: frost.aggregate(pub, list, msg, byName) };
}

function frost3({ key, message, signers }) {
  const sum = (field) => signers.map((s) => Point.fromHex(s[field])).reduce((p, q) => p.add(q));
  const [D, E] = [sum('D'), sum('E')];
  const b = hashToScalar(
    Buffer.from('oncesig-FROST3-ED25519-SHA512-v1'),
    Buffer.from([signers.length, ...signers.map((s) => s.id)]),
    D.toBytes(), E.toBytes(), bytes(key), digest('sha256', bytes(message)),
  );
  const R = D.add(E.multiply(b)).toBytes();
  const c = hashToScalar(R, bytes(key), bytes(message));
  const scalar = (text) => Fn.fromBytes(bytes(text));
  const lambda = (self) => signers.filter((s) => s !== self)
    .reduce((l, s) => Fn.mul(l, Fn.div(BigInt(s.id), Fn.create(BigInt(s.id - self.id)))), 1n);
  const z = signers.map((s) => s.share ? scalar(s.share)
    : Fn.create(scalar(s.hiding) + b * scalar(s.binding) + c * lambda(s) * scalar(s.secret)));
  return {
    shares: z.map((share) => Fn.toBytes(share)),
    signature: Uint8Array.from([...R, ...Fn.toBytes(z.reduce((x, y) => Fn.add(x, y)))]),
  };
}

const job = JSON.parse(readFileSync(0, 'utf8'));
const { shares, signature } = { rfc9591, frost3 }[job.binding](job);
if (!ed25519.verify(signature, bytes(job.message), bytes(job.key), { zip215: false })) {
  throw new Error('invalid signature');
}
console.log(JSON.stringify({ shares: shares.map(hex), signature: hex(signature) }));

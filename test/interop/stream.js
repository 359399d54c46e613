// Prints the proof of each batch in the vectors' stream, computed from docs/reference/api.md alone.
import * as crypto from 'node:crypto';
import { readFileSync } from 'node:fs';

const { manifest, private: own, public: ownPublic, stream } = JSON.parse(readFileSync(process.argv[2], 'utf8'));
const hex = (text) => Buffer.from(text, 'hex');
const base64 = (text = '') => Buffer.from(text, 'base64');
const join = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const sha256 = (...parts) => crypto.createHash('sha256').update(join(...parts)).digest();
const uint = (bits, value = 0) => hex(BigInt(value).toString(16).padStart(bits / 4, '0'));
const f = (x) => join(uint(8, Buffer.byteLength(x)), x);
const g = (x = '') => join(uint(32, Buffer.byteLength(x)), x);

const origin = hex(manifest.origin);
const node = hex(manifest.coordinators.find(({ number }) => number === stream.coordinator).approval);
const jwk = (x) => ({ kty: 'OKP', crv: 'X25519', x: x.toString('base64url') });
const shared = crypto.diffieHellman({
  privateKey: crypto.createPrivateKey({ format: 'jwk', key: { ...jwk(hex(ownPublic)), d: hex(own).toString('base64url') } }),
  publicKey: crypto.createPublicKey({ format: 'jwk', key: jwk(node) }),
});
const secret = crypto.createHmac('sha256', origin).update(join(f('approval tag v1'), f(shared), f(hex(ownPublic)), f(node))).digest();

function call(c) {
  const more = c.call_id || c.try || c.approval ? [uint(64, c.call_id), uint(32, c.try), g(base64(c.approval))] : [];
  const kind = (c.lookup ? 1 : 0) + (more.length ? 128 : 0);
  return join(uint(8, kind), g(c.request_id), g(c.key), g(c.path), g(base64(c.tags)), g(base64(c.message)), ...more);
}
const calls = (list) => sha256('calls', ...list.map(call));

stream.batches.forEach(({ batch: { calls: asked = [] } }, i) => {
  const digest = sha256('oncesig1 misc', origin, sha256(calls(asked), uint(64, i + 1), hex(stream.challenge)), 'batch proof');
  console.log(crypto.createCipheriv('aes-256-cbc', secret, Buffer.alloc(16)).setAutoPadding(false).update(digest).subarray(16).toString('hex'));
});

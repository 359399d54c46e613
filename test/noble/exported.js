// Signs with exported keys in @noble/curves' own FROST. Its arguments are a message and the share files
// of enough holders, and it prints one signature for each key, in hex.
import { readFileSync } from 'node:fs';
import { ed25519_FROST as frost } from '@noble/curves/ed25519.js';
import { bytesToHex as hex, hexToBytes as bytes } from '@noble/curves/utils.js';

const [text, ...paths] = process.argv.slice(2);
const message = Buffer.from(text);
const files = paths.map((path) => readFileSync(path, 'utf8').trim().split('\n').map((line) => JSON.parse(line)));

files[0].forEach((key, i) => {
  const verifying = Object.entries(key.verifying_shares).map(([holder, point]) => [holder, bytes(point)]);
  const pub = {
    signers: { min: key.min_signers, max: verifying.length },
    commitments: [bytes(key.verifying_key)],
    verifyingShares: Object.fromEntries(verifying),
  };
  const secrets = files.map((lines) => ({ identifier: lines[i].identifier, signingShare: bytes(lines[i].signing_share) }));
  const rounds = secrets.map((secret) => frost.commit(secret));
  const list = rounds.map((round) => round.commitments);
  const shares = secrets.map((secret, j) => [secret.identifier, frost.signShare(secret, pub, rounds[j].nonces, list, message)]);
  console.log(hex(frost.aggregate(pub, list, message, Object.fromEntries(shares))));
});

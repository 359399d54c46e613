// Plays another FROST deployment, whose keys are to be imported.
//
//   node split.js DIR T N FIRST COUNT
//
// @noble/curves splits the keys "old-FIRST" and on, T-of-N. Each holder's shares go to DIR/holderI.jsonl,
// in the format of docs/operate/moving-keys.md#importing-keys. The whole keys go to DIR/whole, 32 bytes each, for tests to search for.
import { writeFileSync } from 'node:fs';
import { ed25519_FROST as frost } from '@noble/curves/ed25519.js';
import { bytesToHex as hex } from '@noble/curves/utils.js';

const [dir, ...numbers] = process.argv.slice(2);
const [min, max, first, count] = numbers.map(Number);
const files = Array.from({ length: max }, () => []);
const whole = [];

for (let i = first; i < first + count; i++) {
  const secret = frost.utils.randomScalar();
  whole.push(Buffer.from(secret));
  const dealt = frost.trustedDealer({ min, max }, undefined, secret);
  const verifying = Object.entries(dealt.public.verifyingShares).map(([id, point]) => [id, hex(point)]);
  files.forEach((lines, holder) => {
    const { identifier, signingShare } = dealt.secretShares[frost.Identifier.fromNumber(holder + 1)];
    lines.push(JSON.stringify({
      label: `old-${i}`,
      verifying_key: hex(dealt.public.commitments[0]),
      min_signers: min,
      identifier,
      signing_share: hex(signingShare),
      verifying_shares: Object.fromEntries(verifying),
    }) + '\n');
  });
}

files.forEach((lines, holder) => writeFileSync(`${dir}/holder${holder + 1}.jsonl`, lines.join('')));
writeFileSync(`${dir}/whole`, Buffer.concat(whole));

// A second implementation of docs/use/keys.md#derived-keys, on @noble/curves.
//
//   node derive.js PARENT PATH...   prints each child's ID
import { createHash } from 'node:crypto';
import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToNumberLE } from '@noble/curves/utils.js';

const { Point } = ed25519;
const [parent, ...paths] = process.argv.slice(2);
for (const path of paths.map((text) => Buffer.from(text.normalize('NFC')))) {
  const input = Buffer.concat([Buffer.from('oncesig child key v1'), Buffer.from(parent, 'hex'), Buffer.of(path.length), path]);
  const tweak = Point.Fn.create(bytesToNumberLE(createHash('sha512').update(input).digest()));
  console.log(Point.fromHex(parent).add(Point.BASE.multiply(tweak)).toHex());
}

// Drives the TypeScript example's approvals, compiled into the folder argv[2].
//
//   approvals.js DIR vectors FILE     prints what it computes for each vector
//   approvals.js DIR stamp ROOT       prints the current stamp
//   approvals.js DIR calls ROOT KEY   makes each kind of call, and prints the signatures
import { readFileSync } from 'node:fs';

const [dir, mode, ...args] = process.argv.slice(2);
const { Tagger } = await import(`${dir}/approval.js`);
const load = (file) => JSON.parse(readFileSync(file, 'utf8'));

if (mode === 'vectors') {
  const { root, manifest, seconds, calls, client, approver_root: second } = load(args[0]);
  const tagger = new Tagger(root, manifest);
  for (const vector of calls) {
    const call = { ...vector, message: Buffer.from(vector.message, 'hex') };
    if (vector.approval) call.approval = new Tagger(second, manifest).approve(client, call);
    console.log(tagger.tags(call).toString('hex'), tagger.authorization([call], seconds, Buffer.from(vector.random, 'hex')));
  }
} else {
  const [root, key] = args;
  const tagger = new Tagger(root, load(process.env.ONCESIG_MANIFEST_JSON));
  const tags = (call) => tagger.tags(call).toString('base64');
  const json = (call) => ({ ...call, message: call.message.toString('base64'), tags: tags(call) });
  const send = async (path, calls, body) => {
    for (;;) {
      const response = await fetch(process.env.ONCESIG_URL + path, {
        method: body ? 'POST' : 'GET',
        headers: { Authorization: tagger.authorization(calls) },
        body: JSON.stringify(body),
      });
      const reply = await response.json();
      const refusal = response.ok ? reply.results?.find((result) => result.refusal)?.refusal : reply;
      if (!refusal) return reply;
      if (refusal.code !== 'retry') throw new Error(`${path}: ${JSON.stringify(refusal)}`);
    }
  };
  const { stamp } = await send('/v1/stamp', []);
  if (mode === 'stamp') {
    process.stdout.write(stamp);
    process.exit();
  }
  const plain = { request_id: `${stamp}.plain/é`, key, message: Buffer.from('pay 5') };
  const child = { request_id: `${stamp}.child`, key, path: 'Zoe\u0308', message: Buffer.alloc(0) };
  const lookup = { request_id: plain.request_id };
  const batch = await send('/v1/sign/batch', [plain, child], { requests: [json(plain), json(child)] });
  const found = await send(`/v1/requests/${encodeURIComponent(lookup.request_id)}?tags=${encodeURIComponent(tags(lookup))}`, [lookup]);
  console.log(...[...batch.results, found].map((reply) => reply.signature));
}

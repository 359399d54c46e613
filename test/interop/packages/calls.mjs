// Makes every call of the installed package, and prints the signatures of a key and of its child.
import assert from "node:assert/strict";
import * as oncesig from "oncesig";

const urls = process.env.ONCESIG_URL;
const client = new oncesig.Client({ urls, token: process.env.ONCESIG_TOKEN });
const [key, other] = await client.createKeys(["a+b é", "other"]);
assert.deepEqual(await client.findKey("a+b é"), key);
await assert.rejects(client.findKey("nobody's"), oncesig.UnknownKey);
await assert.rejects(client.findKey(undefined), oncesig.Invalid);
const listed = [];
for await (const one of client.listKeys()) listed.push(one.id);
assert.ok(listed.includes(key.id) && listed.includes(other.id));

const job = { job: "payout/é 1", key: key.id, message: Buffer.from("pay 5") };
const signature = await client.sign(job);
assert.deepEqual(await client.lookup(job), signature);
assert.deepEqual(await client.cancel(job), { outcome: "signed", signature });
await assert.rejects(client.sign({ ...job, job: undefined }), oncesig.Invalid);
await assert.rejects(client.sign({ ...job, job: null }), oncesig.Invalid);
await assert.rejects(new oncesig.Client({ urls, token: "wrong" }).sign(job), oncesig.Denied);
await assert.rejects(new oncesig.Client({ urls, token: process.env.ONCESIG_TOKEN, jobSpace: "other" }).sign(job), oncesig.WrongJobSpace);

const unsent = { ...job, job: "unsent by TypeScript" };
await assert.rejects(client.lookup(unsent), oncesig.NotFound);
assert.deepEqual(await client.cancel(unsent), { outcome: "never_signed" });
await assert.rejects(client.sign(unsent), oncesig.Cancelled);

const child = { job: "child", key: key.id, path: "Zoe\u0308+1", message: Buffer.alloc(0) };
const large = Array.from({ length: 6 }, (_, i) => ({ job: `large ${i}`, key: key.id, message: Buffer.alloc(65532 + i) }));
const [ofChild, conflict, ...rest] = await client.signBatch([child, { ...job, key: other.id }, ...large]);
assert.ok(oncesig.verify(await client.derivedKey(key.id, child.path), child.message, ofChild));
assert.deepEqual([conflict, ...rest].map((result) => result.code), ["id_conflict", ...Array(5), "invalid"]);
const crowd = [...Array(6).fill(job), child, { ...job, key: other.id }, unsent, { ...job, job: "\ud83d" }, large[5], job];
const results = await Promise.all(crowd.map((one) => client.sign(one).catch((error) => error.code)));
assert.deepEqual(results, [...Array(6).fill(signature), ofChild, "id_conflict", "cancelled", "invalid", "invalid", signature]);
const jobsOf = async (filter) => {
  const jobs = [];
  for await (const one of client.listJobs(filter)) jobs.push(one);
  return jobs;
};
const [listedChild, ...more] = await jobsOf({ key: key.id, path: child.path, since: new Date(0) });
assert.deepEqual([listedChild.job, listedChild.outcome, listedChild.signature, more], ["child", "signed", ofChild, []]);
await client.signBatch(Array.from({ length: 501 }, (_, i) => ({ job: `paged ${i}`, key: other.id, message: job.message })));
assert.equal(new Set((await jobsOf({ key: other.id })).map((one) => one.job)).size, 501);
assert.deepEqual(await jobsOf({ until: "2020-01-31" }), []);
for (const filter of [{ key: undefined }, { key: key.id, path: null }, { since: new Date(NaN) }, { kye: key.id }]) await assert.rejects(jobsOf(filter), oncesig.Invalid);

const [suspect] = await client.createKeys(["suspect of TypeScript"]);
const [reason, targets] = ['case "17" <é> %0A; \\n', [{ key: suspect.id }, { key: suspect.id, path: "a" }, { key: key.id, path: "a" }]];
await client.freeze([targets[0]], { reason });
await assert.rejects(client.freeze(targets, { reason: "two\nlines" }), oncesig.Invalid);
const thawed = { frozen: false, inherited: false, reason: undefined };
assert.deepEqual(await client.frozen(targets), [{ frozen: true, inherited: false, reason }, { frozen: true, inherited: true, reason }, thawed]);
assert.ok((await client.findKey(suspect.label)).frozen);
await assert.rejects(client.sign({ ...job, job: suspect.label, key: suspect.id }), oncesig.Denied);
await client.thaw(targets);
assert.deepEqual(await client.frozen(targets), [thawed, thawed, thawed]);
console.log(key.id, Buffer.from(signature).toString("base64"), Buffer.from(ofChild).toString("base64"));

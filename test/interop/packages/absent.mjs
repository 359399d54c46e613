// With a party down, prints the parties that a new key lacks, and the signature of a new derived key.
import assert from "node:assert/strict";
import * as oncesig from "oncesig";

const client = new oncesig.Client({ urls: process.env.ONCESIG_URL, token: process.env.ONCESIG_TOKEN, jobSpace: process.env.ONCESIG_JOB_SPACE });
const error = await client.createKeys(["newcomer"]).catch((thrown) => thrown);
assert.match(error.message, /derived key/);
const parent = await client.findKey("other");
const job = { job: "newcomer's first", key: parent.id, path: "newcomer", message: Buffer.from("pay 5") };
const signature = await client.sign(job);
assert.ok(oncesig.verify(oncesig.deriveKey(parent.id, job.path, "ed25519"), job.message, signature));
console.log(...error.absent, Buffer.from(signature).toString("hex"));

// Signs one job, and prints its signature. Any number of workers may run the same job, and
// crash anywhere: all get one signature.
//
//   ONCESIG_URL=... ONCESIG_TOKEN=... ONCESIG_JOB_SPACE=... node dist/worker.js LABEL JOB MESSAGE
import { Client } from "oncesig";

const [label, job, message] = process.argv.slice(2);
if (message === undefined) throw new Error("usage: worker LABEL JOB MESSAGE");

const client = new Client({ urls: process.env.ONCESIG_URL ?? "", token: process.env.ONCESIG_TOKEN ?? "", jobSpace: process.env.ONCESIG_JOB_SPACE });
const key = await client.findKey(label);
const signature = await client.sign({ job, key: key.id, message: Buffer.from(message) });
console.log(Buffer.from(signature).toString("base64"));

// ask.mjs CALL NAME KEY [SPACE] makes one call about a job or a label, and prints its result.
import { Client } from "oncesig";

const [call, name, key, jobSpace] = process.argv.slice(2);
const client = new Client({ urls: process.env.ONCESIG_URL, token: process.env.ONCESIG_TOKEN, jobSpace, timeout: 500 });
const subjects = { findKey: name, createKeys: [name] };
console.log(await client[call](subjects[call] ?? { job: name, key, message: Buffer.from("pay 5") }));

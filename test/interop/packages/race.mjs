// race.mjs KEY FROM TO signs those jobs in batches, and prints each one's number and end.
import { Client } from "oncesig";

const [key, from, to] = process.argv.slice(2);
const client = new Client({ urls: process.env.ONCESIG_URL, token: process.env.ONCESIG_TOKEN });
for (let first = Number(from); first < Number(to); first += 50) {
  const jobs = Array.from({ length: 50 }, (_, i) => ({ job: `${first + i}`, key, message: Buffer.from(`pay ${first + i}`) }));
  for (const [i, end] of (await client.signBatch(jobs)).entries()) {
    if (end.code === "retry") throw end;
    console.log(jobs[i].job, end.code ?? Buffer.from(end).toString("base64"));
  }
}

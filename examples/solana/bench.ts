// Times the approver's steps: the durable count, the parser and the tags. Give it a new file's path, and a client's secret.
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import * as kit from "@solana/kit";
import { Approver } from "oncesig";
import { Ledger } from "./ledger.js";
import { addressOf, build, parse } from "./payment.js";

async function time(what: string, callers: number, step: (n: number) => unknown) {
  let done = 0;
  const end = Date.now() + 2000;
  const caller = async () => {
    while (Date.now() < end) await step(done++);
  };
  await Promise.all(Array.from({ length: callers }, caller));
  console.log(`${what}, ${callers} at once: ${Math.round(done / 2)} a second`);
}

const ledger = new Ledger(process.argv[2]);
for (const callers of [1, 300]) await time("count", callers, (n) => ledger.count(`${callers}/${n}`.padStart(44), 1n, 1n << 60n));

const anyone = () => addressOf(randomBytes(32).toString("hex"));
const message = build({ from: anyone(), to: anyone(), lamports: 1n, memo: "payout-1042", blockhash: kit.blockhash(anyone()) });
await time("parse", 1, () => parse(message));

const hex = (bytes: number) => randomBytes(bytes).toString("hex");
const parties = Array.from({ length: 7 }, (_, i) => ({ number: i + 1, approval: hex(32) }));
const [id, client, key] = [hex(32), hex(16), hex(32)];
const approver = new Approver({ secret: readFileSync(process.argv[3], "utf8"), manifest: JSON.stringify({ id, parties }), client });
await time("approve", 1, (n) => approver.approve({ job: `payout-${n}`, key, message }));

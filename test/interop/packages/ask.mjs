// Reads a question of question_test.go, prints its outcomes, and lives on until its input ends.
import { readFileSync } from "node:fs";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { Approver, Client, deriveKey, OncesigError } from "oncesig";

const q = JSON.parse((await once(createInterface(process.stdin), "line"))[0]);
const hex = (bytes) => Buffer.from(bytes).toString("hex");
const options = q.cancel ? { signal: AbortSignal.timeout(q.cancel / 1e6) } : {};
const client = () => new Client({ urls: q.urls, token: q.token, jobSpace: q.space, curve: q.curve, timeout: q.timeout / 1e6 });
const jobOf = ({ name, key, path, message }) => ({ job: name, key, path, message: Buffer.from(message) });

function outcome(result) {
  if (result instanceof OncesigError) return result.message;
  if (result instanceof Error) return result.name === "TimeoutError" ? "given up" : `foreign error ${result}`;
  return `ok ${result instanceof Uint8Array ? hex(result) : typeof result === "string" ? result : (result?.frozen ?? "")}`;
}

// Whatever a call was given is spoilt as soon as it has been made.
function spoiling(given, call) {
  const result = call(given);
  for (const item of [given].flat()) item.message?.fill(0);
  if (Array.isArray(given)) given.length = 0;
  return result;
}

async function ask() {
  switch (q.call) {
    case "derive":
      return [deriveKey(q.items[0].key, q.items[0].path, q.curve)];
    case "approve":
      return [new Approver({ secret: readFileSync(q.secret, "utf8"), manifest: q.verified, client: q.client }).approve(jobOf(q.items[0]))];
    case "findKey":
      return [await client().findKey(q.items[0].name)];
    case "createKeys":
      return spoiling(q.items.map(({ name }) => name), (labels) => client().createKeys(labels));
    case "sign":
    case "lookup":
    case "cancel": {
      const shared = client();
      return Promise.all(q.items.map((item) => spoiling(jobOf(item), (job) => shared[q.call](job, options)).catch((error) => error)));
    }
    default:
      return (await spoiling(q.items.map(jobOf), (list) => client()[q.call](list, options))) ?? [undefined];
  }
}

console.log(JSON.stringify((await ask().catch((error) => [error])).map(outcome)));

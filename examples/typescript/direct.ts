// Makes one try at signing with a client secret, and so with no gateway. It prints the signature.
// docs/use/request-ids.md says how to make, store and retry the request ID.
//
//   ONCESIG_URL=... ONCESIG_CLIENT=... ONCESIG_MANIFEST_JSON=... node dist/direct.js KEY ID MESSAGE
//
// ONCESIG_CLIENT is the client's secret file, and ONCESIG_MANIFEST_JSON is a file with the output
// of `oncesig manifest verify --json`.
import { readFileSync } from "node:fs";
import { verify } from "oncesig";
import { Tagger } from "./approval.js";

const [key, request_id, text] = process.argv.slice(2);
const { ONCESIG_URL: url, ONCESIG_CLIENT: secret, ONCESIG_MANIFEST_JSON: manifest } = process.env;
if (text === undefined) throw new Error("usage: direct KEY ID MESSAGE");
if (!url || !secret || !manifest) throw new Error("set ONCESIG_URL, ONCESIG_CLIENT and ONCESIG_MANIFEST_JSON");

const root = /^root *= *['"](\w+)['"]/m.exec(readFileSync(secret, "utf8"))?.[1] ?? "";
const tagger = new Tagger(root, JSON.parse(readFileSync(manifest, "utf8")));
const call = { key, request_id, message: Buffer.from(text) };

const response = await fetch(new URL("/v1/sign", url.split(",")[0]), {
  method: "POST",
  headers: { Authorization: tagger.authorization([call]) },
  body: JSON.stringify({ key, request_id, message_hex: call.message.toString("hex"), tags: tagger.tags(call).toString("base64") }),
  signal: AbortSignal.timeout(30_000),
});
const reply = (await response.json()) as Record<string, string>;
if (!response.ok) throw new Error(`${reply.code}: ${reply.message}`);
if (!verify(key, call.message, Buffer.from(reply.signature, "base64"))) throw new Error("invalid signature");
console.log(reply.signature);

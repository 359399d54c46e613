// Prints a Bitcoin key's child and its signature at each path. taproot.py must print the same.
import assert from "node:assert/strict";
import { Client, verify } from "oncesig";

const settings = { urls: process.env.ONCESIG_URL, token: process.env.ONCESIG_TOKEN, timeout: 60_000 };
await assert.rejects(new Client(settings).findKey("key-1"), /keys are on secp256k1/);
const client = new Client({ ...settings, curve: "secp256k1" });
const key = (await client.findKey("key-1")).id;
for (const path of process.argv.slice(2)) {
  const child = await client.derivedKey(key, path);
  const signature = await client.sign({ job: path, key, path, message: Buffer.from("pay") });
  assert(!verify(child, Buffer.from("steal"), signature, "secp256k1"));
  console.log(child, Buffer.from(signature).toString("hex"));
}

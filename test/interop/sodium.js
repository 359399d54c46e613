// Reads JSON lines of key, message and signature, and prints libsodium's verdict on each.
import { readFileSync } from "node:fs";
import sodium from "libsodium-wrappers";

await sodium.ready;
for (const line of readFileSync(0, "utf8").trim().split("\n")) {
  const { key, message, signature } = JSON.parse(line);
  console.log(sodium.crypto_sign_verify_detached(Buffer.from(signature, "base64"), Buffer.from(message, "base64"), Buffer.from(key, "hex")));
}

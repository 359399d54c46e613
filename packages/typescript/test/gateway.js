// A stand-in for a gateway, which signs with one local key.
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

const pair = generateKeyPairSync("ed25519");
export const key = Buffer.from(pair.publicKey.export({ format: "jwk" }).x, "base64url").toString("hex");
export const signatureOf = (message) => new Uint8Array(sign(null, message, pair.privateKey));
export const signed = (request) => ({ job: request.job, key: request.key, signature: Buffer.from(signatureOf(Buffer.from(request.message_hex, "hex"))).toString("base64") });
export const signAll = (body) => (body.requests ? { results: body.requests.map(signed) } : signed(body));

// A reply with a `code` is sent as a refusal, and a number as a bare status.
export async function gateway(t, answer = signAll, space = "ours") {
  const got = [];
  const server = createServer(async (request, response) => {
    const raw = await text(request).catch(() => "");
    if (request.url.startsWith("/v1/coordinator")) return response.end(JSON.stringify({ job_space: space }));
    const body = JSON.parse(raw || "{}");
    got.push({ url: request.url, bytes: Buffer.byteLength(raw), body });
    const reply = await answer(body, request, response);
    response.statusCode = typeof reply === "number" ? reply : reply.code ? 400 : 200;
    response.end(typeof reply === "number" ? "<html>" : JSON.stringify(reply));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const close = () => server.close().closeAllConnections();
  t.after(close);
  return { url: `http://127.0.0.1:${server.address().port}`, got, close };
}

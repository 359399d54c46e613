import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import * as oncesig from "../dist/index.js";
import { gateway, key, signAll, signatureOf, signed } from "./gateway.js";

const jobOf = (name) => ({ job: name, key, message: Buffer.from(name) });
const namesIn = (body) => (body.requests ?? [body]).map((request) => request.job);
const eachBy = (answer) => (body) => (body.requests ? { results: body.requests.map((r) => (answer(r).code ? { refusal: answer(r) } : answer(r))) } : answer(body));

// Returns a client whose next calls are gathered, since four are under way.
function busyClient(gateways, settings) {
  const client = new oncesig.Client({ urls: gateways.map((g) => g.url), token: "t", jobSpace: "ours", hedgeAfter: 20_000, ...settings });
  for (let i = 0; i < 4; i++) client.sign(jobOf("first")).catch(() => {});
  return client;
}
const signEach = (client, names) => Promise.all(names.map((name) => client.sign(jobOf(name)).catch((error) => error.code)));

test("calls at once share batches within the API's limits", async (t) => {
  const sound = await gateway(t);
  const names = Array.from({ length: 1100 }, (_, i) => `job-${i}`);
  assert.deepEqual(await signEach(busyClient([sound]), names), names.map((name) => signatureOf(Buffer.from(name))));
  assert.deepEqual(sound.got.flatMap(({ body }) => body.requests?.length ?? []).sort(), [1024, 76]);
});

test("a gathered call has its own answer, and waits for no other's retries", async (t) => {
  const mixed = await gateway(t, eachBy((r) => (["retry", "id_conflict"].includes(r.job) ? { code: r.job, job: r.job } : signed(r))));
  const client = busyClient([mixed], { timeout: 60_000 });
  const stop = new AbortController();
  const waiting = client.sign(jobOf("retry"), { signal: stop.signal });
  assert.deepEqual(await signEach(client, ["a", "id_conflict"]), [signatureOf(Buffer.from("a")), "id_conflict"]);
  stop.abort(new RangeError("enough"));
  await assert.rejects(waiting, RangeError);
});

test("a batch that one job spoils costs the others nothing", async (t) => {
  const strict = await gateway(t, (body) => (namesIn(body).includes("bad") ? { code: "invalid" } : signAll(body)));
  assert.deepEqual(await signEach(busyClient([strict]), ["a", "bad"]), [signatureOf(Buffer.from("a")), "invalid"]);
});

test("no gathered call returns a signature that does not verify", async (t) => {
  const lying = await gateway(t, eachBy((r) => signed({ ...r, message_hex: "00" })));
  assert.deepEqual(await signEach(busyClient([lying]), ["a", "b"]), ["bad_reply", "bad_reply"]);
});

test("gathered calls end at their timeout, and are not sent again", async (t) => {
  const busy = await gateway(t, () => ({ code: "retry" }));
  assert.deepEqual(await signEach(busyClient([busy], { timeout: 200 }), ["a", "b"]), ["retry", "retry"]);
  assert.ok(!busy.got.some(({ body }) => body.job === "a"));
});

test("a call that is given up is not sent, and a batch ends with its last caller", async (t) => {
  const seen = new EventTarget();
  const frozen = await gateway(t, async (body, _, response) => {
    if (!body.requests) return signed(body);
    seen.dispatchEvent(new CustomEvent("batch", { detail: [namesIn(body), once(response, "close")] }));
    return new Promise(() => {});
  });
  const client = busyClient([frozen]);
  const [early, late] = [new AbortController(), new AbortController()];
  const calls = Promise.allSettled([["a", early], ["b", late], ["c", late]].map(([name, { signal }]) => client.sign(jobOf(name), { signal })));
  early.abort();
  const [{ detail: [names, closed] }] = await once(seen, "batch");
  assert.deepEqual(names, ["b", "c"]);
  late.abort();
  await Promise.all([calls, closed]);
});

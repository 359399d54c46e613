import assert from "node:assert/strict";
import { test } from "node:test";
import * as oncesig from "../dist/index.js";
import { gateway, key, signAll } from "./gateway.js";

test("a call carries its job's traceparent, unless no header could", async (t) => {
  const [traceparent, seen] = [`00-${"1".repeat(32)}-${"2".repeat(16)}-01`, []];
  const { url } = await gateway(t, (body, request) => seen.push(request.headers.traceparent) && signAll(body));
  const [client, job] = [new oncesig.Client({ urls: url, token: "t", hedgeAfter: 20_000 }), { job: "a", key, message: Buffer.alloc(0) }];
  await client.lookup({ ...job, traceparent });
  await client.signBatch([job, { ...job, traceparent }]);
  await client.lookup({ ...job, traceparent: `${traceparent}\r\nHost: other` });
  assert.deepEqual(seen, [traceparent, traceparent, undefined]);
});

test("a listing that has another key's job is not believed", async (t) => {
  const { url } = await gateway(t, () => ({ jobs: [{ job: "a", ended: "2027-01-31T00:00:00Z", outcome: "signed", key, path: "8" }] }));
  const client = new oncesig.Client({ urls: url, token: "t" });
  assert.equal((await client.listJobs({ key, path: "8" }).next()).value.job, "a");
  await assert.rejects(client.listJobs({ key, path: "7" }).next(), oncesig.BadReply);
});

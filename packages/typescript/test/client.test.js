import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as kit from "@solana/kit";
import * as oncesig from "../dist/index.js";
import { derive, normalize } from "../dist/keys.js";
import { createSolanaSigner, solanaJob } from "../dist/solana.js";
import { gateway, key, signAll, signatureOf, signed } from "./gateway.js";

const job = { job: "payout-1", key, message: Buffer.from("pay 5") };
const never = () => new Promise(() => {});
// No hedge is sent, however slow the machine is.
const clientOf = (gateways, settings) => new oncesig.Client({ urls: gateways.map((g) => g.url), token: "t", hedgeAfter: 20_000, ...settings });

test("a call goes on at once after a failure, and the next begins where it ended", async (t) => {
  const [dead, busy, balancer, sound] = await Promise.all([gateway(t), gateway(t, () => ({ code: "retry" })), gateway(t, () => 502), gateway(t)]);
  dead.close();
  const client = clientOf([dead, busy, balancer, sound], { jobSpace: "ours" });
  assert.deepEqual(await client.sign(job), signatureOf(job.message));
  await client.sign(job);
  assert.deepEqual([busy, balancer, sound].map((g) => g.got.length), [1, 1, 2]);
});

test("a lookup ends at once if its job is unfinished", async (t) => {
  for (const [code, Class] of [["retry", oncesig.Retry], ["denied", oncesig.Denied]]) {
    const all = await Promise.all([gateway(t, () => 502), gateway(t, () => ({ code, job: job.job, unfinished: true })), gateway(t)]);
    await assert.rejects(clientOf(all, { jobSpace: "ours" }).lookup(job), (error) => error instanceof Class && error.unfinished);
    assert.deepEqual(all.map((g) => g.got.length), [1, 1, 0]);
  }
});

test("calls return to an earlier gateway once it serves again", async (t) => {
  let [now, down] = [0, true];
  t.mock.method(performance, "now", () => now);
  const [dead, near, far] = await Promise.all([gateway(t, () => 502), gateway(t, (body) => (down ? 502 : signed(body))), gateway(t)]);
  const client = clientOf([dead, near, far], { jobSpace: "ours" });
  for (; now <= 15_000; now += 3000, down = false) await client.sign(job);
  assert.deepEqual([dead, near, far].map((g) => g.got.length), [2, 3, 4]);
});

const { cases } = JSON.parse(readFileSync(new URL("../../routes.json", import.meta.url)));
const ways = { sign: (client) => client.sign(job).catch((error) => error), signBatch: async (client) => (await client.signBatch([job]))[0] };
const refuse = (body, code) => (body.requests ? { results: [{ refusal: { code } }] } : { code });
const manners = {
  signs: signAll,
  denies: (body) => refuse(body, "denied"),
  down: () => 502,
  slow: (body) => sleep(300, signAll(body)),
  busy: (body, tries) => (tries === 1 ? refuse(body, "retry") : signAll(body)),
};
for (const [name, steps] of Object.entries(cases)) {
  for (const [way, call] of Object.entries(ways)) {
    test(`${name} (${way})`, async (t) => {
      let [now, step] = [0, steps[0]];
      t.mock.method(performance, "now", () => now);
      const all = await Promise.all(step.gateways.map((_, i) => gateway(t, (body) => manners[step.gateways[i]](body, all[i].got.length))));
      const client = clientOf(all, steps.some((one) => "only" in one) ? {} : { hedgeAfter: 120 });
      for (step of steps) {
        now += 1000 * (step.after ?? 0);
        for (const { got } of all) got.length = 0;
        const result = await call(client);
        assert.deepEqual(result.code ?? result, step.denied ? "denied" : signatureOf(job.message));
        if ("only" in step) assert.deepEqual(all.flatMap(({ got }, i) => got.map(() => i)), [step.only]);
      }
    });
  }
}

const large = Array.from({ length: 4 }, (_, i) => ({ job: `${i}`, key, message: Buffer.alloc(60_000) }));

test("on a thin uplink, large calls are left to arrive, and few are copied", async (t) => {
  let sent; // by the time of the first reply
  const behind = await gateway(t, (body) => (sent ??= sleep(2500).then(() => behind.got.length)).then(() => signAll(body)));
  const client = clientOf([behind, behind], { hedgeAfter: 120 });
  const results = await Promise.all(Array.from({ length: 6 }, () => client.signBatch(large)));
  assert.ok(results.flat().every((result) => result instanceof Uint8Array));
  assert.ok((await sent) <= 7, `6 calls were sent ${await sent} times`);
});

test("large calls all get past frozen gateways", async (t) => {
  const busy = await gateway(t, (body) => manners.busy(body, busy.got.length));
  const client = clientOf([await gateway(t, never), await gateway(t, never), busy], { hedgeAfter: 20 });
  const results = await Promise.all(Array.from({ length: 3 }, () => client.signBatch(large)));
  assert.ok(results.flat().every((result) => result instanceof Uint8Array));
});

test("a path is normalized as gateways do it", () => {
  for (const line of readFileSync(new URL("../../normalized.jsonl", import.meta.url), "utf8").trim().split("\n")) {
    const [given, stored] = JSON.parse(line);
    assert.equal(normalize(given), stored);
  }
});

test("a slow try is left running while the next gateway is asked", async (t) => {
  const asked = new EventTarget();
  const slow = await gateway(t, (body) => once(asked, "asked").then(() => signed(body)));
  const frozen = await gateway(t, () => asked.dispatchEvent(new Event("asked")) && never());
  assert.deepEqual(await clientOf([slow, frozen], { hedgeAfter: 120 }).sign(job), signatureOf(job.message));
});

test("a burst begins a few tries at a time, and slow answers hold up no other", async (t) => {
  const all = new EventTarget();
  const opened = once(all, "sent");
  let sent = 0;
  t.mock.method(globalThis, "fetch", async (_, { body }) => {
    if (++sent === 400) all.dispatchEvent(new Event("sent"));
    await opened;
    return Response.json(signed(JSON.parse(body)));
  });
  const client = clientOf([await gateway(t)], { jobSpace: "ours", hedgeAfter: 60_000 });
  const burst = Promise.all(Array.from({ length: 400 }, (_, i) => client.lookup({ ...job, job: `job-${i}` })));
  await new Promise(setImmediate);
  assert.ok(sent <= 128, `${sent} began at once`);
  await burst;
});

test("a try is not sent once its turn has come too late", async (t) => {
  let [now, sent] = [0, 0];
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "fetch", async (_, { body }) => {
    if (sent++ === 0) now += 500;
    await new Promise(setImmediate);
    return Response.json(signed(JSON.parse(body)));
  });
  const client = clientOf([await gateway(t)], { jobSpace: "ours", timeout: 3000 });
  await client.lookup(job);
  const burst = Promise.allSettled(Array.from({ length: 100 }, () => client.lookup(job)));
  while (sent < 65) await null;
  now += 2900;
  await burst;
  assert.equal(sent, 65);
});

test("tries that their timeout cut short leave later ones more time", async (t) => {
  let [now, sent] = [0, 0];
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "fetch", async (_, { signal }) => {
    sent++;
    await once(signal, "abort");
    throw signal.reason;
  });
  const client = clientOf([await gateway(t)], { jobSpace: "ours", timeout: 1500 });
  const sentAfterQueueing = async () => {
    sent = 0;
    const burst = Promise.allSettled(Array.from({ length: 100 }, () => client.lookup(job)));
    while (sent < 64) await null;
    now += 1300;
    // Timers fire in order, so this is after the second turn and before the timeout.
    await sleep(100);
    now += 200;
    await burst;
    await new Promise(setImmediate);
    return sent - 64;
  };
  assert.deepEqual([await sentAfterQueueing(), await sentAfterQueueing()], [36, 0]);
});

test("a call that waits for its turn still ends at its timeout", async (t) => {
  t.mock.method(globalThis, "fetch", never);
  const client = clientOf([await gateway(t)], { jobSpace: "ours", timeout: 50 });
  await Promise.all(Array.from({ length: 300 }, () => assert.rejects(client.sign(job), oncesig.Retry)));
});

test("rounds slow down until the time is up, and the error names the cause", async (t) => {
  const busy = await gateway(t, () => ({ code: "retry", message: "the database is down" }));
  await assert.rejects(clientOf([busy], { hedgeAfter: 20, timeout: 1200, jobSpace: "ours" }).sign(job), (error) => {
    return error instanceof oncesig.Retry && error.message.includes("the database is down");
  });
  assert.ok(busy.got.length <= 8, `${busy.got.length} tries`);
});

test("a final refusal has its own class, and is not sent again", async (t) => {
  const classes = { id_conflict: "IdConflict", denied: "Denied", cancelled: "Cancelled", not_found: "NotFound", newer: "OncesigError" };
  for (const [code, name] of Object.entries(classes)) {
    const [first, second] = [await gateway(t, () => ({ code, field: "job", job: job.job })), await gateway(t)];
    await assert.rejects(clientOf([first, second]).sign(job), (error) => error.constructor === oncesig[name] && error.code === code && error.field === "job");
    assert.equal(second.got.length, 0);
  }
});

test("a gateway with another store is passed over, unless all have one", async (t) => {
  const refusal = { code: "wrong_job_space", job: job.job };
  const [foreign, ours] = [await gateway(t, (body) => (body.requests ? { results: [{ refusal }] } : refusal)), await gateway(t)];
  assert.deepEqual(await clientOf([foreign, ours]).signBatch([job]), [signatureOf(job.message)]);
  assert.ok((await clientOf([foreign, foreign]).signBatch([job]))[0] instanceof oncesig.WrongJobSpace);
  await assert.rejects(clientOf([foreign, foreign]).sign(job), oncesig.WrongJobSpace);
});

test("no call returns a signature that does not verify", async (t) => {
  const other = signed({ ...job, message_hex: "00" });
  const client = clientOf([await gateway(t, () => ({ ...other, outcome: "signed", results: [other] }))]);
  for (const call of ["sign", "lookup", "cancel"]) await assert.rejects(client[call](job), oncesig.BadReply);
  assert.ok((await client.signBatch([job]))[0] instanceof oncesig.BadReply);
  const parents = clientOf([await gateway(t, (body) => ({ ...signed(body), derived_key: key }))]);
  await assert.rejects(parents.sign({ ...job, path: "a" }), oncesig.BadReply);
});

test("no job goes to gateways with different stores", async (t) => {
  const [ours, theirs] = [await gateway(t), await gateway(t, signAll, "theirs")];
  await assert.rejects(clientOf([ours, theirs]).sign(job), oncesig.WrongJobSpace);
  assert.equal(ours.got.length + theirs.got.length, 0);
});

test("every job carries a job space and a name", async (t) => {
  const [ours, storeless] = [await gateway(t), await gateway(t, signAll, "")];
  await assert.rejects(clientOf([ours]).sign({ ...job, job: undefined }), oncesig.Invalid);
  await clientOf([ours]).sign(job);
  await clientOf([ours], { jobSpace: "pinned" }).signBatch([job]);
  await clientOf([storeless]).sign(job);
  assert.equal(ours.got[0].body.job, job.job);
  assert.deepEqual([ours.got[0].body, ours.got[1].body.requests[0], storeless.got[0].body].map((body) => body.job_space), ["ours", "pinned", "none"]);
});

test("a batch sends again only what got retry", async (t) => {
  const jobs = ["signed", "retry", "id_conflict"].map((name) => ({ job: name, key, message: Buffer.from(name) }));
  const first = await gateway(t, (body) => ({ results: body.requests.map((r) => (r.job === "signed" ? signed(r) : { refusal: { code: r.job, job: r.job } })) }));
  const second = await gateway(t);
  const results = await clientOf([first, second]).signBatch(jobs);
  assert.deepEqual(results.slice(0, 2), [signatureOf(jobs[0].message), signatureOf(jobs[1].message)]);
  assert.ok(results[2] instanceof oncesig.IdConflict);
  assert.deepEqual(second.got[0].body.requests.map((r) => r.job), ["retry"]);
});

test("a large batch is split within the API's limits", async (t) => {
  const sound = await gateway(t);
  const jobs = Array.from({ length: 1100 }, (_, i) => ({ job: `${i}`, key, message: Buffer.alloc(i < 1090 ? 1 : 65536, i) }));
  assert.deepEqual(await clientOf([sound]).signBatch(jobs), jobs.map((one) => signatureOf(one.message)));
  assert.ok(sound.got.every(({ bytes, body }) => bytes <= 512 << 10 && body.requests.length <= 1024));
});

test("a job that is too large costs the others nothing", async (t) => {
  const strict = await gateway(t, (body) => (JSON.stringify(body).length > 512 << 10 ? { code: "invalid" } : signAll(body)));
  const [large, next] = await clientOf([strict]).signBatch([{ job: "large", key, message: Buffer.alloc(300_000) }, job]);
  assert.ok(large instanceof oncesig.Invalid);
  assert.deepEqual(next, signatureOf(job.message));
});

test("one job's error in a batch is never another's", async (t) => {
  const odd = { crossed: { ...signed({ ...job, message_hex: "" }) }, refused: { refusal: { code: "cancelled", job: job.job } } };
  const mixed = await gateway(t, (body) => ({ results: body.requests.map((r) => odd[r.job] ?? signed(r)) }));
  const jobs = [{ key: `${key}\n` }, { job: 1n }, { path: "signed by its parent" }, { job: "crossed", message: Buffer.of() }, { job: "refused" }, {}];
  const results = await clientOf([mixed]).signBatch(jobs.map((change) => ({ ...job, ...change })));
  assert.deepEqual(results.map((result) => result.code ?? result), ["invalid", "invalid", "bad_reply", "bad_reply", "bad_reply", signatureOf(job.message)]);
  assert.equal(mixed.got[0].body.requests.length, 4);
});

test("a call copies its jobs before it returns", async (t) => {
  const client = clientOf([await gateway(t)]);
  const list = [{ ...job, message: Buffer.from(job.message) }];
  const calls = [client.sign(list[0]), client.signBatch(list)];
  list.pop().message.fill(0);
  assert.deepEqual(await Promise.all(calls), [signatureOf(job.message), [signatureOf(job.message)]]);
});

test("a message of another type is never sent as other bytes", async (t) => {
  const sound = await gateway(t);
  await assert.rejects(clientOf([sound]).sign({ ...job, message: new DataView(new ArrayBuffer(4)) }), TypeError);
  assert.equal(sound.got.length, 0);
});

test("a signal ends the wait", async (t) => {
  const stop = new AbortController();
  const frozen = await gateway(t, () => stop.abort(new RangeError("enough")) ?? never());
  await assert.rejects(clientOf([frozen]).sign(job, { signal: stop.signal }), RangeError);
});

test("keys are listed page by page, with the query encoded", async (t) => {
  const pages = await gateway(t, (_, request) => (request.url.includes("cursor") ? { keys: [{ id: "b", group: "a b" }] } : { keys: [{ id: "a", group: "a b" }], next: "+/" }));
  const ids = [];
  for await (const found of clientOf([pages]).listKeys({ group: "a b" })) ids.push(found.id);
  assert.deepEqual(ids, ["a", "b"]);
  assert.equal(pages.got[1].url, "/v1/keys?limit=500&group=a+b&cursor=%2B%2F");
});

const listed = async (client) => {
  const ids = [];
  for await (const found of client.listKeys()) ids.push(found.id);
  return ids;
};

test("a page has one try at a time, and shrinks when that is slow to fail", async (t) => {
  const began = [];
  const thin = await gateway(t, () => (began.push(performance.now()) === 1 ? sleep(2500, { code: "retry" }) : { keys: [{ id: "a" }] }));
  assert.deepEqual(await listed(clientOf([thin], { hedgeAfter: 120 })), ["a"]);
  assert.deepEqual(thin.got.map(({ url }) => url), ["/v1/keys?limit=250", "/v1/keys?limit=62"]);
  assert.ok(began[1] - began[0] > 2400);
});

test("a listing leaves a frozen gateway", async (t) => {
  const [frozen, sound] = await Promise.all([gateway(t, never), gateway(t, () => ({ keys: [{ id: "a" }] }))]);
  assert.deepEqual(await listed(clientOf([frozen, sound], { hedgeAfter: 120, timeout: 6000 })), ["a"]);
});

test("a reply that is cut at any byte sends the call on", async (t) => {
  const sound = await gateway(t);
  let cut;
  const failing = await gateway(t, (_, { socket }) => cut(socket) && never());
  for (const length of ["Content-Length: 17\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n11\r\n", "\r\n"]) {
    const reply = `HTTP/1.1 200 OK\r\n${length}{"job":"payout-1"`;
    for (let at = 0; at < reply.length; at++) {
      for (cut of [(socket) => socket.end(reply.slice(0, at)), (socket) => socket.write(reply.slice(0, at), () => socket.resetAndDestroy())]) {
        assert.deepEqual(await clientOf([failing, sound], { jobSpace: "ours" }).sign(job), signatureOf(job.message), reply.slice(0, at));
      }
    }
  }
});

test("settings are taken as people type them, or refused without showing the token", async (t) => {
  const sound = await gateway(t, (body, request) => (request.headers.authorization === "Bearer secret" ? signed(body) : { code: "denied" }));
  await new oncesig.Client({ urls: ` ${sound.url}/, `, token: "secret\n" }).sign(job);
  assert.equal(sound.got[0].url, "/v1/sign");
  for (const settings of [{ token: "secret" }, { urls: "localhost:7400", token: "secret" }, { urls: sound.url }, { urls: sound.url, token: "secret\nmore" }]) {
    assert.throws(() => new oncesig.Client(settings), (error) => error instanceof oncesig.Invalid && !error.message.includes("secret"));
  }
  await assert.rejects(clientOf([await gateway(t, () => 404)]).sign(job), /HTTP status 404/);
});

test("derived keys match the specification, whatever a gateway says", async (t) => {
  const parent = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
  assert.equal(derive(parent, "a"), "5bff0d9a7f03219219c9e49b3183ce4de97c0d56db66f1d8d634857780f177f1");
  assert.equal(derive(parent, "Zoe\u0308"), "58b06a03cdbdf9b24799e3a772e64ee30968db0d9843bea771545e294be4954e");
  await assert.rejects(clientOf([await gateway(t, () => ({ id: key }))]).derivedKey(parent, "a"), oncesig.BadReply);
  await assert.rejects(clientOf([await gateway(t, () => ({ id: derive(parent, "a"), disabled: true }))]).derivedKey(parent, "a"), oncesig.Denied);
});

test("a path with half of a surrogate pair has no key", async (t) => {
  const client = clientOf([await gateway(t, (_, { url }) => ({ id: derive(key, decodeURIComponent(url.split("=")[1])) }))]);
  await assert.rejects(client.derivedKey(key, "a\ud83d"), oncesig.Invalid);
  assert.equal(await client.derivedKey(key, "a\ud83d\ude00"), derive(key, "a\u{1f600}"));
});

test("the Solana signer signs what the library compiles, under a name that never changes", async (t) => {
  const sound = await gateway(t);
  const signer = await createSolanaSigner(clientOf([sound]), key);
  const transaction = await kit.pipe(
    kit.createTransactionMessage({ version: 0 }),
    (m) => kit.setTransactionMessageFeePayerSigner(signer, m),
    (m) => kit.setTransactionMessageLifetimeUsingBlockhash({ blockhash: kit.blockhash(signer.address), lastValidBlockHeight: 1n }, m),
    kit.signTransactionMessageWithSigners,
  );
  assert.deepEqual(transaction.signatures[signer.address], signatureOf(transaction.messageBytes));
  assert.equal(sound.got[0].body.requests[0].job, solanaJob(key, transaction.messageBytes).job);
  // Another name would give every transaction of a user who upgrades a second signature.
  assert.equal(solanaJob("AB".repeat(32), Buffer.from("m"), "e\u0308").job, "solana/04266737c6bbd51604a4351bad3e5bbd6f2e6cea230abc31183ff0844bb10c2a");
});

test("keys are derived offline as the Go SDK derives them", () => {
  for (const line of readFileSync(new URL("../../derived.jsonl", import.meta.url), "utf8").trim().split("\n")) {
    const [curve, parent, path, outcome] = JSON.parse(line);
    if (outcome.length === 64) assert.equal(oncesig.deriveKey(parent, path, curve), outcome);
    else assert.throws(() => oncesig.deriveKey(parent, path, curve), (error) => error instanceof oncesig.Invalid && error.field === outcome, line);
  }
  for (const path of [undefined, 7, "a\ud83d"]) assert.throws(() => oncesig.deriveKey(key, path, "ed25519"), oncesig.Invalid);
  for (const curve of [undefined, "bitcoin"]) assert.throws(() => oncesig.deriveKey(key, "0", curve), oncesig.Invalid);
});

const secretOf = (root) => `root = '${root}'\ncheck = '${createHmac("sha256", Buffer.from(root, "hex")).update("\x13check client secret").digest("hex").slice(0, 16)}'`;

test("an approver makes the published approvals, and refuses what it cannot read", () => {
  const vectors = JSON.parse(readFileSync(new URL("../../../api/approval-vectors.json", import.meta.url), "utf8"));
  const settings = { secret: secretOf(vectors.approver_root), manifest: JSON.stringify(vectors.manifest), client: vectors.client };
  for (const { manifest, approval, message, path, ...rest } of vectors.jobs) {
    const approver = new oncesig.Approver({ ...settings, manifest: JSON.stringify(manifest) });
    assert.equal(Buffer.from(approver.approve({ ...rest, path: path?.normalize("NFD"), message: Buffer.from(message, "hex") })).toString("hex"), approval);
  }
  for (const bad of [{ secret: "risk.secret" }, { secret: secretOf(vectors.root) }, { client: "payments" }, { manifest: "version = 1" }, { manifest: "null" }, { manifest: "{}" }]) {
    assert.throws(() => new oncesig.Approver({ ...settings, ...bad }), oncesig.Invalid);
  }
  assert.throws(() => new oncesig.Approver(settings).approve({ ...job, path: "" }), oncesig.Invalid);
});

test("an approval goes with each request to sign, and with no other", async (t) => {
  const sound = await gateway(t, (body) => ({ ...signAll(body), outcome: "signed" }));
  const [client, approved] = [clientOf([sound]), { ...job, approval: Buffer.from("yes") }];
  for (const call of ["sign", "lookup", "cancel"]) await client[call](approved);
  await client.signBatch([approved]);
  await (await createSolanaSigner(client, key, undefined, async () => approved.approval)).signMessages([{ content: job.message }]);
  assert.deepEqual(sound.got.map(({ body }) => (body.requests?.[0] ?? body).approval), ["eWVz", undefined, undefined, "eWVz", "eWVz"]);
});

test("making keys ends at once if a party is absent, unless another gateway reaches it", async (t) => {
  const absent = () => gateway(t, () => ({ code: "retry", message: "party 3", absent: [3] }));
  const sound = await gateway(t, ({ labels }) => ({ keys: [{ id: key, label: labels[0] }] }));
  assert.equal((await clientOf([await absent(), sound]).createKeys(["a"]))[0].id, key);
  for (const other of [await absent(), await gateway(t, () => 502), await gateway(t, never)]) {
    const first = await absent();
    await assert.rejects(clientOf([first, other]).createKeys(["a"]), (error) => error instanceof oncesig.Retry && error.absent[0] === 3);
    assert.ok(first.got.length <= 2);
  }
});

test("a freeze keeps its marks through its tries, and a thaw ends only what it first saw", async (t) => {
  const refusals = ["retry", "id_conflict"];
  let reads = 0;
  const sound = await gateway(t, (_, { url }) => {
    if (url === "/v1/frozen") return { states: [{ mark: `old ${++reads}`, next_mark: `new ${reads}` }] };
    return refusals.length > 0 ? { code: refusals.shift() } : { marks: ["m"] };
  });
  const client = clientOf([sound]);
  await client.freeze([{ key }], { reason: "why" });
  refusals.push("retry", "id_conflict");
  await assert.rejects(client.thaw([{ key }]), oncesig.IdConflict);
  const sent = sound.got.filter(({ url }) => url !== "/v1/frozen").map(({ body }) => [body.keys[0].next_mark ?? body.keys[0].mark, body.reason]);
  assert.deepEqual(sent, [["new 1", "why"], ["new 1", "why"], ["new 2", "why"], ["old 3", undefined], ["old 3", undefined]]);
  await assert.rejects(client.frozen([{ key }, { key, path: "a" }]), oncesig.BadReply);
  for (const targets of [[], [{ key, path: "" }], [{ key: "alice" }]]) await assert.rejects(client.freeze(targets), oncesig.Invalid);
});

test("the event loop turns between two Taproot checks", async (t) => {
  const jobs = Array.from({ length: 50 }, (_, i) => ({ ...job, job: `${i}`, key: "f9308a019258c31049344f85f89d5229b531c845836f99b08601f113bce036f9" }));
  let turns;
  t.mock.method(globalThis, "fetch", async (_, { body }) => ((turns = 0), Response.json(signAll(JSON.parse(body)))));
  let ended = false;
  void clientOf([await gateway(t)], { jobSpace: "ours", curve: "secp256k1" }).signBatch(jobs).finally(() => (ended = true));
  for (; !ended; turns++) await new Promise(setImmediate);
  assert.ok(turns >= 50, `${turns} turns`);
});

test("repeats keep to a budget, which no freeze waits for", async (t) => {
  t.mock.method(performance, "now", () => 0); // so nothing trickles in
  const [busy, other] = [await gateway(t, () => ({ code: "retry" })), await gateway(t, (body) => (body.keys ? { states: [{}] } : { code: "retry" }))];
  const client = clientOf([busy, other], { jobSpace: "ours", timeout: 1000, hedgeAfter: 10 });
  await Promise.all(Array.from({ length: 50 }, () => assert.rejects(client.lookup(job), oncesig.Retry)));
  assert.ok(busy.got.length + other.got.length <= 50 + 2 * 32 + 5, `${busy.got.length + other.got.length} tries`);
  assert.equal((await client.frozen([{ key }]))[0].frozen, false);
});

test("repeats that are answered pay for more", async (t) => {
  t.mock.method(performance, "now", () => 0);
  const client = clientOf([await gateway(t, () => ({ code: "retry" })), await gateway(t)], { jobSpace: "ours" });
  assert.deepEqual(await Promise.all(Array.from({ length: 60 }, () => client.lookup(job))), Array(60).fill(signatureOf(job.message)));
});

test("a freeze begins afresh for as long as others outdate its marks", async (t) => {
  const rivalled = await gateway(t, (_, { url }) => (url === "/v1/frozen" ? { states: [{}] } : rivalled.got.length > 12 ? { marks: [1] } : { code: "id_conflict" }));
  await clientOf([rivalled]).freeze([{ key }]);
});

test("a long list waits out the rate limit that its last batch used up", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const limited = await gateway(t, ({ labels }) => {
    if (limited.got.length !== 2) return { keys: labels.map((label) => ({ id: key, label })) };
    now += 200_000;
    return { code: "retry", message: "this client is over its limit of 2 requests a second at this gateway" };
  });
  assert.equal((await clientOf([limited]).createKeys(Array.from({ length: 1001 }, (_, i) => `${i}`))).length, 1001);
});

test("a backlog gets past gateways that refuse all", async (t) => {
  const seen = new Set();
  const back = await gateway(t, (body) => (seen.has(body.job) ? signed(body) : seen.add(body.job) && { code: "retry" }));
  const client = clientOf([back, await gateway(t, () => 502), await gateway(t, () => ({ code: "retry" }))], { jobSpace: "ours", hedgeAfter: 120 });
  // At 5 tries a second, these would take minutes.
  await Promise.all(Array.from({ length: 300 }, (_, i) => client.lookup({ ...job, job: `${i}` })));
});

test("calls that are stuck leave enough for a failover", async (t) => {
  t.mock.method(performance, "now", () => 0);
  const stuck = new AbortController();
  const second = await gateway(t, (body) => (stuck.signal.aborted ? signed(body) : { code: "retry" }));
  const client = clientOf([await gateway(t, () => ({ code: "retry" })), second], { jobSpace: "ours", hedgeAfter: 1 });
  const calls = Promise.allSettled(Array.from({ length: 8 }, () => client.lookup(job, { signal: stuck.signal })));
  await sleep(2000);
  stuck.abort();
  await calls;
  assert.deepEqual(await client.lookup(job), signatureOf(job.message));
});

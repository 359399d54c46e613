// CHANGELOG.md: "One memory clone gives no ID a second signature unless its host also splits or delays the other nodes." The project's own harness clones
// party 1, and nothing else is done to any node or link. The parties share two cores, and the load is about twice what they can sign. 800 IDs a second
// are also sent to another coordinator within 60 ms. CONTROL=1 sends only those, which is no overload. It needs eight cores.
const load = (name, rate, more) => ({ name, sessions: 100, keys: { zipf: 1.0 }, bytes: [[1, 200, 300]], rate: [[0, 100], [4, 100], [4, rate], [24, rate]], ...more });
const streams = [load("hedged", +(process.env.HEDGED ?? 800), { retries: [{ share: 1, after_ms: [0, 60], to: "other" }] }), ...(process.env.CONTROL ? [] : [load("flood", 14000)])];
fs.writeFileSync(`${dir}/w.json`, JSON.stringify({ format: 1, name: "clone", about: "One clone in an overload.", seed: 3, duration_s: 24, streams,
  cluster: { keys: 300, pool: 200000, party_cores: 2, sites: { a: ["m1", "m2", "m3"], b: ["m4", "m5"], c: ["m6", "m7"] }, rtt_ms: { "a-b": 20, "a-c": 70, "b-c": 50 } },
  faults: [{ at_s: 3, do: "clone", on: ["p1"], serves: ["c4", "c5", "c6", "c7"], for_s: 20 }],
  pass: { always: ["no_nonce_reuse", "valid", "one_signature"], answer_ms: 5000, fraction: 0.01, within_ms: 5000, serve: [{ from_s: 0, to_s: 2 }] } }));
const r = spawnSync(`${BIN}-harness`, ["run", `${dir}/w.json`], { encoding: "utf8", timeout: 200000 }), out = r.stdout + r.stderr, row = out.match(/^(PASS|FAIL) +(one_signature.*)/m);
console.log(out.split("\n").filter((l) => /different signatures|^windows|no_nonce_reuse/.test(l)).slice(-5).join("\n"));
if (!row) finish(2, `could not test: ${out.slice(-300)}`);
finish(row[1] === "FAIL" ? 1 : 0, `${row[1] === "FAIL" ? "FAULT" : "held"}: ${row[2]}`);

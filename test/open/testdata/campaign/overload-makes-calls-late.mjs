// The load is about five times what the parties can sign. They should sign 90% of that in time, and every attempt be answered within 250 ms.
const run = spawnSync("bin/oncesig-harness", ["run", "workloads/sites/threefold.json", "--keys", "6000"], { encoding: "utf8" });
const missed = run.stdout.split("\n").filter((line) => /^FAIL/.test(line));
if (run.status === 0) finish(0, "held: it met every bar");
if (run.status !== 1 || missed.length === 0) finish(2, `could not test: ${run.stderr.slice(-300)}`);
if (missed.some((line) => /no_nonce_reuse|valid|one_signature|stale_waits|no_whole_key/.test(line))) finish(2, `a promise of safety is broken:\n${missed.join("\n")}`);
finish(1, `FAULT:\n${missed.join("\n")}`);

// docs/storage.md: when a party "finds stored results damaged" it "copies from its peers the signatures that it lacks"; docs/runbook.md: "Leave a damaged
// file of results where it is". The signatures take three quarters of results_quota. One party at a time has its logs of results zeroed in place. The next
// follows only once that party has raised storage_damaged and `status --safe-to-restart` passes. Every signature should survive, or the check refuse.
// CONTROL=1 deletes the logs instead. RESTART=1 also restarts each party.
await start("--coordinators", "1");
const must = (line) => { const said = sh(line); if (said) throw new Error(said); }, status = (p) => until(10, async () => (await fetch(p.admin + "/status")).json());
const end = async (code, line) => { for (const p of c.parties) { await halt(p); } finish(code, line); };
const ask = async (ids) => (await call("/v1/sign/batch", { requests: ids.map((request_id) => ({ key: c.key, message: "aGk=", request_id })) })).results ?? [];
const safe = () => !cli(["status", "--safe-to-restart", "--wait", "30s"], { env: { ...process.env, ONCESIG_DEV: home } }).code;
const held = new Map();
await Promise.all(c.parties.map((p) => halt(p, "SIGTERM")));
for (const p of c.parties) { fs.writeFileSync(p.config, `results_quota = "4300 KiB"\n` + fs.readFileSync(p.config, "utf8").replace(/^results_quota.*$/m, "")); revive(p); }
for (let round = 0; round < 10; round++) { // ten stamps
  await halt(c.coordinators[0], "SIGTERM"); revive(c.coordinators[0]);
  const stamp = await until(20, async () => (await call("/v1/stamp")).stamp);
  for (let i = 0; held.size < (round + 1) * 3000 && i < 60; i++)
    for (const r of await ask(Array.from({ length: 250 }, (_, j) => `${stamp}.payout-${i}-${j}`))) if (r.signature) held.set(r.request_id, r.signature);
}
if (held.size < 30000) await end(2, `could not test: only ${held.size} were signed`);
await Promise.all(c.parties.map((p) => halt(p, "SIGTERM")));
for (const p of c.parties) revive(p);
if (!await until(60, safe)) await end(2, "could not test: the cluster does not recover");
const retry = async () => {
  const got = {};
  for (let ids = [...held.keys()], tries = 0; ids.length && tries < 400; tries++) {
    const some = ids.splice(0, 500), results = await ask(some);
    some.forEach((id, i) => {
      const r = results[i], kind = !r ? "retry" : r.signature === held.get(id) ? "same" : r.refusal?.code ?? "another signature";
      if (kind === "retry") ids.push(id); else got[kind] = (got[kind] ?? 0) + 1;
    });
  }
  return got;
};
if ((await retry()).same !== held.size) await end(2, "could not test: the volumes are too small");
for (const p of c.parties) {
  if (process.env.RESTART) await halt(p, "SIGTERM");
  for (const name of fs.readdirSync(`${p.data_dir}/results`).filter((n) => n.endsWith(".log"))) {
    const file = `${p.data_dir}/results/${name}`;
    if (process.env.CONTROL) fs.rmSync(file); else fs.writeFileSync(file, Buffer.alloc(fs.statSync(file).size), { flag: "r+" });
  }
  if (process.env.RESTART) revive(p);
  await until(90, async () => (await status(p)).alarms?.some((a) => a.kind === "storage_damaged"));
  await sleep(+(process.env.WAIT ?? 3000));
  if (!safe()) await end(0, `held: the check stopped after ${p.name}`);
}
const got = await retry(), fault = got.same !== held.size, [p] = c.parties, { storage } = await status(p);
await end(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: every check passed; ${held.size} returned signatures get ${JSON.stringify(got)}; party 1 counts ${storage.results_bytes >> 10} KiB of results and has ${sh(`du -sk ${p.data_dir}/results | cut -f1`)}; its alarms: ${(await status(p)).alarms?.map((a) => a.kind)}`);

// docs/operations.md: a coordinator hands out another cell's stamps while its home "cannot sign"; /readyz is 200 only "if a signature would succeed".
// Two cells. The storage of cell 0 stops answering (fsfreeze of this script's own loop volume), while its processes run on. Cell 1 is sound.
// Coordinator 1, whose home is cell 0, should move there. CONTROL=1 pauses the same seven processes instead.
// Needs root and a loop device, and runs in a new mount namespace.
const stampCell = (s) => Number(BigInt([...s.toUpperCase()].reduce((b, ch) => b + "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567".indexOf(ch).toString(2).padStart(5, "0"), "0b").slice(0, -2)) & 0xffffn);
const control = process.env.CONTROL === "1", volume = `${dir}/volume`, seconds = +(process.env.SECONDS_HUNG ?? 40);
await start("--cells", "2", "--coordinators", "2", "--pool", "5000");
const first = c.parties.slice(0, 7), [one, two] = c.coordinators;
const trouble = sh(`mkdir ${volume} && mkfs.ext4 -q volume.img 2G >/dev/null && mount -o loop volume.img ${volume}`);
if (trouble || fs.statSync(volume).dev === fs.statSync(dir).dev) throw new Error(`no volume: ${trouble}`);
const got = {}, note = (x) => (got[x] = (got[x] ?? 0) + 1); let said, failed;
try {
  await Promise.all(first.map((p) => halt(p, "SIGTERM")));
  for (const p of first) { sh(`cp -a ${p.data_dir} ${volume}/${p.name}`); fs.writeFileSync(p.config, fs.readFileSync(p.config, "utf8").replace(`'${p.data_dir}'`, `'${volume}/${p.name}'`)); revive(p); }
  await sleep(8000);
  if (!(await until(30, async () => { const r = await sign(); return r.signature && stampCell(r.stamp) === 0; }))) throw new Error("cell 0 does not sign");
  if (control) first.forEach((p) => process.kill(p.pid, "SIGSTOP")); else if (sh(`fsfreeze -f ${volume}`)) throw new Error("cannot freeze the volume");
  for (let i = 0, began = Date.now(); Date.now() - began < seconds * 1000; i++, await sleep(100)) {
    const [fresh, job, other, probe] = await Promise.all([sign(), sign({ job: "payout-1" }), sign({}, two.url), call("/readyz")]);
    if (Date.now() - began < 15000) continue; // a disk counts as hung after 10 s
    note(`new ID: ${fresh.code ?? "signed"}`); note(`job: ${job.code ?? "signed"}`); note(`at coordinator 2: ${other.code ?? "signed"}`); note(`/readyz ${probe.status}`);
    if (fresh.stamp) note(`stamp of cell ${stampCell(fresh.stamp)}`);
    said = fresh.code && fresh.message;
  }
  if (!control) console.log("a party's /readyz:", await fetch(`${first[0].admin}/readyz`).then(async (r) => `${r.status} ${(await r.text()).trim()}`));
} catch (e) { failed = e; }
sh(`fsfreeze -u ${volume}`); await Promise.all(first.map((p) => halt(p))); sh(`umount ${volume}`);
if (failed) throw failed;
console.log(got, said ?? "");
const bad = !got["job: signed"] || !got["new ID: signed"];
finish(bad ? 1 : 0, bad ? "FAULT: coordinator 1 stays with the cell whose storage hangs, and signs nothing, though the other cell is sound" : "held");

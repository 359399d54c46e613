// The file store lies on an ext4 volume, whose disk fails one write: the last of a cancel's commit. The cancel gets `retry`, and is sent again, as the manual says.
// The kernel later drops the file from its cache, as under memory pressure or at a reboot. docs/jobs.md: a cancel's "outcome never changes", and `never_signed`
// "says that no signature exists, and none will". So the job should not be signed after that answer. CONTROL=1 fails no write.
// Needs root, a new mount namespace, a loop device, strace, and a TMPDIR that honours chattr +i.
await start("--coordinators", "1");
const [gateway] = c.coordinators, store = `${dir}/volume/jobs.db`, must = (line) => { const said = sh(line); if (said) throw new Error(`${line}: ${said}`); };
await halt(gateway, "SIGTERM");
process.prependListener("uncaughtException", () => sh("chattr -i disk; umount -l volume"));
must(`truncate -s 64M disk && mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 disk && mkdir volume && mount -o loop,commit=300 disk volume && cp ${home}/jobs.db ${store} && sync -f volume`);
fs.writeFileSync(gateway.config, fs.readFileSync(gateway.config, "utf8").replace(`${home}/jobs.db`, store));
revive(gateway);
for (let i = 0; i < 5; i++) if (!await until(30, async () => (await sign({ job: `earlier-${i}` })).signature)) throw new Error("cannot sign a job");
must("sync -f volume");
// strace only slows the syncs, so that the disk can fail at a commit's last, which follows the clearing of its journal's header.
const tracer = launch(["strace", "-f", "-qq", "-p", `${gateway.pid}`, "-e", "trace=pwrite64,fdatasync", "-e", "signal=none", "-e", "inject=fdatasync:delay_enter=300000", "-P", `${store}-journal`], { stdio: ["ignore", "ignore", "pipe"] });
let trace = "", failing = false, failed = false;
tracer.stderr.on("data", (text) => {
  trace += text;
  if (!process.env.CONTROL && !failed && !failing && /, 28, 0\)/.test(trace)) { must("chattr +i disk"); failing = true; }
  if (failing && /EIO/.test(trace)) { must("chattr -i disk"); failing = false; failed = true; }
});
await sleep(1500);
const job = { job: "payout-1", key: c.key, message: "aGk=" }, first = await call("/v1/cancel", job);
await sleep(1500);
await halt(tracer, "SIGTERM"); sh("chattr -i disk");
if (!process.env.CONTROL && !failed) throw new Error(`no write failed: ${trace}`);
const outcome = await until(10, async () => (await call("/v1/cancel", job)).outcome);
sh(`sync -f volume; dd if=${store} iflag=nocache count=0; dd if=${store}-journal iflag=nocache count=0`);
const signed = await until(3, async () => (await sign(job)).signature), later = await call("/v1/cancel", job);
await halt(gateway); sh("umount volume");
const fault = outcome && outcome !== "signed" && signed;
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: the cancel gave ${first.outcome ?? first.code}, then ${outcome ?? "retry"}; the job was ${signed ? "" : "not "}signed after that, and a cancel now gives ${later.outcome ?? later.code}`);

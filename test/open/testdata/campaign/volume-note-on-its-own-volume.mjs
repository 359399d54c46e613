// In a new mount namespace. "A party whose data_dir lies on a volume does not start unless it can leave a lasting note." volume_note is set to a file in data_dir, the one place that the
// party can write. The party should refuse that, or else refuse to start later without the volume. CONTROL=1 puts the note on another disk.
await start("--coordinators", "1", "--pool", "3000");
const [p] = c.parties, run = (line) => { const said = sh(line); if (said) throw new Error(said); };
await halt(p, "SIGTERM");
run(`mv ${p.data_dir} was && mkdir ${p.data_dir} && mount -t tmpfs -o mode=700 none ${p.data_dir} && cp -a was/. ${p.data_dir}`);
fs.writeFileSync(p.config, `volume_note = "${process.env.CONTROL ? dir : p.data_dir}/volume.json"\n` + fs.readFileSync(p.config, "utf8"));
revive(p); const took = await ready(p, 15), doctor = cli(["doctor", "--config", p.config]);
await halt(p, "SIGTERM"); run(`umount ${p.data_dir}`);
if (!took) finish(/volume_note/.test(sh(`tail -2 ${p.log}`)) ? 0 : 2, `the party does not start: ${sh(`tail -1 ${p.log}`)}`);
const warned = /volume_note|remember the volume/.test(doctor.out + fs.readFileSync(p.log, "utf8"));
revive(p); const bare = await ready(p, 10);
finish(bare ? 1 : 0, bare ? `FAULT: the party took the note (${warned ? "with a" : "no"} warning in its log or doctor), and is now ready on the bare mount point, with ${fs.readdirSync(p.data_dir)}` : `held: ${sh(`tail -1 ${p.log}`)}`);

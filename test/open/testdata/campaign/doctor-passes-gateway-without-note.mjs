// Two faults of jobs.note stop every job: its directory is missing; or the note is gone, and PostgreSQL has restarted. `doctor` should say so. CONTROL=1 leaves the note alone. Needs PostgreSQL.
const pgBin = sh("ls -d /usr/lib/postgresql/*/bin | tail -1"), pgPort = PORT + 38, asUser = process.getuid() ? [] : ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"];
fs.chmodSync(dir, 0o755); fs.mkdirSync(`${dir}/pg`); fs.chmodSync(`${dir}/pg`, 0o777);
sh(`${asUser.join(" ")} ${pgBin}/initdb -N -A trust -U admin --wal-segsize=1 -D pg/d`);
const sql = (text, host = "127.0.0.1") => spawnSync(`${pgBin}/psql`, ["-qtA", "-h", host, "-p", `${pgPort}`, "-U", "admin", "postgres", "-c", text], { encoding: "utf8", timeout: 30000 }).stdout.trim();
async function postgres(name, host = "127.0.0.1", ...settings) { const server = launch([...asUser, `${pgBin}/postgres`, "-D", `${dir}/pg/${name}`, "-p", `${pgPort}`, "-k", "", "-h", host, ...settings.flatMap((s) => ["-c", s])], { cwd: dir }); if (!(await until(30, () => sql("SELECT 1", host) === "1"))) throw new Error("PostgreSQL did not start"); return server; }
const stop = (server, signal = "SIGQUIT") => { const ended = ending(server, 20000); server.kill(signal); return ended; };
const address = `host=127.0.0.1 port=${pgPort} dbname=postgres user=admin sslmode=disable`;
const CONTROL = !!process.env.CONTROL, signed = (job, g, seconds = 15) => until(seconds, async () => (await sign({ job }, g?.url)).signature), must = (got, what) => { if (!got) throw new Error(what); return got; };
async function up(g) { revive(g); must(await until(30, async () => (await sign({}, g.url)).signature), "the gateway did not come back"); }
const cause = (g) => fs.readFileSync(g.log, "utf8").split("\n").findLast((line) => line.includes("job store failed")) ?? "nothing in the log";
const doctor = (g) => cli(["doctor", "--config", g.config]).out.split("\n").filter((line) => /job/.test(line)).join(" | ");
let server = await postgres("d");
await start("--coordinators", "1", "--pool", "3000", "--postgres", address);
const [g] = c.coordinators, text = fs.readFileSync(g.config, "utf8"); let faults = 0;
must(await signed("before"), "cannot sign");
async function look(what) { await up(g); const works = await signed(what, g, 6), said = doctor(g); if (!works && !/FAIL/.test(said)) faults++; console.log(`${what}: jobs ${works ? "work" : "get retry"}; doctor: ${said}`); await halt(g, "SIGTERM"); }
await halt(g, "SIGTERM");
if (!CONTROL) fs.writeFileSync(g.config, text.replace("jobs = {", `jobs = {note = '${dir}/absent/jobs.note', `));
await look("no directory");
fs.writeFileSync(g.config, text);
if (!CONTROL) fs.rmSync(`${home}/cluster/c1.secret.jobs.note`);
await stop(server, "SIGINT"); server = await postgres("d");
await look("no note"); await stop(server);
finish(faults ? 1 : 0, faults ? `FAULT: doctor passed ${faults} of 2 gateways that sign no job` : "held");

// Each sync of PostgreSQL's disk takes 1.5 s (strace delays it), so every job gets retry. docs/jobs.md says that `doctor` says why. CONTROL=1 has no delay. Needs PostgreSQL and strace.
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
const server = await postgres("d");
await start("--coordinators", "1", "--pool", "3000", "--postgres", address);
const [g] = c.coordinators; must(await signed("before"), "cannot sign");
const pids = [server.pid, ...sh(`pgrep -P ${server.pid}`).split("\n")];
const slow = CONTROL ? null : launch(["strace", "-f", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=1500000", ...pids.flatMap((p) => ["-p", `${p}`])]);
await sleep(2000);
let refused = 0; const said = [];
for (let i = 0; i < 3; i++) { for (const n of [0, 1]) if (!(await sign({ job: `job-${i}-${n}` })).signature) refused++; said.push(doctor(g)); }
slow?.kill("SIGTERM"); await sleep(1600); await stop(server);
must(CONTROL || refused === 6, "the disk was not slow");
const fault = refused === 6 && said.some((line) => !/fail|slow/i.test(line));
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${refused} of 6 jobs were refused. doctor said:\n${said.join("\n")}\nLog: ${cause(g)}`);

// A worker lists two gateways. The second has a client secret that the policies do not name, as when it was missed in a change of secret. The first is paused for 0.3 s
// during one signBatch. Later jobs should be signed, since the first is sound. CONTROL=1 leaves the pause out. Needs packages/typescript built, and Python with nacl and urllib3.
await start("--pool", "5000");
const [first, second] = c.coordinators, urls = `${first.url},${second.url}`, pause = !process.env.CONTROL, jobSpace = (await call("/v1/coordinator")).job_space;
cli(["client", "init", "--dir", `${dir}/other`]); await halt(second, "SIGTERM");
fs.writeFileSync(second.config, fs.readFileSync(second.config, "utf8").replace(/^client = .*$/m, `client = '${dir}/other/client.secret'`)); revive(second); await ready(second, 20);
if (!(await until(10, async () => (await sign({ job: "probe" }, second.url)).code === "denied"))) throw new Error("the second gateway does not deny");
await sleep(2000);
const { Client } = await import(path.resolve("packages/typescript/dist/index.js")), client = new Client({ urls, token: c.token, jobSpace });
const job = () => ({ job: crypto.randomUUID(), key: c.key, message: Buffer.from("pay 5") }), typescript = {};
await client.sign(job());
if (pause) { process.kill(first.pid, "SIGSTOP"); setTimeout(() => process.kill(first.pid, "SIGCONT"), 300); }
await client.signBatch([job()]); await sleep(2000);
for (let i = 0; i < 100; i++, await sleep(100)) { const end = await client.sign(job()).then(() => "signed", (e) => e.code); typescript[end] = (typescript[end] ?? 0) + 1; }
const py = spawnSync("/usr/bin/python3", ["-B", "-c", `
import collections, json, oncesig, os, signal, threading, time, uuid
client, got = oncesig.Client("${urls}", "${c.token}", job_space="${jobSpace}"), collections.Counter()
job = lambda: oncesig.Job(str(uuid.uuid4()), "${c.key}", b"pay 5")
client.sign(job())
if ${+pause}: os.kill(${first.pid}, signal.SIGSTOP); threading.Timer(0.3, os.kill, [${first.pid}, signal.SIGCONT]).start()
client.sign_batch([job()]); time.sleep(2)
for _ in range(100):
    try: client.sign(job()); got["signed"] += 1
    except oncesig.OncesigError as error: got[error.code] += 1
    time.sleep(0.1)
print(json.dumps(got))`], { encoding: "utf8", env: { ...process.env, PYTHONPATH: path.resolve("packages/python") } });
if (py.status) throw new Error(py.stderr);
if (!(await until(3, async () => (await sign({ job: "direct" }, first.url)).signature))) finish(2, "could not test: the first gateway signs no job");
const python = JSON.parse(py.stdout), fault = !(typescript.signed > 50 && python.signed > 50);
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: 2 to 12 s after the batch, ${JSON.stringify({ typescript, python })}`);

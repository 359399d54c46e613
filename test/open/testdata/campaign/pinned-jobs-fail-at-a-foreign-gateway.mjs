// docs/api.md: on `wrong_job_space`, "use another" gateway. docs/sdk.md: a job space makes the SDK "use only gateways that have it". A worker has its job space set,
// and lists two gateways. The second is right. The first has another namespace, or no job store yet. Each client must sign its jobs at the second.
// CONTROL=1 leaves the first gateway right too. Needs packages/typescript built, and Python 3.11 with nacl and urllib3.
await start();
const [first] = c.coordinators, urls = c.coordinators.map((k) => k.url), { job_space } = await call("/v1/coordinator"), text = fs.readFileSync(first.config, "utf8"), got = {};
const { Client } = await import(path.resolve("packages/typescript/dist/index.js"));
const python = `
import sys, oncesig
client = oncesig.Client(sys.argv[1], sys.argv[2], job_space=sys.argv[3])
for i in range(3):
    try: client.sign(oncesig.Job(f"python {sys.argv[5]} {i}", sys.argv[4], b"hi")); print("signed")
    except oncesig.OncesigError as error: print(error.code)`;
for (const [has, config] of [["another namespace", text.replace("namespace = 'dev'", "namespace = 'other'")], ["no store", text.replace(/^(namespace|jobs) = .*\n/gm, "")]]) {
  await halt(first, "SIGTERM"); fs.writeFileSync(first.config, process.env.CONTROL ? text : config); revive(first);
  if (!(await ready(first, 20))) throw new Error("the first gateway did not start");
  const client = new Client({ urls, token: c.token, jobSpace: job_space }), ends = (got[has] = { command: [], typescript: [] });
  for (let i = 0; i < 3; i++) {
    const r = cli(["sign", "--url", urls.join(), "--job-space", job_space, "--job", `go ${has} ${i}`, "--key", c.key, "-m", "hi"], { env: { ...process.env, ONCESIG_TOKEN: c.token } });
    ends.command.push(r.code ? /invalid|retry|wrong_job_space|$/.exec(r.out)[0] || r.out : "signed");
    ends.typescript.push(await client.sign({ job: `ts ${has} ${i}`, key: c.key, message: Buffer.from("hi") }).then(() => "signed", (error) => error.code));
  }
  const r = spawnSync("/usr/bin/python3", ["-B", "-c", python, urls.join(), c.token, job_space, c.key, has], { encoding: "utf8", env: { ...process.env, PYTHONPATH: path.resolve("packages/python") } });
  if (r.status) throw new Error(r.stderr);
  ends.python = r.stdout.trim().split("\n");
}
const fault = Object.values(got).flatMap(Object.values).flat().some((end) => end !== "signed");
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${JSON.stringify(got)}`);

// docs/derived-keys.md: with a path that has over 30 marks in a row, or a character that Unicode 15.0 lacks, "you can still sign and verify". The command signs a job
// with each such path. Both packages must then give that signature. CONTROL=1 uses 30 marks, and an assigned letter. Needs packages/typescript built, and Python with nacl and urllib3.
await start("--coordinators", "1");
const url = c.coordinators[0].url, { Client } = await import(path.resolve("packages/typescript/dist/index.js")), client = new Client({ urls: url, token: c.token }), got = {};
const n = process.env.CONTROL ? 30 : 31, paths = { accents: "x" + "\u0301".repeat(n), hangul: "user/" + "\u3160".repeat(n), unicode16: process.env.CONTROL ? "a\u0307" : "\u{105d2}\u0307" };
const python = `
import sys, oncesig
try: print(oncesig.Client(sys.argv[1], sys.argv[2]).sign(oncesig.Job(sys.argv[3], sys.argv[4], b"hi", sys.argv[5])) and "signed")
except oncesig.OncesigError as error: print(error.code)`;
for (const [job, child] of Object.entries(paths)) {
  const made = cli(["sign", "--url", url, "--job", job, "--key", c.key, "--path", child, "-m", "hi"], { env: { ...process.env, ONCESIG_TOKEN: c.token } });
  const py = spawnSync("/usr/bin/python3", ["-B", "-X", "utf8", "-c", python, url, c.token, job, c.key, child], { encoding: "utf8", env: { ...process.env, PYTHONPATH: path.resolve("packages/python") } });
  if (made.code || py.status) throw new Error(made.out + py.stderr);
  got[job] = { typescript: await client.sign({ job, key: c.key, path: child, message: Buffer.from("hi") }).then(() => "signed", (error) => error.code), python: py.stdout.trim() };
}
const fault = Object.values(got).flatMap(Object.values).some((end) => end !== "signed");
finish(fault ? 1 : 0, `${fault ? "FAULT" : "held"}: ${JSON.stringify(got)}`);

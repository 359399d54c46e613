// docs/jobs.md: "Gateways on one machine may share an embedded store", "in a directory that each gateway may write". The file and its directory belong to one gateway's user, and to
// the other's own group (chown a:b). The second gets the first job. Both must sign jobs. CONTROL=1 puts the owner in that group too. Needs root and setpriv.
await start("--coordinators", "2");
const store = `${dir}/store/jobs.db`, users = [61001, 61002], said = sh(`mkdir store && cp ${BIN} oncesig && chmod 755 . oncesig dev`);
const id = /[a-z2-7]{26}/.exec(cli(["jobs", "init", "--file", store]).out)?.[0];
if (said || !id || sh("chown -R 61001:61002 store && chmod 770 store && chmod 660 store/*")) throw new Error(`no store: ${said}`);
for (const [i, g] of [...c.coordinators.entries()].reverse()) { // each gets its own copy of its other files
  await halt(g, "SIGTERM");
  const own = `${dir}/g${i}`, config = g.config.replace(home, own);
  sh(`cp -r dev ${own}`);
  fs.writeFileSync(config, fs.readFileSync(g.config, "utf8").replace(`${home}/jobs.db`, store).replaceAll(home, own).replace(/(id = ["'])[a-z2-7]{26}/, `$1${id}`));
  sh(`chown -R ${users[i]} ${own}`);
  g.argv = ["setpriv", `--reuid=${users[i]}`, `--regid=${users[i]}`, process.env.CONTROL ? "--groups=61002" : "--clear-groups", `${dir}/oncesig`, ...g.argv.slice(1, -1), config];
  revive(g, { cwd: dir });
  if (!(await until(20, async () => (await sign({}, g.url)).signature))) throw new Error(`a gateway did not start: ${sh(`tail -3 ${g.log}`)}`);
}
const [owner, member] = c.coordinators;
if (!(await until(10, async () => (await sign({ job: "first" }, member.url)).signature))) throw new Error("cannot sign a job");
const signed = await until(10, async () => (await sign({ job: "second" }, owner.url)).signature);
finish(signed ? 0 : 1, signed ? `held: both gateways sign jobs\n${sh("ls -ln store")}` : `FAULT: for 10 s the file's owner signed no job\n${sh(`grep 'job store' ${owner.log} | tail -1; ls -ln store`)}`);

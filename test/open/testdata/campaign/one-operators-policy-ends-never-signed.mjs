// All seven parties are up. One operator has disabled a key, which the other six still sign with.
// IDs that nobody has sent are looked up and cancelled. CONTROL=1 has that operator disable another key. HOW=deny has it take the groups from the client instead.
const CONTROL = process.env.CONTROL === "1", got = {};
let last = "", n = 0;
const note = (what, r) => { const w = r.in_doubt ? `in_doubt{${r.unheard ?? ""}}` : r.outcome ?? r.code ?? "signature"; (got[what] ??= {})[w] = (got[what][w] ?? 0) + 1; if (r.code === "retry") last = r.message; return w; };
const unsent = async () => ({ key: c.key, message: "aGk=", request_id: `${(await call("/v1/stamp")).stamp}.id-${n++}` });
await start("--pool", "3000");
const as = ["--manifest", c.manifest, "--admin-key", `${home}/cluster/p7.admin`, "--policy", `${home}/cluster/p7.policy`];
const name = /name = ["'](.*)["']/.exec(fs.readFileSync(as.at(-1), "utf8"))?.[1];
const r = cli(["policy", ...(process.env.HOW === "deny" ? ["revoke-client", name] : ["disable-key", CONTROL ? (await call("/v1/keys")).keys.find((k) => k.id !== c.key).id : c.key, "--offline"]), ...as]);
if (r.code) throw new Error(r.out + fs.readFileSync(as.at(-1), "utf8"));
await sleep(3000);
for (const end = Date.now() + 35000; Date.now() < end; await sleep(500)) await Promise.all([
  sign().then((r) => note("sign", r)),
  unsent().then(async (r) => { note("lookup", await call("/v1/lookup", r)); note("cancel", await call("/v1/cancel", r)); note("cancel again", await call("/v1/cancel", r)); note("sign after cancel", await call("/v1/sign", r)); })]);
if (!got.sign.signature) throw new Error("the cluster does not sign");
const held = got.lookup.not_found && got["cancel again"].never_signed;
finish(held ? 0 : 1, `${held ? "held" : "FAULT"}: for 35 s, IDs that were never sent, each of the newest stamp, got ${JSON.stringify(got)} ${last}`);

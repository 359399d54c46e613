// Each party is stopped for 70 ms in every 100. The cluster signs 5,000 a second, and the load then rises to 9,000. It should not sign fewer than before. CONTROL=1 offers 9,000 from before the stalls.
import http from "node:http";
import { Worker } from "node:worker_threads";
const agent = new http.Agent({ keepAlive: true }), clock = () => performance.now() / 1000, env = (k, d) => (process.env[k] === undefined ? d : +process.env[k]);
const post = (url, body) => new Promise((done) => {
  const q = http.request(url, { method: "POST", agent, timeout: 3000, headers: { authorization: `Bearer ${c.token}` } }, (r) => {
    let text = ""; r.on("data", (d) => (text += d)).on("end", () => done(JSON.parse(text))).on("error", () => done({ code: "no_connection" }));
  }).on("timeout", () => { done({ code: "no_answer" }); q.destroy(); }).on("error", () => done({ code: "no_connection" }));
  q.end(JSON.stringify(body));
});
let serial = 0, zero = 0;
// An open load: a batch every `every` ms. Nothing is repeated.
function load(o) {
  const s = { via: c.coordinators[0], every: 10, message: "aGk=", on: true, rows: [], why: {}, ...o }; let owed = 0, last = clock();
  zero ||= last;
  (async () => { while (s.on) { s.stamp = (await call("/v1/stamp", null, s.via.url, 500)).stamp ?? s.stamp; await sleep(300); } })();
  (async () => { for (; s.on; await sleep(s.every)) {
    const at = clock(); owed += Math.min(at - last, s.every / 1000 + 0.05) * s.rate; last = at;
    for (let n; (n = Math.min(Math.floor(owed), s.most ?? 1000)) > 0; owed -= n) {
      if (!s.stamp) continue;
      const requests = Array.from({ length: n }, () => ({ key: c.key, message: s.message, ...(s.jobs ? { job: `j${serial++}` } : { request_id: `${s.stamp}.n${serial++}` }), ...s.more?.() }));
      post(s.via.url + (s.route ?? "/v1/sign/batch"), s.route ? requests[0] : { requests }).then((r) => {
        const row = (s.rows[Math.floor(at - zero)] ??= { ok: 0, late: 0, refused: 0, ms: [] }), ms = (clock() - at) * 1000; row.ms.push(ms);
        requests.forEach((q, i) => { const a = r.results?.[i] ?? r, no = a.refusal ?? a; s.each?.(q, a);
          if (a.signature || a.outcome) row[ms > 250 ? "late" : "ok"]++; else { row.refused++; const w = `${no.code}: ${no.message?.replace(/[0-9,]/g, "").slice(0, 28)}`; s.why[w] = (s.why[w] ?? 0) + 1; } });
      });
    }
  } })();
  return s;
}
const second = () => Math.floor(clock() - zero), at = (t) => sleep(Math.max(0, (zero + t - clock()) * 1000));
function sum(s, from, to) { const t = { ok: 0, late: 0, refused: 0, ms: [] }; for (const r of s.rows.slice(from, to)) if (r) { t.ok += r.ok; t.late += r.late; t.refused += r.refused; t.ms.push(...r.ms); }
  t.ms.sort((a, b) => a - b); t.all = t.ok + t.late + t.refused; t.text = `${t.ok} in time, ${t.late} late, ${t.refused} refused (median ${t.ms[t.ms.length >> 1]?.toFixed()} ms, worst ${t.ms.at(-1)?.toFixed()})`; return t; }
await start("--coordinators", "1", "--pool", "100000"); await sleep(3000);
const s = load({ rate: process.env.CONTROL ? 9000 : 100 }); await at(2);
if (env("OFF", 70)) new Worker(`const { pids, off, step, period } = require("worker_threads").workerData, stopped = [], nap = new Int32Array(new SharedArrayBuffer(4));
  for (;; Atomics.wait(nap, 0, 0, 1)) pids.forEach((pid, i) => { const stop = (performance.now() + i * step) % period < off;
    if (stop !== stopped[i]) try { process.kill(pid, (stopped[i] = stop) ? "SIGSTOP" : "SIGCONT"); } catch {} });`,
{ eval: true, execArgv: [], workerData: { pids: c.parties.map((p) => p.pid), off: env("OFF", 70), step: env("STEP", 29), period: env("PERIOD", 100) } });
await at(4); if (!process.env.CONTROL) s.rate = 5000; await at(12); s.rate = 9000; await at(36); s.on = false; await sleep(1500);
const signed = s.rows.map((r) => r.ok + r.late).slice(6, 36), low = signed.filter((n) => n < 2500).length;
finish(low > 3 ? 1 : 0, `${low > 3 ? "FAULT" : "held"}: ${low} seconds with under 2,500 signed; by second, from 6 s: ${signed}`);

# Vault's API, and one call for one job

**Stands in part.** Vault's calls get a new ID each only at a gateway with no [job store](jobs-at-the-gateway.md). `SignJob` now also [gives up an ID in doubt](jobs-in-doubt.md).

The first two sections were written after the work, from the code, its tests and its commits (4285c69, 888e54d). Their
alternatives were weighed and not built.

## Transit

Without oncesig, our user would run Vault's Transit engine, whose clients exist in every language. So a gateway serves
the Ed25519 part of that API, and `test/interop` compares each reply's shape with a real Vault's.

The two disagree on retries. Vault's signatures are deterministic and its calls have no ID. Ours are randomised, and an ID is
what makes a retry safe.

| An ID for a Transit call | Outcome |
|---|---|
| A hash of the key and message | It repeats only while one stamp is open, so it would seem to work and then fail under a fault. |
| A header of our own | A caller who can add one can use the JSON API. |
| **A new one for each call** | A retry gets a second valid signature. No nonce is at risk, and the manual says so first. |

Vault ignores parameters that it does not know. We refuse them by name: with `prehashed` or `context` ignored, a caller
would get a valid signature on something else than it meant.

## SignJob

A job that must have one signature needs three things done in order: store the ID before sending it, replace it only after
`outcome_unknown`, and store the signature before using it. Each user would have written that, and a mistake shows only after a crash.

`SignJob` does it over one operation, a compare-and-swap that returns the state afterwards. A lock or a lease for each job would
need a clock, and a worker that stalls past its lease would sign again. Taking the caller's transaction would be wrong too, since
the ID must be committed before it is sent.

The price is two commits for a new job, and one for a job that is done. `BenchmarkJobs` in `test/interop` has PostgreSQL 15 with its
defaults and 16 connections, on the same disk as the seven parties.

| Mean time; calls a second (one run, load average 68) | One worker | 256 workers |
|---|---|---|
| `Sign` with a new ID | 3.1 ms | 18 ms; 14,200 |
| `SignJob` | 6.3 ms | 67 ms; 3,760 |
| `SignJob` for a job that is done, all on one row | 1.2 ms | 260 ms; 980 |

So the database sets the rate, at an eighth of the peak here. A first run, at load 108 and with `database/sql`'s default of two idle
connections, gave 8.6 and 13.4 ms, and only 430 jobs a second. More would need commits shared among jobs, which a `JobStore` may do and ours does not.

## Labels that a gateway has not seen

A batch of 1,024 took 31 ms, but 197 if its labels were new to the gateway. Each label was a question to all seven parties, 64 at a time.

| Way | Outcome |
|---|---|
| More questions at once | Not tried. A party takes 512 from a coordinator, for all clients, and it is still 14,000 messages. |
| List the whole group | Not tried. It costs by the group's size, which may be a million. |
| **One question for the batch** (`FindAll`) | Built. |

Its answer needs the same four matching parties as any other. It leaves out whatever is unknown, hidden or still unsettled, and
those labels are asked for alone as before, so each gets its own refusal and costs the others nothing.

`BenchmarkLabels` now gives 43 ms for 1,000 new labels and 37 for known ones, at load 68; and 68 and 50 at load 108.

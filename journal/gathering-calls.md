# The packages gather concurrent calls

**Stands.** The code is `gather.ts` and `_gather.py`, in `packages/`.

## The problem

One process filled its core at about 1,000 single calls a second in TypeScript, and 300 in Python. A request costs it 2 to 4 ms at a low rate, and a job within a batch about a tenth of that.

## The rule

While fewer than four calls to `sign` are under way, the next goes by itself at once. Otherwise it joins a batch that leaves 5 ms after its first job came, or 10 in Python. Each caller has its answer when that comes, and waits for no other's retries. A job that is called `invalid` or gets a bad reply in company goes again by itself, since the fault may be another's.

`AsyncClient` joins the same batches. Its other calls run the blocking client's code in threads, so the rules for moving between gateways exist once.

## Figures

`bench/packages/rates.sh`, with 250-byte messages, random names, a thousand uneven keys and PostgreSQL in RAM. Old and new took three turns of 10 s, at a raised priority, on 32 cores with a load of 50 to 65. CPU is the caller's, for a call, with the benchmark's own.

| A second | Before: in 250 ms | CPU, µs | After: in 250 ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| TypeScript, 100 | 100% | 4,332 to 4,688 | 100% | 29 to 49 | 3,984 to 4,736 |
| TypeScript, 3,000 | 0.2 to 0.5% | 692 to 738, with most unsent | 100% | 55 to 69 | 356 to 405 |
| TypeScript, 8,000 | | | 100% | 121 to 169 | 242 to 252 |
| 256 Python threads, 100 | 100% | 2,109 to 3,097 | 100% | 26 to 34 | 2,420 to 2,995 |
| 256 Python threads, 1,000 | 1.4 to 2.1% | 4,628 to 5,960 | 100% | 52 to 104 | 657 to 837 |
| asyncio, 3,000 | | | 100% | 124 to 197 | 272 to 311 |

In single runs, TypeScript kept 93% at 10,000 a second, asyncio 38% at 4,000, and threads 66% at 1,500. An earlier run of asyncio at 3,000 kept 96%, so that rate has little slack. **Threads do not reach 3,000,** since each call switches threads about twelve times. Python's floor is libsodium's 65 µs to verify.

## What each change gained

| Change | Without it | With it |
|---|---|---|
| TypeScript verifies a batch's signatures on Node's pool, at 5,000 a second | 30 and 36% in time | 100%, for 45% more CPU |
| Each Python caller verifies its own, with asyncio at 3,000 | 640 and 646 µs; 1 and 4% in time | 310 and 311 µs; 96 and 100% |
| [One wake of the loop for a batch](gathering-calls-one-wake.patch), at 2,500. Not kept: it ties a client to one loop. | 324 µs | 291 µs |

Our wrong guess was that Python's cost lay in JSON and futures, which take 10 µs. It lay in the GIL: the thread that verified a batch gave that up at each signature, and had to win it back. Verifying the whole batch before waking anyone changed little.

We weighed a queue with a bounded number of batches under way. It would need deadlines of its own, and jobs that get `retry` for long would hold its places. The room for repeats already bounds an overload, so nothing waits here for longer than one gathering.

## Tests

Nine faults were planted by hand, such as no verifying and a gatherer that a fork inherits. Each failed a test. Three tests of TypeScript's turns now use `lookup`, since a burst of `sign` no longer makes many tries.

# Run the gate's jobs side by side

**Stands.** The code is in `test/gate`.

## The problem

Three of four submissions in a row were refused, two by a test that failed now and then and one by a lint error. `.ci/run` took 55 minutes at 40d7f10b, so nobody ran it twice. It was a list of steps, and by estimate used under a quarter of 32 cores. The attacks, the decks and the safety workloads alone took ten minutes on a core and a half. It also stopped at its first failure.

## What was chosen

`test/gate` builds everything once and then runs two queues. Jobs that keep real time hold cores of their own. The rest run at the lowest priority on all cores, and so get what the first leave idle, which is about 45%.

All figures are from one 32-core virtual machine. Unless a row says that it was quiet, other builds and clusters shared it, at a load average of 150 to 400. CPU-seconds are then up to twice a quiet core's.

| Change | By itself |
|---|---|
| One job for each clustered test, in its own network namespace | Ports cannot clash, and no package waits for its slowest test. 521 such jobs. |
| One race pass, with the detector in the tests and the nodes | One pass of the clustered tests fewer |
| The clustered tests run the binary that ships | No build in each package, and `make build`'s flags are now tested |
| Every planted break behind a switch in one set of binaries | 613 breaks in 77 s and 1,150 CPU-s, builds included, against an estimated 2,700 CPU-s |
| A temporary directory in memory for each real-time job | See below |
| A list of our own for the buffers of UDP reads | Two tests with race-built nodes took 48 CPU-s, against 79 |
| No detector in the libraries' field arithmetic | Two tests of keys took 29 CPU-s, against 44 |
| `GORACE=atexit_sleep_ms=0` when listing tests | The wait between the builds and the first job fell from 110 s to about 30 |

## Runs

All of these shared the machine.

| Run | Took | CPU-s | Failed |
|---|---|---|---|
| On a shared disk; stopped early | | | 10 of about 120 jobs: a lint error, and nine that were starved of disk or cores |
| The real-time jobs, each on a tmpfs | 1,002 s | 12,900 | 1 of 688: under the detector, the harness's own handshakes starved its links |
| Whole | 1,362 s | 26,600 | 1 of 868: a planted break no longer compiled |
| Whole; stopped once its real-time jobs had ended | | | `make succession`, on a new fault in the product: the record of an earlier epoch's policy stopped a change |
| Whole; stopped when one job was left | 1,428 s | | The timing cases. `jitter`'s pinned seed no longer missed its bar, and the search for another goes one seed at a time. |

No job failed twice for a cause that had been mended.

A build with planted faults failed each of the 14 jobs that they were aimed at: the linter, the portable vet, generated code, a unit test, a data race, the timing cases, the breaks, a clustered test, the demo, the install, a deck, the workload, an attack and a safety workload. A test that did not compile stopped the gate after its builds. No fault was aimed at the storms.

A second reader, also a model, compared the gate with the old one. Tests went from 1,595 to 1,822 and planted breaks from 599 to 696. The 19 tests and 21 breaks that are gone were renamed, or went with the timers and ranks that they tested. Two things are easier than before: most clusters meet no real sync, and the detector does not see the libraries' arithmetic.

## What failed, and wrong guesses

- **Cores are not enough.** The first run gave each job cores and a network, and left the disk shared. Syncs took up to 725 ms, the parties rightly said "the disk is slow", and nine of the first 120 jobs failed. With a tmpfs for each job, 1 of 688 failed. The demo, the install and `make succession` set no tight bound, and stay on the real disk with the tests of `host/disk`. So do the campaign's timed runs.
- **We blamed our curve code for the cost of the race pass.** Its kernels were already `go:norace`. A profile of idle nodes showed 45% in making and collecting the megabyte that each UDP read borrows: under the detector a `sync.Pool` drops a quarter of what it is given.
- **`nice` does nothing between sessions** on a kernel with autogroups. The gate's own jobs share a session, so its two queues work. Load from another terminal competes on equal terms.
- **The timing cases cost 7,800 CPU-s, not the 3,600 that one seed on four cores predicted.** They are mostly AVX-512 arithmetic, which runs at about half speed when every core is busy. They are over a quarter of the gate.
- **A break that does not compile now fails all the others,** since they share a build. The compiler's message names it. `make check` sees only that a break's text still applies.
- A break in a function that calls `recover`, or in a declaration, cannot go behind the switch. Each of those few gets a build of its own.

## Making it cheaper

New features brought the gate to 1,061 jobs, 1,558 s and 38,200 CPU-s. Fifteen minutes of 32 cores are 28,800. The real-time jobs alone held about 31,000 core-seconds, so both queues had to shrink.

| Job | CPU-s before | After | What changed |
|---|---|---|---|
| One seed of the timing cases | 831 | 430 | Arithmetic is reused, and the referee has one map for requests where it had four |
| The simulator's other tests | 898 | 608 | The same |
| `race internal/keys` | 2,106 | 898 | No calls of the detector in the vector kernels |
| `race internal/testing/sim` | 864 | 379 | The same |
| `breaks` | 2,390 | 1,623 | Reused arithmetic, and a test ends at its first failed subtest |

Each is one run. The first column is from a whole gate, and the second from these jobs alone on 16 cores, which flatters it.

- **`go:norace` had not kept the detector out of the kernels.** The atomic load that steers the compiler became a tracked atomic, and each constant a pointer check. Vector multiplication was 19 to 51% of three profiles. Other builds' kernels did not change.
- **A race-built cluster now gets three cores.** Three tests under load took 108 s and 310 CPU-s on three, beside the old build's 116 s and 434 on four.
- **`curve.Memoize` wraps the back ends,** so the code that signs needed no seam after all. Five processes compute each group commitment. Half of a case's nonces are made before its fault, and most cases of a seed share those. So each seed is a job. The traces of 16 storms and two timing cases were the same with and without it. A first memo found almost no nonces, since each case pushed out the last one's; entries that have been reused are now kept apart.
- **Packing.** A queue starts the first job that fits, and the storms come last, on every core. Test binaries are listed side by side, and linked without debugging information. The second queue uses `SCHED_IDLE` in place of `nice`. These were not timed one by one.
- **`make test`** took 359 s from an empty cache on four cores of a busy machine, and 562 s on two. Without `go test`'s own vet, which `make check` covers, it took 286 s on four of a quieter one. It needs 1.3 GB.

The lists of jobs before and after differ only in the ten timing jobs, and in new tests. Planted faults failed the storms, a timing seed, `make check-packages` and `make succession`.

| Tried | Gain |
|---|---|
| `GOGC=800` | 2 to 4% in two packages. Collection is 4% of a timing case. |
| Huge pages for the heap | 2% of three timing cases |
| `GODEBUG=asyncpreemptoff=1` | None |
| The memo in the storms | None in 40 seeds, so they run without it, and show the plain back ends at work. Their profile is flat, but for 17% in making nonces. |

## Not taken

| Option | Why not |
|---|---|
| GNU `parallel`, or `make -j` | Neither hands a job particular cores, and the jobs come from the lists of the test binaries |
| Fake arithmetic in the timing cases | The referee could no longer check shares |
| Leave our curve package out of the detector | It would miss a job that reads a batch's buffer while a step writes it |
| Fewer seeds, or the race pass only before a release | The gate was to lose nothing |
| Run a failed job again | It would hide the faults that [flaky tests](flaky-tests.md) have shown to be the product's |

## The jobs

| Jobs | What they run |
|---|---|
| `release`, `race`, `portable` | Every test, three times: on the binary that ships, under the race detector, and without vector code. The last two leave out the long simulations. |
| `release timing` | 29 simulated cases of load and faults, each of which must meet its bar on ten seeds |
| `storms` | The simulator's seeds 1 to 5,000 |
| `breaks`, `control`, `races` | Every [planted break](../CONTRIBUTING.md#testing), every [attack](../CONTRIBUTING.md#attacks), and two safety workloads at a twentieth of the peak |
| `deck`, `workload ci` | A minute of each of six [decks](../CONTRIBUTING.md#the-independent-checker), and one workload with every kind of fault |
| The rest | `make check`, `make check-packages`, `make test`, `make demo`, the [operators' drills](../CONTRIBUTING.md#operators-drills), and whether generated code is current |

A job that keeps real time gets cores, a network namespace and a temporary directory in memory, all its own. The demo, the install, `make succession` and the tests of `internal/host/disk` use the real disk. The other jobs run at the lowest priority on whatever is idle. A new package is taken to keep real time until `test/gate/gate.go` lists it as `timeless`.

The campaign's `jobs among memory clones` judges times, and missed them on four shared cores. It needs 4.2, and passed on 16 quiet ones, so it is now among the timed jobs.

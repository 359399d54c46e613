# The harness stalls single threads, to imitate a shared host

**Stands.** The collapse on real hosts is reproduced only in part.

A workload fell to 12% on a host that withheld about 7% of the CPU, though `shared-hosts` passes with 10%. That workload stops whole nodes and spares the harness. A real host stops one core, with whatever lock its thread holds, and the harness's cores too.

| Option | Outcome |
|---|---|
| A spinner of real-time priority on each core | Argued. The kernel sees it, and moves the thread to an idle core, which it cannot do when a host takes the core. |
| Stop the harness's two processes as well | Argued. The whole network would stop at once, and no thread would wait for another. |
| **Stop each thread by itself, with `ptrace`** | `oncesig-harness withhold`. It wraps any command, so also an earlier release's harness. It takes no capacity from a full machine, and does not slow the disk. |

`run --machine-cores` confines each party and its coordinator to a few cores. Seven of four take 28, and we had 24, so these runs have three or two. The harness is not confined.

## Runs

Each is one run at the peak on 24 cores, with AVX-512. The nodes are those of `da91c571` unless the row says otherwise. Stalls are a tenth of each thread's time, and up to 20 ms long. `machines-lose-power` had callers at sites, and ended 6 to 8 s after the first return. The runs with stalls had 20,000 keys.

| Load | Stalls | Cores a machine | Slowest sync, ms | Cores that the host withheld | Worst 10 s, % |
|---|---|---|---|---|---|
| `three-down`, 20 s | Yes | All | 12 | 0.1 | 99.98 |
| `machines-lose-power` | No | All | 3 | 0.1 | 99.6 |
| | Yes | 3 | In memory | 0.2 | 92.7 |
| | Yes | 3 | **498** | 0.3 | **0.2** |
| With [rarer collections](party-garbage.md) | No | 2 | In memory | 1.7 | **41.8** |
| With those and the new limit, at `e2453b30` | No | 2 | In memory | 1.0 | 85.0 |
| `peak`, on 12 cores | No | All | **422** | 0.0 | **3.3** |

## What they show

**Stalls alone caused no collapse.** They raise the median from 113 ms to 158, so calls on far lanes are late. They also set off needless hedges, and 584 IDs ended in doubt. The five that we read had their shares from one lane and were sent to a second, just before two members of both lost power.

**A slow disk did, twice.** Other work had filled the shared disk. Delay then adds work: on `peak` a signature cost 5.3 V, against 2.75 for 0.8.0 beside it, whose disk was quick while it ran. Publications grew to 1,470 bytes a signature, and inquiries and their answers to 900. A real host's tenants share disks as well as cores, so this may be what `shared-hosts` lacks. We have not shown that.

**So did a return to starved machines.** Two cores carry the failure itself, with 98 to 99% in time. When the three came back, the survivors signed 19,000 to 26,000 a second for 6 s, and calls waited longest for receipts. With the new limit that lasted 2 s.

**A wrong guess:** the return burns every reserve, so we blamed refill. In the last run it took 0.06 of a survivor's cores, before the return and after it. Inquiries tripled, checks grew by a third and writing doubled, but over those four seconds a survivor used only 1.3 of its two cores. What holds it up is not traced.

# What a quiet cluster spends below the protocol

**Stands.** The code is in `internal/peers/presence` and `internal/host/datagram`.

## The problem

At 1,000 signatures a second, a signature cost about six times what it does at the peak. The aim was 0.6 of 40d7f10b's CPU there, with no worse a p99. **The changes here give about 7%, which is a small part of that.**

Figures are from 8 or 16 cores of a shared Intel guest, where V was about 110 µs, on loopback, in runs of 12 s with 2,000 keys. The builds of a comparison ran at the same time on the same cores, each as its own cluster.
Equal work then agrees to about 1%.

## The count

Seven coordinators make 400 batches a second, of 2.5 signatures. For each signature the nodes sent 14 packets and switched threads 18.6 times.

| Work, before | Share of the CPU |
|---|---|
| The disk | 18% |
| Curve arithmetic on those tiny batches | 18% |
| The protocol's steps | 13% |
| The scheduler | 11% |
| The links' bookkeeping | 8% |
| System calls that send and receive | 7% |
| The public API | 5% |
| Seals and marks | 4.5% |
| The loop and the turn | 4% |
| The codec; heartbeats and ticks | 3% each |

Outside the arithmetic and the kernel's switch and wake, no function took over 1.3%. One that only returns a field of a cipher took 0.4%, which is about one cache miss for each call.
So a packet's cost, about 45 µs over both ends with its wake, is that of touching cold code and data. Only fewer packets and fewer objects lower it.

## Each change by itself

| Change | Count, each second | CPU at 1,000 a second |
|---|---|---|
| Results under 4 KB go on the urgent connection. An acknowledgement falls due no sooner than 31 ms, so the next batch carries it. | Lone acknowledgements from about 2,000 to 450 | With the next row, about -1% |
| An idle connection sends a keep-alive every 5 s, while the urgent one shows a sound path | Keep-alives from 250 to 95 | |
| Messages that lie whole in one packet have no marks | | -1.6%; and -0.9% at 15,000 a second |
| Those three together, by whole profiles | | -4.5% |
| Sockets and links are found without maps, the warmest read buffer is used first, and a lone datagram takes `sendto` | | -0.6 and -1.5% |
| Parties beat keenly to one another only while both sign | 630 fewer packets, by count | -1.3 and -1.3% |

The last two rows left the p99 at 27 to 28 ms. With almost no load, in the seconds after a start, the nodes send 3,600 packets a second. Of those, 2,200 are heartbeats and 1,100 acknowledge them.

### Why a whole packet needs no marks

[Marks](tcp.md#clones-packets) keep a host from joining two clones' packets into a message that neither sent. A message inside one packet is already covered by that packet's seal.
What remains is to know where it begins: the middle of one clone's long message holds bytes that a client chose, and must not be read as frames.
So the sealed header says that a packet holds only whole frames, and the receiver refuses such a packet in the middle of a message. All other frames keep their marks. The sealing itself is unchanged.

## Not kept

| Attempt | Measured | Why not |
|---|---|---|
| The heap in huge pages, by `MADV_COLLAPSE` | -5% in one pair, with the program's text too | [As before](cpu.md#what-was-not-kept), a call took up to 3 ms, during which whatever touches that page waits |
| Batches 24 ms apart under a light load | Not built. By count it saves a third of the batches, and so about a quarter of the CPU. | It adds 8 ms to a p99 of 27 |
| A heartbeat rides only when its promise is nearly due | Not built. By count 1,500 fewer, and no packet: under 1% | A third as many samples of the round trip |
| Handshakes take turns with the loop | Not built. When three machines returned, handshakes took each surviving node 27 ms of CPU in all, and dialing 6 ms. | That is too little to make a call late, and strangers could fill the queue ahead of peers |

## What is left

With the changes to the log, the arithmetic and the messages that were made beside these, three runs in turns on eight cores cost 1,607, 1,592 and 1,584 µs a signature, against 1,979, 2,031 and 1,932 at 40d7f10b.
**That is 0.80, which misses the aim.** The p99 was 25 ms, against 27, 26 and 60.

The cost follows the number of batches, and the p99 fixes that: each coordinator must send every 16 ms. Fewer coordinators for a light load would save more than all of the above.

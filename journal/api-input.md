# The public API: input, limits and the cost of a call

**Stands.** The code is in `internal/node/apiserver`.

## An empty value is not an absent one

A worker whose request ID was an unset variable signed anew on each try, and an empty group made a second key. Protobuf libraries do not send an empty
plain string at all, so looking for one on the wire would have helped only clients that encode by hand or by reflection. The request ID and the groups became
`optional` instead. Old binaries and old stubs work as before. Go source that fills in the generated structs must now give pointers, which the compiler says.

## Half-sent input must not end a stream

A stream's input cannot be refused without ending it, and it shared its caller's room with bodies that were slow to arrive. A second pool would have
raised the worst case of memory, and left stuck streams able to end sound ones. So other calls leave an eighth of the room to streams, and among a caller's
streams the one that has been stuck the longest makes way.

The limit of 16 streams on a connection is gone. Proxies fill a connection to the 512 that it announces, and each stream is charged to its caller anyway.

## A planned stop

A stopping stream could count the tries that it has yet to hear about, but tries are abandoned before they are answered, and by later tries elsewhere, so the count
drifts. It listens for half a second after its last such answer instead.

## The cost of a call

`BenchmarkAPI` measures the server alone, with a token, without TLS, and with a signer that costs nothing. Times are medians of four runs in turns, on a machine with a load average near 100.
Runs of one build differ by up to 20%, so trust the counts more than the times.

| Change | Load | Allocations | Bytes | us a call |
|---|---|---|---|---|
| Before | JSON, 4,000/s | 47.8 | 4,424 | 72.7 |
| A request's head is parsed once for all who send the same bytes | | 34.7 | 3,297 | 65.8 |
| A signature's reply is written without reflection, sorting or formatting the date | | 34.3 | 3,134 | 60.5 |
| The commonest fields are set without reflection | | 25.6 | 2,812 | 59.2 |
| Before | stream, 30,000/s | 6.3 | 1,502 | 7.5 |
| Frames are joined without clearing a megabyte | | 6.4 | 1,498 | 6.7 |
| Batches, answers and a proof's hashing use their memory again | | 5.2 | 1,100 | 6.7 |

The last change is aimed at tags, proofs and acknowledgements, which this benchmark does not send. In a gateway's profile on separate machines, decoding and proofs took 10% of its CPU, and 19% in an
overload. Its gain in time is not measured. Remembering heads gains nothing where each request has a header of its own, such as a client credential or a trace ID.

About 40% of a JSON call is its one read and one write. A stream's message still passes through gRPC's reader and writer, each a goroutine of its own; only a server of our own for HTTP/2 would remove those.

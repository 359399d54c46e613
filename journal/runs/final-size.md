# The size of 0.8.0

The aim was fewer lines than at `5ab77c87`, leaving Taproot out. **It is missed by about 6,000.**

These are the lines of Go that ship, as `test/size` counts them: no tests, no generated files, and nothing of `internal/testing`.

| Layer | `5ab77c87` | 0.8.0 | Change |
|---|---|---|---|
| `client` | 3,521 | 3,980 | +459 |
| `internal/base` | 1,141 | 1,446 | +305 |
| `internal/caller` | 3,940 | 3,611 | -329 |
| `internal/coordinator` | 12,623 | 12,715 | +92 |
| `internal/crypto` | 7,696 | 9,723 | +2,027 |
| `internal/host` | 9,440 | 9,587 | +147 |
| `internal/keys` | 18,483 | 18,861 | +378 |
| `internal/node` | 17,541 | 18,937 | +1,396 |
| `internal/ops` | 13,526 | 14,764 | +1,238 |
| `internal/party` | 20,628 | 21,871 | +1,243 |
| `internal/peers` | 1,819 | 2,417 | +598 |
| `internal/protocol` | 4,199 | 4,561 | +362 |
| `internal/safety` | 1,164 | 1,164 | +0 |
| `internal/trust` | 5,604 | 6,011 | +407 |
| **All** | **121,325** | **129,648** | **+8,323** |

Taproot added 2,588 lines when it was merged, and 236 of those went with its AVX2 field. That leaves about 127,300 without it. Only the caller's layer shrank, since votes need no tries.

The manual's words are [counted elsewhere](../shorter-manual.md). The gate took 1,380 s on 29 cores at `26e121f4`, against an aim of 900 s.

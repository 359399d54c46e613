# A client's call has one span of time, and its batches take turns

**Stands.** It is rule 46.

## The problem

Model testers found eight ways in which a client did more or less than it was asked. Each step of a call had a timeout of its own, which began when the step did. So a cancelled thaw went on, a queued call waited eight timeouts, and a batch that kept getting `retry` hid all those behind it. Most had been fixed once, in one client.

## What was chosen

- **A span** is made with the call, and every step gets it. It ends at the deadline or when the caller goes.
- **Batches take turns.** In its turn a batch goes round the gateways once. Those that got `retry` have another when all have had theirs.
- **The deadline** is the timeout for each batch, but a call also ends after one timeout without getting further. A gateway's `retry` counts as further only in a batch's first turn.
- **One table,** `test/interop/calls_test.go`, runs on real clusters against the Go SDK, the command, TypeScript and both Python clients.

## What lost

All of these were argued, and not built.

| Option | Why not |
|---|---|
| One plain deadline, with batches in sequence | A stuck first batch uses it up. The Go SDK had this bug, which its tester had used as the control. |
| The timeout times the batches, and no more | With a cell down, a freeze of 60,000 keys would say so after an hour. |
| Start the next batch at the last one's first reply, and let each repeat by itself | 120 batches would repeat at once, where a party allows a coordinator four. |
| End a turn when every gateway has been sent a try | A large batch at the second gateway would be abandoned after 120 ms, at every turn. |
| Begin an `AsyncClient` call's time when it is made | A program that makes 10,000 coroutines and feeds them through its own semaphore would time out. Input is copied then, and time runs from the first `await`. |
| Demand the curve in `deriveKey` | It breaks every Ed25519 caller, to close one key in 16 at paths that have no address. |

A turn waits for a frozen gateway's try, so with one frozen and a cell down, each batch of a freeze takes 9 s.

## Whose denial is final

Jobs trust the gateway that served last. Request IDs are shared among several at once, so there the Go SDK trusts any that has signed within a second of the latest. An answer about keys or status earns no trust, since a gateway with an old secret gives some of those.

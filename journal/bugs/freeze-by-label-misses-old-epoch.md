# While a successor is down, `keys freeze LABEL` freezes nothing

**Found by** a model tester, on real processes.

It gets `retry`, and the old epoch goes on signing. By ID, or through `/v1/freeze`, the freeze holds.

**Cause.** The command finds a label in the newest epoch alone.

An ID that was given as an argument failed too, since the command looks up its group. So did a token, at a gateway that had moved.

**Fix.** `keys freeze` looks in each living epoch, with that epoch's tags and vouchers, and goes on past a key that gets `retry`. A gateway lets an earlier epoch show one key to that command, if it cannot sign in the newest. No other call of a client with its own secret takes an earlier epoch's word about a key, or a broken old epoch could mislead it. At first [every token's did](old-epoch-calls-disabled-key-enabled.md).

**Cost.** The command freezes nothing until each key that only the successor has has timed out: the first after `--timeout`, and the others after 3 s each.

**Test.** `TestNeitherALabelNorANewKeyKeepsAFreezeFromTheOldEpoch` in `test/e2e`.

State: fixed

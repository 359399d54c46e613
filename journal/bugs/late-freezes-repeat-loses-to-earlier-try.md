# A late freeze's repeat lost to an earlier try, which came back after the thaw

**Found by** a model tester.

It came from [the deadline of one second](freeze-refused-after-over-a-second.md), and no release had it. A freeze got `retry` at two distant gateways, succeeded at the first, and was thawed. The second's try then froze the key again.

**Cause.** The repeat stored a spare record whose mark was only one above the first try's. It was that low so that a late copy would lose.

**Fix.** The spare is dated to the last moment at which its repeat can come, so it outranks the tries in between. Nobody is shown its mark before the repeat, so no earlier thaw names it.

The parties now stop a late copy. A gateway sends the bearer's marks along with each record, and a party keeps the record out if a key has been frozen and thawed since. That also stops a slow try that read the states before the thaw.

No fix without state was found: a request has nothing that tells a repeat from a new freeze, and one round trip cannot both certify and store a new mark. To store nothing after a refusal would leave a key signing until its caller came back.

**Cost.** Such a mark is up to 11 s ahead of the clock. Until the clock catches up, that key's further marks go by count, so the clock neither [orders their tries](repeated-freeze-returns-after-thaw.md) nor [guards them across a restore](restore-thaws-later-freeze.md). A party that has missed the thaw still takes a late copy's spare in those seconds, and the key then ends frozen.

**Test.** `TestARepeatOutranksTriesAtOtherGatewaysAndNoneOutlivesTheThaw` in `internal/node/apiserver`, and `TestACertifiedFreezeIsKeptOutOnceItsBearersMarkIsOutdated` in `internal/party/freezes`.

**Since replaced.** A call about freezes now [waits for its answer](../waiting-for-freezes.md), and no spare record is made. The first of those tests went with it.

State: fixed

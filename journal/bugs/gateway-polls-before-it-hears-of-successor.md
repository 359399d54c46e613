# A gateway that was down through a handover polls before it hears of the successor

**Found by** a model tester, on real processes. The gateway starts with the old manifest, on a stale copy of a store that a gateway of the successor alone has used. In five runs of eight it made a mark that stopped the sound store, and in one of those it said `never_signed` of a signed job.

**Cause,** by reading. The old parties answer its first poll before it has fetched the successor's manifest from them, so `missesSuccessor` knows of none. `Witness.Refresh` then trusts that poll.

**Left to try.** Poll only the parties whose listed manifests the `Teller` has, and ask `missesSuccessor` again when a poll ends. It was found too late to test that.

**Test**, expected to fail: `test/open/testdata/campaign/gateway-polls-before-it-hears-of-successor.mjs`.

State: open

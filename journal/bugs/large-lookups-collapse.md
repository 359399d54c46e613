# Steady lookups of large messages filled a thin link with answers that came too late

**Found by** a model tester. It was left over from [an earlier fix](large-lookups-silence-parties.md).

**How it showed.** Behind 30 Mbit/s, 64 callers looked up messages of 64 KiB for 15 s. Only 10 to 20 were found, 6 to 10% of requests to sign were refused, and a single lookup worked again only 15 s later.

**Cause.** The coordinator fetched 32 at a time whatever the link, and gave a place up when its time had passed, though the message was still queued. The next place went to a lookup that was about to expire.

**Fix.** A fetch that takes over 208 ms beyond the round trip halves the places, and a quick one adds a place. A lookup with under 250 ms left gets one only if none is in use. Then 285 were found, no request to sign was refused, and lookups worked as soon as the load ended. That is one run, and only a third of the link's bytes were of use. We did not trace the rest.

**Tried.** Taking one place for each slow fetch still left requests to sign refused. With both times at 250 ms, 156 were found.

**Test.** `TestLookupsOfLargeMessagesThatOverloadALinkAreStillFound` in `internal/testing/sim`.

State: fixed

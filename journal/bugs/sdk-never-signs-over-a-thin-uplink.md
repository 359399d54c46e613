# On a thin uplink, 32 large calls make the Go SDK fill the link with repeats, and sign almost none

**Found by** a model tester.

**Steps.** A proxy limits a caller's uplink to 5 Mbit/s, with no loss. Call `Sign` for 32 messages of 60 KB at once, with a timeout of 40 s.

**Result.** One was signed. The SDK sent 25 MB for 1.9 MB of messages, and kept the link full for all 40 s. About 20 calls ended with "it was signed, but too few parties are known to have stored the signature", and the rest with "no answer". 2,000 messages of 1 KB did end, in one run, but took 36 s.

**Cause.** 

**Test.** `sdk-never-signs-over-a-thin-uplink.mjs`, for `test/open/run`.

State: open

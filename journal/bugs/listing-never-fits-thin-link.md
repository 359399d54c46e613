# A listing of 10,000 keys failed at a coordinator behind a thin link

**Found by** a model tester.

**How it showed.** With labels of 100 bytes, `keys list` took 3.9 s of the 5 that it may when the coordinator had 25 Mbit/s, and failed at 10 Mbit/s.

**Cause.** It asked for 10,000 keys at once, and each of seven parties sends the whole page.

**Fix.** `keys list` and `AllKeys` begin with 1,000 keys, and double that only while pages take under 250 ms. The case at 10 Mbit/s then ended in 21 s. The coordinator cannot split a page itself, since the client's tags cover its size. A caller that names a size must still choose one that its links can carry.

**Cost.** A long listing takes a few more round trips.

**Test.** `TestAllKeysComeOverALinkThatIsTooSlowForLargePages` in `client`.

State: fixed

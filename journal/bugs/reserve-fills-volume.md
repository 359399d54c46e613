# A party filled its own volume with its reserve, and then signed nothing

**Found by** a model tester (storage).

With 15 MiB free and a pool of 19 MB, the volume was full in 6 s, with no load. `doctor` had found nothing wrong.

**Cause.** The pool was compared only with the volume's size, and the reserve wrote until a write failed.

**Fix.** The reserve makes no chunk that would take the margin, or what the journal and results lack of their floor. `doctor` warns when the pool does not fit.

**Tests.** `TestAReserveKeepsToItsRoom`, `TestTheReserveIsLeftNeitherTheMarginNorTheFloor`.

State: fixed

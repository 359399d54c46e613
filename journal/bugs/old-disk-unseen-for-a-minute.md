# An old disk that met its peers only after a minute raised no `rolled_back`

**Found by** a model tester.

Four parties went back to their old, longer journals while the others were out of reach for 65 s. `audit find` then omitted a signature, and exited with 0.

**Cause.** A process that was over a minute old was taken for the older side of a fork, and its journal's runs were not judged.

**Fix.** They are judged at any age, unless the peer knows that very process.

**Cost.** A node that starts during a fork may raise `rolled_back` for its older side, beside `forked`.

**Test.** `TestAPeerThatNeverMetTheOldDiskReportsItsReturn/a_minute_after_its_start` in `internal/testing/sim`.

State: fixed

# A flipped bit in a coordinator gave an invalid signature that was marked valid

**Found by** a model tester, by reading.

A coordinator works out a batch before it sends it, and kept each encoded R, challenge and child key until the shares came. One flipped bit in R or in the key then gave a signature that passed its check, and that no verifier accepts. This was shown in a unit test, and not on real processes.

**Cause.** `Forecast.Finish` checked one form of R and returned another.

**Fix.** It now keeps only the point, and calls the verifier that stored results use. That encodes the point and hashes the message anew, so the second verifier is gone. Memory can still fail after the check, which is why every client verifies too.

**Cost.** One hash and one encoding for each signature, and one derivation for a child. `BenchmarkSignature/frost3/batch=40` took 43.5, 41.7 and 43.6 µs, against 40.4, 43.3 and 36.9, in turns on three cores of a busy machine.

**Test.** `TestNoDamageToAForecastGivesAnInvalidSignature`.

State: fixed

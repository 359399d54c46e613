# An `Idempotency-Key` that ended in a quotation mark named another ID

**Found by** a model tester (the API).

An ID such as `STAMP.refund "A-1"` was signed through the header. A cancel of it then said `never_signed`, and a retry in the body got a second signature.

**Cause.** Every quotation mark was trimmed off both ends, and escapes were not read.

**Fix.** Only a value that begins with a quotation mark is unquoted, by RFC 8941's rules, and one that breaks them is refused. A signature that was made under a shortened ID is still found under that ID.

**Test.** `TestAnIdempotencyKeyKeepsItsOwnQuotes` in `internal/node/apiserver`.

State: fixed

# Some hex messages of 16 characters or more were signed as base64

**Found by** a model tester (the API).

`deadbeefdeadbeef` and a mixed-case address got a signature of other bytes. The check asked for one letter case, many digits and some variety, and the manual said none of that.

**Fix.** All hex of 16 characters or more is refused, unless over half of it is `A`. Binary messages are full of zeros, which base64 spells so, and refusing those would stop sound callers.
The cost is that a few real messages, such as a run of `w`, must be sent in `message_hex`. Two of the 256 runs of one byte in `TestBase64OfEveryLengthAndForm` are such messages.

**Test.** `TestHexIsNotSignedAsBase64` in `internal/node/apiserver`.

State: fixed

# Another gateway's new jobs take a restored file past a note, so the gateway that noted the lost jobs signs them again

**Found by** a model tester.

**Steps.** A and B share a file. With B stopped, copy it, and let A sign. Stop A, restore the copy, start B, and sign five new jobs there. Start A, wait 3 s, run `doctor`, and send A the lost jobs.

**Result.** `doctor` says ok, and A itself signs both.

**Cause.** The file has one count for all gateways (`head.commits`, store/file.go). The journal rejects the like for PostgreSQL: "any other writer takes a restored server past it".

**Test.** `other-gateway-takes-file-past-note.mjs`, for `test/open/run`.

State: open

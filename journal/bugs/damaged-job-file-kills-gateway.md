# One flipped bit in the file of jobs kills the gateway, request IDs and all

**Found by** a model tester.

**Steps.** Finish 300 jobs. Flip one bit of a child's number in the branch page, so that the page names itself. Send the jobs again, with request IDs beside them.

**Result.** The gateway grew to about 1 GiB, and died within 4 to 7 s with status 2. Its traceback repeats `Cursor.search`.

**Cause.** Bbolt's `Cursor.search` recurses without end, from damage.go. A stack overflow is fatal, so the `recover` at file.go cannot catch it.

**Test.** `damaged-job-file-kills-gateway.mjs`, for `test/open/run`.

State: open

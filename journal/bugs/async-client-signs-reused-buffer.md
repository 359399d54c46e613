# `AsyncClient` signed what a buffer held later

**Found by** a model tester.

Three tasks shared one `bytearray`, and all three jobs were bound to the last message.

**Cause.** An `async def` runs no line until it is awaited. Lists of jobs, labels and targets had the same gap.

**Fix.** Those methods are plain functions that copy their input and return a coroutine. Errors still come when it is awaited. Copying in `Job` itself was rejected: a program that refills a job's buffer before each call would silently sign the old bytes.

**Cost.** `inspect.iscoroutinefunction` is false for them, so `create_autospec` makes no `AsyncMock`.

**Test.** The row "input is copied at the call" in `test/interop/calls_test.go`.

State: fixed

# The Go SDK and the command took a standby gateway's denial as final

**Found by** a model tester.

With the second of three gateways on an old secret, 26 of 108 calls were denied, and 102 with the first down.

**Cause.** Only jobs doubted a refusal. Calls about keys, freezes and request IDs took the first that came.

**Fix.** With a token, `denied` and `invalid` are final at once only from a gateway that has signed about as lately as any, or from the first while none has. Otherwise the call goes to every other gateway in reach, and dials those that it must. If time runs out and none has said `retry`, the denial stands, as for jobs; a model tester found that missing.

**Cost.** A true denial at a standby takes a try at each gateway, and up to 3 s beside one that is silent.

**Test.** The row "a standby's denial is doubted" in `test/interop/calls_test.go`.

State: fixed

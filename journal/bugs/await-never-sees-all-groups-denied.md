# After `deny-group CLIENT '*'`, `policy await` said that nobody had revoked

**Found by** a model tester, on real processes.

The client was refused all the while.

**Cause.** It asked whether the entry was `Revoked`, which is true only of one that keeps an approver or a limit.

**Fix.** It asks whether the client has any right.

**Cost.** None.

**Test.** `TestAClientThatIsDeniedEveryGroupIsRevoked` in `test/access`.

State: fixed

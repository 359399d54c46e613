# One slow batch sent all later jobs of both packages to a gateway that denied them

**Found by** a model tester.

The sound gateway paused for 0.3 s. After that, 100 of 100 jobs were `Denied` by one whose client the policies did not list.

**Cause.** A batch whose rows were all `denied` counted as an answer. It ended the call, and made its gateway the favourite. The Go SDK also took such a gateway's word once the sound one had paused or said `retry`.

**Fix.** All three clients follow [one rule](../../docs/use/request-ids.md#timeouts-and-when-to-leave-a-coordinator). Only the favourite's `denied` or `invalid` is final at once. Another's makes no favourite. It counts once every gateway has failed the call or the time is up, and only if none says `retry`.

**Cost.** Until a call is served elsewhere, a true denial waits for a frozen favourite: 2 s, or up to 12 s for a large batch. While the favourite says `retry`, the call ends in `retry`. A denying gateway is still believed if it is first on a new client's list, or the only one in reach, since nothing tells that from a true denial without sending every denied call everywhere.

**Test.** The cases in `packages/routes.json`, which both packages and `TestJobsTakeTheSameRoutesAsThePackages` run.

State: fixed

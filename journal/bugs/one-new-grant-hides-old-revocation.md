# After one new grant, a successor can ignore what all the old operators revoke

**Found by** a model tester, on real processes.

The new operators added a client. A key was then enabled in both epochs, and disabled again in the old one. It signed, and the retirement was drafted. The same cause kept them from granting again what both epochs had revoked.

**Cause.** The carried policy, which says what the old epoch can revoke, moved on only if the old policies allowed all of the present one.

**Fix.** It moves right by right, through the function that drafts a successor's first policy. See [the design](../facts-before-requests.md).

**Cost.** A party that is down from before the old epoch's grant until after its revocation cannot know of either. Step 7 waits for those that do.

**Test.** Two cases of `TestASuccessorObeysWhatItsPredecessorRevokesAndNoMore`.

State: fixed

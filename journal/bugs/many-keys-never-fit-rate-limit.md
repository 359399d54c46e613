# Under a rate limit, `keys create` of some thousand keys never ended

**Found by** a model tester.

With `rate_limit = 500`, six runs of `keys create --count 8000` failed, and left 5,000 keys.

**Cause.** The SDK sends a long list in calls of 1,000. Each that is taken closes the gateway for 2 s, in which the others used up their timeouts. A new run pays again for the labels that exist.

**Fix.** The calls of a long list wait out a rate limit, until their context ends. The manual now says that a label is charged whether or not its key exists, since the gateway cannot know that beforehand.

**Cost.** Such a list takes as long as the limit demands, with no refusal.

**Test.** `TestALongListOfLabelsWaitsOutARateLimit`.

State: fixed

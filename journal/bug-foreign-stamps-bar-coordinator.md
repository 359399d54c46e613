# A coordinator that signs IDs of another's stamps stops signing once `names_memory` is full

**Found by** a model tester (overload).

No stamp is closed, since neither coordinator alone filled it. The sender is barred until one grows old, and still says that it is ready. There was no time to fix it.

Test, expected to fail: `TestACoordinatorThatFillsAnothersOldStampGoesOnUnderItsOwn` in `internal/party/requests`.

State: open

# A caller 300 ms from the cluster got almost no signature if it listed two coordinators

**Found by** a model tester (clients).

`oncesig sign` failed 15 times of 16. The first estimate of the round trip was capped at 125 ms, and each pong added at most 25. The time that the connection took to open counts as the first of [two long waits](sdk-stops-signing-after-reroute.md), so the first pong sets the estimate.

Test: `TestAFarCallerSignsWithTwoCoordinators` in `internal/caller`.

State: fixed

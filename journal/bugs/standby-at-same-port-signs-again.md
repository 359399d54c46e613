# The failover of the bug's own test still signs a job twice, if the standby has the primary's port

**Found by** a model tester.

**Steps.** A primary and an asynchronous standby listen on one port at two addresses, as two machines on 5432 do. Stop the standby. Sign one job, and cancel another. Kill the primary. Start the standby without `standby.signal`, exactly as the deleted `TestAJobOutlivesAFailoverToAnAsynchronousStandby` did. Put its address in the gateway's configuration, and restart that, as the change requires.

**Result.** Another signature, and the cancelled job is signed.

**Cause.** Such a takeover starts no timeline. `alone` (internal/caller/job/durable/durable.go) then tells the servers apart only by `current_setting('port')`. That differs only because the test's two servers share a host. So the case "a standby at another port that is not promoted" in losses_test.go passes for a reason that real deployments lack. `restored-job-store-signs-again` names only a snapshot put back in the store's place. By the code, `sqlstore` is the same.

**Test.** `standby-at-same-port-signs-again.mjs`, for `test/open/run`.

State: open

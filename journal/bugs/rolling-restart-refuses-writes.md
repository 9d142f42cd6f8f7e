# A quick rolling restart refuses writes although only one node is down

**Found by** a model that read the code after `test_downgrade_upgrade_and_finalization_fail_no_operation_of_the_night` had once got `unavailable`.

**Cause.** A client avoids a failed node until a probe succeeds, and the interval of the probes grows to 1.5 s. On 14 nodes that restart in quick succession, it could still avoid two that had returned when the third stopped.
A write without a quorum starts the probes, but waits only 50 ms for them. A probe needs a handshake and a sync, so on slow disks or a busy machine the write got `unavailable`.

**Fix.** Each new failure of a node starts the probes of the nodes that failed earlier. They then have the time of a whole restart.
That alone left 2 of the test's 3 refusals, because such a probe can fall into the delay between two connection attempts. So a requested probe also resets the interval.

On a real cluster with disks of 80 ms, 18 restarts gave 4 `EIO` before the fix and none after it.

**Not shown.** That this caused the test's failure. The test passed 11 of 11 runs without the fix, beside up to 20 busy loops per core.

**Cost.** A few more probes per unreachable node after each new failure. While writes are refused, a node gets about six per second instead of two.

**Test.** `RollingRestartOfNodesWithSlowDisksRefusesNoWrite`.

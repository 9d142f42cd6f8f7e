# Writes give `ENOSPC` although `df` shows space

**Found by** a model testing [the repair reserve](../decisions/repair-reserve.md#failed-disks). It is still open.

**Cause.** The space counts what rebalancing can make writable. A write needs 14 nodes with space now, and the limits follow the usage only with the next heartbeat.

**Failed attempt.** While the cluster map showed writable space, a write repeated its placement every 50 ms until its deadline.
With two failed disks on 15 nodes, the first `ENOSPC` came after 40.4 and 39.8 MB, and after 37.7 MB without the change. The test expects 44.6 to 47.0 MB.
Rebalancing takes about 2 s, and a write must be answered sooner. The change was removed.

**Not built.** Placement that fills unequal nodes at the same rate when there is no slack.

**Test.** `test_failed_disks_consume_the_repair_reserve` is expected to fail.

# `stat` returned an old mode after the ctime had decreased

**Found by** a model reading the mount.

**How it showed.** The clocks of a cluster ran backwards, and six processes called `stat`. After another mount's `chmod`, 5 of 159 calls returned the earlier mode.

**Cause.** The mount orders the results of overlapping requests by version and ctime. A change of the mode or link count kept the version, and its time can be lower: after a clock step, or as part of a transaction.

**Fix.** From feature version 3, a change that lowers the ctime of a file raises its version, as a swap does.

| Option | Why not |
|---|---|
| A ctime that never decreases | After a clock was wrong, it would stay in the future. The retention of a deleted file counts from it |
| A counter of changes | It needs a field in every inode, response and mount state |

**Cost.** Readers fetch the file's extents again after such a change.

**Tests.** `ChangeThatLowersTheCtimeRaisesTheVersionFromFeatureVersion3`, and `test_stat_returns_the_latest_mode_while_the_ctime_decreases`. The latter is a race, which did not show on 2 cores.

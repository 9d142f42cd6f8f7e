# A mirror run failed at a quota that its own removal had just cleared

`test_volume_over_its_quota_recovers_once_the_source_has_shrunk` failed once in a run of the suite.

The run had removed the deleted file in its ordinary step, and the quota, which follows within seconds, then refused its state file. The search for surplus entries found none, and only a removal by that search made the run wait.
It now also waits after the removal of a deleted inode. The cause is from that run's output; the race was not reproduced on purpose.

**Cost.** A run at its quota can wait a few seconds longer.

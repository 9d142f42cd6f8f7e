# A slow disk beside a hung one stays locked after the node's stop

Found by a model that looked for the cause of one failure of `test_hung_disk_is_named_and_does_not_block_a_restart`, of which no log was kept.

**How it showed.** A node had one hung disk, and another that took 600 ms per operation. After SIGTERM it kept both locked until the first one recovered, so no new process could start.

**Cause.** A stopping node took every disk for hung whose probe exceeded 250 ms, and released only the others. A busy disk or a starved process exceeds that.
It is harmless alone, because the process then exits. A hung disk prevents the exit.

**Fix.** While several disks are busy, the node waits up to 6 s longer.

**Is it that failure's cause?** It would time out in the same wait, and needs only a stall of the host. That is an inference: 62 runs on busy cores, with the cluster on tmpfs, all passed.
I first suspected that another test took the node's port during its start of 60 s, but each cluster has its own address.

**Cost.** A node with two hung disks takes 6 s longer to stop. A disk that needs over 6 s still stays locked.

**Test.** `test_stopped_node_unlocks_a_slow_disk_beside_a_hung_one`.

# The test of failed disks read the capacity before the reserve was set

**Found by** a run of CI, in which `test_failed_disks_consume_the_repair_reserve` waited 60 s for its writable space.

**Cause.** For about 0.1 s after `cluster up`, the controller has not set the repair reserve, and `status` reports 167.8 MB instead of 159.3 MB. A test that read the first value wrote 5% more, and expected 82% of the real remainder instead of 70%.
Rebalancing stops when a move would leave its source emptier than its target, and a fragment can be 16% of these small nodes.

About 230 repetitions of the set-up gave one such failure. It had the early value, and one fragment of 1.3 MB that could not move. CI's log does not have the value, so its cause is inferred.

**Wrong guesses.** The extra 5% first looked like a merged copy that awaited reclamation. A round of rebalancing that waits for a deletion was also suspected.

**Fix.** The test waits for the reserve before it reads the capacity. Its limits are the same. By calculation, an unmoved fragment of 1.8 MB could still fail it.

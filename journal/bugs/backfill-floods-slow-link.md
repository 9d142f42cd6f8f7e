# Backfill stored nothing over a slow link

Found by a model testing the core: a node with 20 Mbit/s received 311 MB in 130 s, and stored nothing.

**Cause.** The node read up to 8 MiB from each of 13 sources at once. The responses shared the link, so all exceeded the timeout of 10 s, and the next attempt repeated them.

**Fix.** After a timeout, `SourceWindow` limits the length that the node reads at once. Reads below 2 s raise the limit until it ends.

**Rejected.** A limit from the start, or one that falls after slow reads: sources with a long latency would then never reach their rate.

**Remaining.** The first attempt still fills the link, for 150 s in a simulation at 5 Mbit/s. A rebuilt byte takes about 13, so 20 Mbit/s store about 100 MB in 10 minutes. More needs a spare node.

**Cost.** After a timeout for another reason, a node needs about ten rounds of reads for its full rate.

**Test.** `SlowTargetTest.BackfillUsesALinkOfFiveMegabitsPerSecond`.

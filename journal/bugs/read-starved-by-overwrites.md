# Overwrites starved reads

**Found by** two models, testing metadata and histories.

**Symptom.** A read of a file with many small extents gave `EIO` after 10 s while another client overwrote any byte of that file.

**Cause.** The read needs several pages of extents, and restarted whenever the file's `rewrite_version` differed between two.

| Option | Verdict |
|---|---|
| Restart only for changes within the range | Overlapping overwrites still starve the read |
| One response after some restarts | A read can have millions of extents, which would stall the partition and exceed a frame |
| A snapshot per read | State per reader on one replica, with its own expiry and failover |
| **Each page also updates the earlier ones** | Chosen. Its size depends on the writes between two pages, not on the read |

**Fix.** A replica remembers the ranges of its partition's last 16,384 rewrites, in memory. A page has the present extents of those ranges that the reader has already mapped.
The reader therefore holds one version after each page, and each page advances.

**Cost.** About 1.5 MiB per replica of a partition that has had that many rewrites. A read still restarts if more fall between two of its pages, or if the replica has just started.

**Test.** `ClientReadTest.ReadOfSeveralExtentPagesReturnsOneVersionUnderContinuousRewrites`.

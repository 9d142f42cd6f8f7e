# Backfill of a large file onto a slow disk exceeded 10 minutes

**Found by** a model that checked histories of requests against the promises.

**Symptom.** One of 14 nodes had a disk delay of 2 s. A client wrote 1 GB while another appended 20 lines per second. Backfill added 95 KB/s, and the file still had 13 shards after 610 s.

**Cause.** A fragment is rebuilt one piece at a time, and a piece takes up to two disk latencies. The slow disk always had client writes in progress, so the pacer cut pieces to 246 KiB, whatever the urgency.

**Fix.** The pieces of backfill grow with its urgency, and at full urgency a step of 2 MiB is decoded at once. The same run then ended after 327 s. With pieces of at most 1 MiB it took 397 s for 66 MB, which
left little margin for a full fragment of 107 MB. Cost: urgent backfill receives 20 MiB at a time, also on a saturated node.

**Still open.** The rate is now about 0.5 MB/s per fragment on that disk, for at most four fragments at a time. So a slower disk or a burst of several GB still exceeds the deadline if no other node can take the fragment.
Admission control looks at the age of debt, and reacts only after 4 minutes. It would have to limit the bytes of debt by each node's measured rate, which I did not attempt.

**Tests.** `SlowTargetRebuildTest`.

# A shard that a read had found to be wrong counted as durable

Found by a model testing stored data.

**Symptom.** A read decoded around a shard that was wrong under a valid page checksum. `backfill wait` then succeeded, and 4 losses made the file unreadable.

**Cause.** The report only set `needs_rewrite`, which neither the health reports nor the wait read. The rewrite waited for the end of the epoch, and a segment that only a backup retained dropped the request.

**Fix.** A report also sets the damage stamp, after `needs_rewrite`. The owner resolves the stamp of such a segment, or of a retained one, only after `DamageVerifier` has compared all 14 shards without a mismatch. The comparison drops wrong blocks, which repair rebuilds in place. Both fields existed, so a new leader continues, and the log format is unchanged.

**Rejected.** Counting 13 shards until the rewrite: a full cluster, or a backup that keeps the old segment, would never get 14 again.

**Cost.** One more read of the segment after such a report, at up to 64 MiB/s per partition, and an early epoch if it is open.

**Tests.** `KnownDamageTest`.

# Sequential reads collapse on a slow link

Found by a model testing the core with limited bandwidth.

**How it shows.** Four sequential readers behind 100 Mbit/s received 2 to 3 Mbit/s, and `EIO` after 10 s. Without read-ahead they received 30 Mbit/s and no error.

**Cause.** Nothing limits the requested bytes to what the link delivers. When all shards are late together, `BatchRead` hedges with all 14. After 3 s, `SegmentReader` discards the shards that have arrived, and requests them again while the nodes still send the cancelled responses.

A hedge is costly for a read within one shard: it requests 14 times its bytes. And the typical latency counted only unhedged reads, so it stayed at 2 ms where every read was hedged.

**Fix.** Four simulated readers, with the time as a multiple of what the link needs. The changes are cumulative:

| Change | 100 Mbit/s | 30 Mbit/s |
|---|---|---|
| Read-ahead is limited to 750 ms of the measured rate | 2.2 | `EIO` |
| 250 ms, which is below the stall timeout | 1.9 | `EIO` |
| A redundant hedge of a slow read raises the typical latency | 1.5 | 2.1 |
| The limit starts at 1 MiB instead of 4 | 1.4 | 2.4 |
| No hedge while only earlier requests are being answered, for up to 2 s | 1.3 | 1.6 |

On real processes at 100 Mbit/s, the readers then received 24 Mbit/s and no error, in one run. Why that is less than in the simulation is unknown.

**Cost.** A new client's read-ahead doubles from 1 MiB in each round trip. It stays small where the disks need over 250 ms. Where reads usually take over 50 ms, a hedge can start up to 2 s later.

**What remains.** At 10 Mbit/s, the hedges of the first four reads alone fill the link for 6 s, before anything is known about it. Reads then give `EIO`.

**Tests.** `SlowReaderTest`, and `test_sequential_reads_succeed_at_100_megabits_per_second`.

A model testing page writes later showed the failure at 50 Mbit/s, with 8 files of 4 MiB, also in 0.6.0. The comparison reads of `fsync` fail in the same way, and the stores are dropped with `EIO`. 90 Mbit/s passes. No fix was tried for that.

**Closed** by [congestion control for reads](../decisions/read-congestion-control.md), which replaces the limit and the rules above. `SlowReaderTest` now passes at 10 Mbit/s, also with 8 files of 4 MiB.

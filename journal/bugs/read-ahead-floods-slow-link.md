# Sequential reads collapse on a slow link (open)

Found by a model testing the core with limited bandwidth.

**How it shows.** Four sequential readers behind 100 Mbit/s received 2 to 3 Mbit/s, and `EIO` after 10 s. Without read-ahead they received 30 Mbit/s and no error.

**Cause.** Nothing limits the requested bytes to what the link delivers. When all shards are late together, `BatchRead` hedges with all 14. After 3 s, `SegmentReader` discards the shards that have arrived, and requests them again while the nodes still send the cancelled responses.

**Left to try.** A window for reads like that for writes, and attempts that keep their shards. No fix has been attempted.

**Test.** `test_sequential_reads_succeed_at_100_megabits_per_second` is expected to fail. It does not fail in every run.

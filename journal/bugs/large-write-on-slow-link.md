# A write that is too large for its link fails later writes (open)

**Found by** a model that reviewed the design.

**Symptom.** In a simulation with a client's link of 10 Mbit/s, a write of 4 MiB is refused, and so is the next write of one byte. For 64 MiB, the limit is about 750 Mbit/s by calculation.

**Cause.** Shards have 1 s. Those of the refused write stay in the connections' send queues, so the next write's shards wait behind them, and the circuit breaker opens. All these refusals are definite.

**Not fixed.** No change was tried. Queued bytes are already part of a TLS stream, so only closing the connection would drop them, together with other writes' shards.
`write_timeout_ms` must cover the largest write.

**Test.** `SmallWriteSucceedsAfterAWriteThatIsTooLargeForTheLink`, which is reported as skipped while it fails.

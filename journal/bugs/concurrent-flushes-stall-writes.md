# Concurrent flushes made RocksDB delay writes

**Symptom.** The bootstrap of a cluster with about ten partitions per metadata node logged "Stalling writes because we have 3 immutable memtables" on many nodes.

**Cause.** Each new replica flushes the node's store to make its descriptor durable. Each concurrent `Flush()` adds an immutable memtable if another replica has written meanwhile.

**Fix.** One `flush()` runs at a time, and the calls that arrive during it share the next one. A higher `max_write_buffer_number` would only have moved the limit.

**Test.** `ConcurrentFlushesAreDurableAndStallNoWrite` failed in 4 of 4 runs before the fix, and passed in 20 of 20 after it.
Its first version had 12 threads and no continuous writer, and passed without the fix.

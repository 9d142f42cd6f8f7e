# The [experiment] section

Of 87 options, 21 only turned off a defence or a background task. `maintenance.backfill = false` ended the durability promise, and no report showed it.

- Six that no test or tool set are deleted with their branches.
- Fourteen that benchmarks and tests need moved to `[experiment]`. `status` lists them, but not as problems: a benchmark must still be able to wait for `is_healthy`.
- `use_datagrams`, `use_read_leases` and `pad_large_shards` stay, because each has a use in production.
- An old key is an error that names the upgrade step, even with its default value. Ignoring `use_write_leases = true` would hide a change of latency.

`directory_lease_ms` had to be equal on all nodes, and nothing checked it. A new leader with 20 ms removed a directory on which its predecessor had granted 900 ms.
A comparison in `status` would only have reported that, and a value in the cluster map would need a protocol for lowering it.
Instead the replicated set of leased directories stores the longest duration granted, in the varint that told files from directories. Any mix of values is now safe.

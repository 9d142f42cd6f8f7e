# The baseline

Tag `baseline`, commit `c39e41dac7e3a5e1f9be0355e78bac8fc6c5c5fd`: the first commit with the whole main
job, its cluster tests and a load generator that stays open loop when it is saturated. Later versions
are measured against it in `docs/performance.md`.

`make run` on it: 18 nodes and two mounts on one 32-core virtual machine with one disk, TLS on, 200
writes/s for 10 s, one node slow by 100 ms to 2 s at any time. One run, on a machine that other work kept
at a load average of 55, so the tail is not the system's alone.

| Operation | p50 ms | p99 ms | p99.9 ms | max ms |
|---|---|---|---|---|
| Write | 4.3 | 27.6 | 89.1 | 91.2 |
| Whole file | 40.2 | 121.7 | 121.7 | 121.7 |

CPU per write was 1.6 ms in the clients and 10.0 ms in the servers, idle work included. 119 files were
verified with no failure.

## Tests that failed on the way

All appeared while the machine was oversubscribed two- to nine-fold.

| Failure | Cause | Change |
|---|---|---|
| A 64 MiB Python write was refused | One write has 1.1 s for its shards | Data that need not be atomic is split into 4 MiB writes |
| The night's mean write size was off | An unseeded draw of too few frames | The mix is checked by a seeded unit test |
| `gc run` failed on a full cluster | Segments were larger than the reserve that compaction may use | See [../decisions/compaction-policy.md](../decisions/compaction-policy.md) |
| 15 refused commits for 10 dead handles | The test counted hedged copies of the write in flight | It turns hedging off and subtracts retransmissions |

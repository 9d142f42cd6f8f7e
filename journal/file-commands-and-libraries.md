# Speed of the file commands and the Python module

Measured on an 18-node local cluster, on a 32-core machine at a load average of 100 to 200. Only large
differences mean anything.

| Path | Before | After | Cause |
|---|---|---|---|
| `get` of 3 bytes, median of 9 | 378 ms | 94 ms (42 ms of it is process start) | A new client's first read went to a follower, which on an idle group did not wake its reader; hedges then searched for the leader. Fixed in the replication layer. |
| Python, 500,000 lines in text mode | 1,008 ms | 103 ms | `TextIOWrapper` read 8 KiB per request; now 1 MiB. |
| `get -r` of 16,715 entries, three alternating runs | 14.3, 9.5, 8.3 s | 7.5, 10.0, 6.7 s | 16 threads for local files, now 4. Probably lock contention in the local file system; the gain is within the noise. |

Unchanged, from the less loaded of two runs: a 13 KiB append takes 3.3 ms from Python and 3.6 ms
through a mount, so the hand-off to the library's thread is not worth removing yet. `put` of 1 GiB takes
1.9 s, and `get` 3.0 s.

The largest remaining gap is `get -r` of small files: about 2,000 entries/s, where `cp -r` on the local
disk does 7,000. It spends about 0.2 ms of user time per file on one thread.

## Large writes and the fixed deadline

A 64 MiB write failed under load: its shards must be durable in about a second, whatever their size.
Where atomicity is not promised, data now goes in 4 MiB writes. `put` keeps eight in flight, which on
a slow network would all miss the deadline together, so each failure narrows the window, down to one
write. Its first retry policy, five attempts in 2 s, gave up on 29 of 26,690 entries during a
metadata failover on the overloaded machine; it now retries for 10 s.

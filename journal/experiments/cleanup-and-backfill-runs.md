# First runs of `bench cleanup` and `bench backfill`

Commit 70412b2, one run each, on one 32-core virtual machine that other work kept at a load average
of 50 to 280. The counts below are meaningful. The latencies are not, and need a quiet machine.

## Cleanup

18 nodes; `bench cleanup --threads 2 --rate 500`: 50,000 files deleted under 2,000 writers that retry
without a delay.

| | Defence on | `client.remember_file_gone=false` |
|---|---|---|
| Writers that got `file_gone` | 2,000 | 2,000 |
| Slowest first `file_gone` | 106 ms | 170 ms |
| Retries | 39,124,689 | 263,092 |
| Commits refused by metadata | 2,000 | 263,665 |
| Other writers' p99: baseline, cleanup, retries | 147, 123, 23 ms | 42, 31, 113 ms |
| Verification failures | 0 | 0 |

With the defence, metadata sees exactly one request per dead handle. Without it, each retry also
sends 14 shards, and the flood reached 25,000 requests/s from two generator threads. The p99 target
(1.5x) is not established by this run: the baselines differ 3.5x between the two runs.

## Backfill

24 nodes; `bench backfill --rate 400 --clients 16 --threads 2`: one slow node at a time, a client crash
every 5 s, and one node killed for good after about 60 s. This is neither peak load nor the full 20 minutes.

| | Default, 720 s | `maintenance.backfill=false`, `admission_control=false`, 300 s |
|---|---|---|
| Largest debt | 17.1 MB | 20.9 MB |
| Debt at the end | 0.3 MB | 20.9 MB |
| Oldest age, all nodes alive | 8 s | 5 s |
| Oldest age, overall | 139 s | 237 s, and growing with the clock |
| `backfill wait` afterwards | 0.1 s | fails after 20 s, 94 segments left |
| Generator memory | 57 MB, then level at about 270 MB | 58 to 260 MB |
| Writes acknowledged | 279,397 | 117,322 |
| `unavailable`, `outcome_unknown` | 1,447, 398 | 1,231, 214 |
| Verification failures | 0 | 0 |

The 139 s are `relocation_delay` (120 s) plus the rebuild. Memory rose when the read-back of expired
files began, at 120 s, and filled the read caches.

Wrong guess: that debt would grow without backfill. It did not, because chasing and avoidance leave
almost nothing (179 missed shards in 300 s); nearly all debt came from the killed node. To see it grow,
also set `client.chase_buffer_bytes=0` and `client.use_avoidance=false`; that was not run.

Open: both runs had `outcome_unknown`, which the design excludes with up to four failed nodes. The
partitions reached terms above 30, and the overloaded machine is the probable cause, but that is
not shown. Repeat on a quiet machine.

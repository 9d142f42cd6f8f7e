# Overlapping the commit with the shards

Built, measured and removed. It cuts one writer's latency by 34 to 40%, but after a writer's crash one
stopped node can block a file. The code is commit `3458135`, which `9fc15a3` removes.

## Problem

A write takes two sequential rounds: the shards, then the commit. The proposal was to replicate an
*intent* while the shards are in flight, and to settle an unresolved intent by asking the shard nodes:
with 12 answering, either 10 have the stripe or 3 can refuse it for good.

## The proposed thresholds are unsafe

- **Three refusals prove nothing.** A write is acknowledged at 12 shards and one disk is rolled back.
  Three nodes now lack it, and the settlement aborts an acknowledged write. With the two losses of P1,
  an abort needs 5.
- **Ten holders are too few.** The write would become visible without redundancy, and could replace
  acknowledged bytes. The settlement must first rebuild to 12.

## What was built

About 1,000 lines in 40 files, behind `client.use_overlapped_commit`, for writes of one stripe.

| Question | Answer |
|---|---|
| Acknowledgement | The intent is replicated, and 12 shards are durable on nodes that were not fenced |
| Refusing "for good" | A node's responses carry a token in memory, which a fence or a restart replaces. The client counts only tokens that it knew before the intent. A stored refusal could be rolled back; this needs no stored state |
| Confirmation | Travels with the client's next intent, or alone after 0.3 ms |
| Settlement | By the leader after 100 to 200 ms: fence all nodes, commit at 12 holders, abort at 5 without the stripe |
| Refused writes | The client must replicate an abort first, because a settlement could commit the write |
| Append offsets, order | One intent per inode. Other mutations retry, and the inode refuses the next 256 intents so that they do not starve |
| Reads | Wait for the intent that they find after the read barrier |
| Hedged writes, changed tokens | A sequential commit with the same sequence resolves the intent with the durable copy |
| Deletes | Removing the last link never waits, and aborts the intent |
| Reclamation | The commit watermark does not pass an intent's segment |

## Model checking

At `c82f929`, `tests/model` has two spin models. `intent_settlement.pml` has one write on 14
nodes with 2 losses (2.0 million states). `intent_ordering.pml` has two appends, hedged copies, a
reader, a delete and reclamation (1.6 million). Both assume a linearizable log, and check safety only.

| Variant | Result |
|---|---|
| As built | No violation |
| Abort at 3, no lost disk | No violation, and always decidable with 12 answering |
| Abort at 3 with one loss, at 4 with two, or without the fence | An acknowledged write is aborted |
| Commit at 10 or 11 | A visible write has fewer shards than P1 requires |
| Refusal without a replicated abort | A refused write is visible |
| No inode lock; reads that do not wait | A wrong append offset; a stale read |
| The watermark ignores intents; a hedged copy counts for the intent | An extent without data, or a lost write |
| **As built, 1 node silent** | **An intent can be undecidable** |
| As built, 2 nodes silent | An acknowledged write with 10 reachable shards is always decidable |
| **As built, 3 nodes silent** | **Such a write can be undecidable** |

Other thresholds do not remove the undecidable case. Suppose that the writer is dead, 9 nodes have the
stripe, 4 lack it and 1 is silent. Either the write reached only 9 nodes, or it was acknowledged at 12,
two disks were rolled back and the silent node has the tenth shard. A commit is wrong in the first
history and an abort in the second, so the file must wait.

Two simulated tests in `3458135` show this on the production code, with 14 storage nodes:

| The writer crashes | Sequential | Overlapped |
|---|---|---|
| After 9 shards, and then 1 node without a shard stops | The file works | Other clients' reads and writes fail until the node returns |
| After the acknowledgement, with 2 nodes cut off; these and 2 holders stop | The file is readable | Reads fail until nodes return |

If the silent node never returns, only deleting the file helps. Until then the intent also holds the
watermark, which stops reclamation of that epoch and later ones in the whole cluster.

## Fault tests

- **Whole-cluster simulation:** 400 seeds passed, and 120 on the final code with more scenarios; half
  had the option on. With the readers' wait removed, 4 of 4 seeds failed. No seed failed on an
  undecidable intent: the scenarios heal their faults before the final check.
- In 40 seeds run both ways, `outcome_unknown` rose from about 44 to about 230 writes. A client that is
  cut off can no longer give a definite error, because its intent is already sent. That comparison also
  found a bug of mine: a write whose shards had failed returned `segment_closed`.
- **History checker,** all 20 scenarios, at a load average above 100 on 32 cores: no lost, torn, stale
  or visible refused write. The second run settled 410 intents, one by abort.

| Run | Operations | `outcome_unknown` | Longest write | Violations |
|---|---|---|---|---|
| On | 156,262 | 50 | 2.146 s | 2 of `deadline` |
| On | 130,383 | 56 | 2.015 s | 2 of `deadline` |
| Off | 143,305 | 19 | 1.889 s | None |

All four late writes were on mounts while half of the nodes were paused. There an overlapped write
waits 1.9 s for its abort, where a sequential one whose shards fail ends after 1.0 s. The cause of
the other 0.1 to 0.25 s is unknown.

## Measurements

`tools/compare_commit_modes.py BINARY --seconds 2 [--overlapped]` at `3458135`: 18 nodes on one 32-core
AMD EPYC VM, 13 KiB appends, three alternating runs, as median (range). For the 1.4 ms round trip,
`create_secure_network` was patched to wrap every process's transport in a `DelayedNetwork` of 700 us.
The VM's host was busy during the second pair of runs, so the ranges are wide.

| Workload | Loopback, sequential | Overlapped | 1.4 ms, sequential | Overlapped |
|---|---|---|---|---|
| 1 writer, p50 ms | 2.38 (2.18-2.51) | 1.44 (1.19-1.67) | 6.94 (6.85-7.04) | 4.58 (4.42-4.61) |
| p99 ms | 3.07 (2.98-3.33) | 2.00 (1.76-3.86) | 7.94 (7.58-8.19) | 5.44 (5.02-5.47) |
| 64 writers, writes/s | 7,480 (6,398-7,526) | 8,016 (3,050-11,524) | 5,499 (2,165-5,728) | 6,728 (4,711-6,877) |
| Server CPU, ms per write | 1.23 (1.18-1.29) | 1.08 (0.87-2.29) | 1.52 (1.49-2.87) | 1.39 (1.26-1.73) |
| Client CPU, ms per write | 0.38 (0.34-0.39) | 0.35 (0.28-0.69) | 0.36 (0.36-0.76) | 0.36 (0.35-0.45) |
| 64 writers on one file, writes/s | 11,116 (11,008-11,554) | 8,812 (4,906-10,645) | 6,568 (6,284-6,836) | 4,897 (4,452-5,198) |
| Server CPU, ms per write | 0.58 (0.57-0.58) | 0.82 (0.77-1.06) | 0.79 (0.76-0.80) | 1.07 (0.99-1.10) |
| `night` at 2,000/s, p50 ms | 6.3 (5.2-9.5) | 5.4 (3.1-12.2) | 11.3 (10.3-20.4) | 9.2 (8.1-15.8) |
| p99 ms | 15.0 (8.3-21.5) | 32.0 (12.1-39.7) | 29.6 (14.8-49.7) | 37.9 (23.0-42.5) |
| Server CPU, ms per write | 4.06 (3.93-4.11) | 4.24 (4.00-4.34) | 4.09 (3.90-4.25) | 4.31 (4.08-4.42) |
| Write on one mount, p50 ms | 2.67 (2.66-2.80) | 1.82 (1.51-2.05) | 7.32 (6.79-7.34) | 4.77 (4.63-4.81) |
| Its read on another, p50 ms | 1.44 (1.41-1.51) | 2.17 (1.75-2.39) | 7.51 (7.22-7.76) | 6.84 (6.68-7.06) |

Messages, as calls of `Stream::send` per write on all hosts, come from the simulator at a 1.4 ms round
trip (`overlapped_commit_simulation_test`). They include heartbeats, so a faster run has fewer.

| 1 writer | Sequential | Overlapped |
|---|---|---|
| Closed loop: the next intent carries the confirmation | 52.4 | 47.1 |
| 10 ms between writes: the confirmation is a second log entry | 71.6 | 79.1 |

The gain for one writer is clear, and so is the loss on a shared file. At 64 writers the ranges overlap.
The night's p99, which is the figure that matters most, was worse in five of six pairs; the runs are
too short and noisy to say by how much. A likely cause, not verified, is that two appends to one log
meet at the intent and the second takes the slower path.

## Choice

The commit stays sequential. The overlapped one improves the median of a lone writer but not the night's
tail, and it makes one client's crash a problem for other clients while 13 of 14 nodes answer. That
weakens P2, so it does not stay behind a switch either.

Three refusals suffice only if no answering node can have lost an acknowledged shard, and P1 allows two such losses.

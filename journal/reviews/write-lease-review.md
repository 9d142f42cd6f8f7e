# Review of write leases, read leases and datagrams

This review is model-labelled. It read the code against L1 to L7, P1 to P4 and the M, G and D invariants, traced interleavings,
and wrote a seeded simulation for each suspected fault. Each test below failed before its fix.

## Faults found

| Fault | Effect in the test | Fix | Test |
|---|---|---|---|
| A node with a timed-out or unopened disk answered the fence without ranges, like a node that had lost them | 5 disks that returned later: size 2 instead of 60,005 | Unless it is continuous, such a node counts as silent | `LeaseRecoveryTest.WritesSurviveDisks*` |
| A read lease names an inode id, which a retained generation shares | After one batch with both generations, reads of the new one returned the old contents | The cache ignores attributes without a link | `ReadLeaseTest.RetainedGeneration*` |
| A holder ignored a final size below its acknowledged size | After 5 erased disks, its next write succeeded and the lost bytes read as zeros | That write fails with `corruption`, and the client logs the loss | `LeaseRecoveryTest.HolderReportsLostWrites*` |
| Recovery's rebuilds were paced like backfill | Another client waited 1.15 s with 2 failed nodes | Full urgency | `LeaseRecoveryTest.RebuildsOnBusyNodes*` |
| A refused write took its lease as proof that the file exists | After a leader change and a delete, `overloaded` instead of `file_gone` | Every refusal queries the generation | `LeaseRecoveryTest.FileGoneTakesPrecedence*` |

None was in the token or recall protocols. Three came from another component's behaviour: what a node reports without a disk,
what an inode id identifies, and the pacer's default.

One guess was wrong. The first pacing test took 4.8 s, and 4.2 s after the fix, so pacing was not its main cause: it had
a journal of 256 KiB on disks with a latency of 30 ms.

## Examined without a finding

- Tokens across renewals, lost responses, restarts and epochs; start offsets; hedges; repeated releases.
- Locks, transactions, truncation, pinned segments, referring partitions, orphan sweeps, restore and `admin recover`.
- Read lease sessions across leader changes, pauses and suspension, and renewal without a barrier.
- Datagrams, by reading: each cipher has its own key and a counter that cannot wrap, and no forked child uses one. A request names its node,
  a duplicate waits for the sync of the original, and the token is read after that. A replay stores the same bytes.
- `LeaseOperationsTest` mixes changes of every kind with paused, cut-off and restarted clients, node restarts, reclamation and duplicated
  datagrams. Seeds 1 to 180 and 1000 to 1119 pass. Its two default seeds detect the cache fault above, and a fence that keeps the token.

## Left as it is

- After a loss beyond the code's tolerance, a dead holder's file is only shorter. A warning is logged if a header survives; `close` reports nothing.
- A fence reads each durable range separately, so a fragment with hundreds of gaps on a slow disk can miss its timeout.
- The holder's `version` does not count merges during its lease. Only tests read it.

## Changed tests from `6fb1c17` to `926c6ff`

| Verdict | Tests |
|---|---|
| Weakened, and restored | The random replication test no longer preferred followers for reads. With leases as the default, 30 of the 32 writes of `EveryAppendSucceedsOnceWhileTheLeadersCrash` had no commit of their own |
| Weaker, like the product | Two mount outage tests accept `ETIMEDOUT` under leases, and are unchanged without them. Two slow members are replaced after 2 to 10 s instead of at once. A dead holder's lease expires after 30 s instead of 4 |
| Weaker | `NewLeaderDelaysOnlyWritesToLeasedFiles` allows 400 ms instead of 250. The rebalancing scenario accepts `no_space` in the last tenth of its setup. The datagram loss test sends 250 bursts of 20 calls instead of 5,000 overlapping ones; with those, all calls succeed, but only 78 datagrams arrive, because a busy connection keeps the later calls |
| Mechanism removed | Witnessed reads, the hot-read pacer, the read scheduler, extent hints, the directory `LeaseTable`, the standby segment and hedge budget, the adaptive slowness threshold, `has_open_connection()`, the header chain's model, the suspension of leases, spilling at a job's start, and recovery's wait for 12 shards |
| As strict or stricter | `FourLossesDirectlyAfterASwapLoseNothing` (it fails with a swap at 12 shards), the hung disk, late mutations, the request flood, the election overload, the lock expiry, pending directory changes, the disks' sustained rate, the history checker and the random workloads. `ClientThatLosesOnlyTheLeadersGetsADefiniteResult` and the metadata bottleneck turn leases off, and so keep their workloads |

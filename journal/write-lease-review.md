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
  datagrams. Seeds 1 to 180 pass. Its two default seeds detect the cache fault above, and a fence that keeps the token.

## Left as it is

- After a loss beyond the code's tolerance, a dead holder's file is only shorter. A warning is logged if a header survives; `close` reports nothing.
- A fence reads each durable range separately, so a fragment with hundreds of gaps on a slow disk can miss its timeout.
- The holder's `version` does not count merges during its lease. Only tests read it.

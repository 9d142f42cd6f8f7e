# Write leases

Built behind `client.use_write_leases`, which is off. They halve the time of a frame. They are not the default, because the
history checker finds unknown outcomes under overload, and because no independent review or check has covered them.
[The model](write-lease-model.md) has the proposal and its corrections, and [the design page](../docs/design/write-leases.md) the protocol.

## The ceiling

A throwaway build of `4eb2914` acknowledged every write at 12 shards, and committed each file's writes after 1 s or 4 MiB. It had no
header, fence or recall. Going on required a gain of a quarter.

`bench night` with 160 clients on 30 storage machines of 1 core and 9 metadata machines of 2, 8 s after a warm-up of 5 s, alternating.
Each value is one run. The third pair at 7,500 writes/s had not finished when the machines were released.

| | Two rounds | Ceiling | Minimal program, two rounds; one |
|---|---|---|---|
| 800 writes/s: p50, ms | 10, 12, 11 | 5, 5, 5 | 10.4; 4.3 |
| p99 | 24, 33, 25 | 12, 12, 14 | 19.4; 8.2 |
| Metadata process, % of a core | 19, 21, 20 | 17, 17, 16 | |
| Commits per write | 1 | 0.41 | |
| 7,500 writes/s: p50, ms | 64, 56 | 41, 42 | 35.3; 18.5 |
| p99 | 139, 95 | 73, 75 | 63.1; 41.2 |
| Metadata process, % of a core | 37, 39 | 32, 30 | |
| Commits per write | 1 | 0.11 | |

Latency passes the test. Metadata CPU does not come near a third: with a ninth of the commits it falls by 18%. A likely cause, not
verified, is that its cost is per round of Raft messages, and batching had already made those fewer than the commits.

## One host

18 nodes on 16 cores that other jobs used too, at load averages of 29 to 48, so only the pairs are comparable. The frame is 16 MiB in
writes of 8 KiB through a mount, with an `fstat` before the close. Every file was verified.

| Three alternating runs | Two rounds | Ceiling | Option off | Option on |
|---|---|---|---|---|
| Frame, s | 11.5, 11.8, 5.5 | 4.2, 3.0, 2.6 | 6.3, 10.1, 6.3 | 3.2, 4.5, 2.8 |
| CPU of all nodes, ms per write | 7.8, 7.7, 6.5 | 3.5, 3.4, 3.1 | 7.0, 7.8, 6.4 | 3.7, 3.6, 3.1 |
| CPU of the mount, ms per write | 1.11, 1.04, 0.93 | 0.80, 0.72, 0.65 | 1.05, 0.96, 0.97 | 0.84, 0.64, 0.73 |
| `night`, 8 clients, 800/s, 4 s: p50, ms | | | 4.7, 8.9, 4.2 | 2.9, 4.0, 2.6 |
| p99 | | | 19.5, 15.9, 27.3 | 9.0, 19.1, 15.6 |
| Server CPU, ms per write | | | 5.4, 5.5, 5.8 | 4.6, 4.7, 4.1 |
| Writes in one round | | | 0 | 80%, 59%, 83% |
| 8 clients append to one file, writes/s | | | 1,229, 1,602, 1,604 | 1,142, 1,680, 1,576 |

## Where the code differs from the proposal

| Proposal | Built | Why, and the cost |
|---|---|---|
| Several writes in flight, with sequence numbers | One; the file offset is the sequence | No write has successors, which removes the model's counterexamples 2 and 3. A second write waits, and a third ends the lease |
| A renewal can change tokens | Segments and tokens are fixed. A fallback ends the lease | Removes case 4. A new segment, epoch or token costs two writes their second round |
| Every stripe has a header, and boundaries form a chain | Only leased stripes. A node searches for the random lease id, and checks a CRC that covers the address | Removes case 7 and the hidden boundary. Recovery reads all that the client wrote to the segment since the last batch |
| The same header in all 14 shards | The same in the 10 data shards | Each parity shard then has a non-zero multiple of it, so it is a codeword, and rebuilds need no change |
| The final sequence is in the session | The final size is in the lease's record | Batches and releases are idempotent without a session |
| Recovery waits until silent nodes are dead | Until they are removed | Three dead nodes can return with an acknowledged write |
| Restore replaces all tokens | The token includes the node's epoch | No request is needed. A node with an old map keeps its token, so the holder also stops after 4 s without a renewal |

The first version kept the commit watermark below every lease. That is simpler than pinning, but one undecidable lease stopped reclamation everywhere.
The spin models describe the proposal, not these changes.

## Invariants and traps

Tests are in `tests/simulation/cluster/write_lease_test.cpp`, `tests/unit/metadata/write_lease*_test.cpp`, `tests/unit/storage/fence_test.cpp`,
`tests/unit/erasure/lease_header_test.cpp` and `tests/cluster/test_leased_writes.py`.

| | Implemented | Tested |
|---|---|---|
| L1, no acknowledgement after a recall or revocation | Yes | Paused and cut-off holders, also after all nodes restart |
| L2, durability | Yes | Holder and 2 rollbacks at exactly 12 shards; a simulated power loss |
| L3, a refused write never appears | Yes | Yes |
| L3, `outcome_unknown` only without a majority | **No**: also when an overloaded partition answers a release too late | With only followers reachable. The checker shows the miss |
| L4, a delay below 1 s | Yes. A read below the committed size still waits if it shares a request with one beyond | A paused holder with 2 paused storage nodes. Not with a failed leader or a long scan |
| L5, once | Yes | Repeated batches, a write in flight during recovery; hedged copies only in the decision's unit test |
| L6, pinning | Yes, of whole segments | `gc run` with a lease that cannot be settled |
| L7, `backfill wait` and `admin backup` | Yes | Both |
| A renewal stores a rolled-back node's token | Cannot occur | |
| A sync ends after the fence | Yes | Yes; also a new leader during recovery |
| A hidden boundary | Cannot occur | All 14 shard indexes, and rebuilds |
| A hedge wins in another segment | It falls back | Yes |
| The fallback races with recovery | Yes | Yes |
| A delete before the fence | The delete conflicts until the lease has ended | Yes |
| Followers, witnesses, listings, transactions | Yes | Yes; witnesses only in the random simulation |
| `gc run` closes the segment | Yes | Yes |
| A commit waits for a revocation | It is refused definitely. Each attempt costs a log entry, at most one per 64 ms | For a delete |
| Restore and `admin recover` | A restore discards leases. `admin recover` keeps them: at first it discarded them too, and lost acknowledged writes | Each, and the epoch's fence separately |
| Old replicas | The protocol version of this release | Not for leases |
| Over 1% of writes fall back | **No**: there is no grant at create, and the standby's tokens are unknown | |

`put` has the option too, but gains nothing: its writes of 4 MiB are concurrent, and above the limit of 1 MiB.

## Fault tests

The random whole-cluster scenarios also run with leases (`LeaseSeed/*`), with private logs that other clients read, extend and delete.
Their 9 scenarios passed with seeds 1 to 24 before pinning, 25 to 36 after it, and 1 to 8 on the final code. The planted bugs ran only against the directed tests.

| Planted bug | Caught by |
|---|---|
| The fence keeps the token; the holder ignores tokens; the incarnation survives a restart | `HolderThatMissesTheRecallIsFenced` |
| The token is read before the sync | `ShardThatIsSyncedAfterTheFenceGetsTheNewToken` |
| The token lacks the epoch | `NewEpochFencesEveryLease` |
| Reads do not recall; transactions do not | `EachUseOfTheFileRecallsTheLease` |
| Acknowledgement during a release | `RecallsDuringWritesAndGrantsLoseNothing` |
| A restarted node counts as continuous; a drop at 2; a commit at 10 | `WritesOnTwelveNodesSurviveTheirHolderAndTwoRollbacks` |
| No pinning | `UnsettledLeaseKeepsOnlyItsOwnSegmentsFromReclamation` |
| A refusal before the release | At first nothing; now `WriteThatRecoveryCanCommitIsNotRefused` |
| A recall before the grant is forgotten | Nothing. A client releases only granted leases, so this costs a revocation and loses nothing |

The history checker ran with `--set client.use_write_leases=true`, on 16 cores that other jobs used too. No run had a lost, torn,
stale or visible refused write.

| Run | Load average | Operations | Violations |
|---|---|---|---|
| 9 scenarios without overload | 40 to 190 | 127,118 | None |
| The default schedule, before pinning and the suspension; stopped after 400 s, without the final audit | 55 to 70 | 219,451 | 18 `definite_result`, 8 `deadline`, 7 `starvation`. Those examined were during overload, and included unanswered releases |
| `overload_kill_2` | 190 | 27,517 | 216 `availability`, 9 `definite_result`, 20 `deadline`, 7 `starvation` |
| The same with the option off | 160 to 190 | 18,056 | 10 `availability`, 12 `definite_result`, 2 `deadline`, 7 `starvation` |

The last pair says little, because the machine was too busy for either. Releases have since been given the weight of commits on a busy leader, which is not measured.

## What remains

1. A definite refusal under overload. A client stops using leases for 10 s after a transient error, which does not help the writes in flight.
2. A grant at create, and a holder that answers its own `stat`. Today that recalls its lease, and the file gets none for 2 s.
3. An independent review and check, and a power loss on separate machines.
4. Measurements of the real code on separate machines, around a leader's failure, and of `tail -f`, `ls -l`, cleanup and the headers' space.

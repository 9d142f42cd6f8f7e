# Safety review

A model review, not a human one, by a model that wrote none of the reviewed code. It read reclamation,
repair, the client, the metadata state machine, Raft, replication, storage, RPC, TLS, backup and restore.
It did not read the event loop, the codec, placement, most of the controller and the mount, or the
benchmarks. Timings are from a machine at a load average above 100.

## Bugs that were reproduced and fixed

**One unreadable RocksDB block could delete a live segment from all 14 nodes.** After a read error the
group store finds nothing, and the node discards its responses and proposals. The fragment sweep does
neither: it took the absent record as proof of reclamation and sent the deletions before the replica
stopped. During `gc run` it handles 16 nodes at once. `is_reclaimed()` is now false after a disk error.
The simulated disk could not fail a read, so no seed could find this; now it can.

**An outage of five nodes destroyed data that only a backup referred to.** With nine shards reachable and
no reference, the segment looked complete and empty. Once the nodes were dead, its fragments were
"moved" with no bytes, the seal retired the old locations, and the returning nodes deleted them. Such a
segment is no longer sealed while a location does not answer.

`false_deletion_test.cpp` has both. Before the fixes, each ended with an unreadable file.

**A partition with about a million files slowed down sharply.** Unlinking them had not finished after
10 minutes. Wrong guess: tombstones. `strace` showed 1,170 reads of one 4,223,306-byte block in a second:
the Bloom filter of one table file was larger than a 4 MiB shard of the block cache, so it never stayed
there. Filters and indexes are now partitioned. `rocksdb_store_test.cpp` counts the bytes that 2,000
gets read: 10 GB without partitioning, against a limit of 20 MB.

| `partition_benchmark --files 1000000`, event loop CPU per operation | Before | After |
|---|---|---|
| Create | 8.3 us | 9.2 us |
| Append | 40.4 us | 6.3 us |
| Unlink a file of four extents | not finished when the run was stopped at 7 min | 58.5 us |

## Do elections sustain themselves?

A run on an overloaded machine had 398 `outcome_unknown` and terms up to 34. In the simulator, all 18
nodes were impaired for 30 s, under 4 clients. One seed; five groups.

| Impairment of every node | Leader changes | With one defence off | Acknowledged writes | Failed (`outcome_unknown`) |
|---|---|---|---|---|
| None | 0 | | 1,093 | 0 |
| Random pauses up to 100 ms | 44 | 0 (a) | 1,046 | 0 |
| Random pauses up to 400 ms | 45 | 18 (a) | 297 | 0 |
| Network delay 40 ms | 46 | 0 (b) | 530 | 0 |
| Network delay 80 ms | 51 | 0 (b) | 251 | 1 (1) |
| Network delay 140 ms | 59 | 14 (b) | 95 | 50 (9) |
| Disk delay 250 ms | 1 | 0 (b) | 146 | 15 (2) |
| Disk delay 400 ms | 0 | 0 (b) | 68 | 89 (5) |

(a) `active_election_timeout_ms=0`; (b) `slow_leader_threshold_ms=0`.

The 60 ms timeout explains high terms, but those elections failed no write, and at most two followed
the end of an impairment. Unknown outcomes come when a commit takes longer than its reserve, also with no
election. When every node is slow, hand-overs are useless and cost something: without them the 80 ms and
250 ms rows had 343 and 193 writes and no error. The defaults stay, because they serve the case of a few
slow nodes. The simulator charges no CPU time, so feedback through CPU load is not ruled out.

## Can the cluster simulation fail?

Bugs were planted in a copy, one at a time. The scenarios then gained a run with 11 nodes, `gc run`,
`fsck`, a final check that deleting all files leaves no fragment, store read errors, races with a slow
rewrite, and seeds without compaction, which can hide errors of repair by rewriting the data.

| Planted bug | Seeds of 6 that fail, before | After |
|---|---|---|
| Compaction swaps at 12 shards | 0 | 6 |
| A mark skips one partition | 6 | 6 |
| No deduplication | 6 | 6 |
| No commit watermark | 5 | 5 |
| Unconditional swap | 0 | 2 |
| Acknowledgement at 11 shards | 0 | 5 |
| Seal of an incomplete segment | 0 | 1 |
| No read barrier | 6 | 6 |
| No sweep of orphaned fragments | 0 | 6 |
| An abort keeps the new inode | 0 | 0; `AbortDeletesAPreparedInode` fails |
| A mark ignores a partition's error | 1 | 0; `NothingIsReclaimedWhileAPartitionDoesNotAnswer` fails |

## Two other checks

- `test_cleanup_floods_metadata_only_with_the_defence_off` turns hedging off and subtracts all retries of
  the client, so it would pass a client that retried `file_gone` itself.
  `MetadataRefusesExactlyOneRequestPerDeadHandle` now counts with the defaults and subtracts nothing.
- `tests/test_one_definition_rule.py` fails if two types with external linkage have one name. It does not
  cover functions.

## Suspected from reading

- `admin restore` accepts a backup that an earlier restore has invalidated, and it checks the retention
  only before the staging, which can take long. Either gives unreadable files without a warning.
  Both were fixed later, with tests in `test_recovery.py`.
- Read errors, a stale cluster map and clock jumps could discard data. All three were
  [reproduced and fixed](../decisions/proof-before-deletion.md) later.

# Second review: the optimizations since `4535d2c`

Also a model review, by a model that wrote none of the reviewed code. It read every change to `src/`,
`proto/` and `python/`, and every change to an existing test. It did not review the measurement tools.

## Findings

**A cached read could return shifted bytes.** A read of several extents that lay consecutively in one pending
block of the cache waited once per extent, and returned a slice from whichever extent saw the block ready.
If its deadline ended the first wait and the read-ahead finished during a later one, that was the wrong
offset. Pausing the client across both events reproduces it:
`ReadAheadThatEndsJustAfterTheDeadlineOfAReadCausesNoWrongBytes`. The slice now starts at the first extent.
The bug was never released.

**Scaled election timeouts made failover outlast the commit reserve.** A commit is sent until 900 ms before
its deadline, so a longer failover ends in `outcome_unknown`. The existing test of a slow network did not
time its failover. In the simulator, at a round trip of 40 ms, the leader and three followers were killed or
paused; 400 seeds:

| Largest factor of the election timeout | Next write, median | Over 900 ms |
|---|---|---|
| 1, as released | 408 ms | 2 |
| 3 | 532 ms | 1 |
| 4, chosen | 606 ms | 4 |
| 8, as reviewed | 727 ms | 23 |

Wrong guess: that some factor keeps every failover below 900 ms. The first 40 seeds suggested so for 4, and
400 showed a tail at every factor. `FailoverWithScaledTimeoutsRarelyExceedsTheCommitReserve` therefore
allows 4 of 200; a factor of 8 has 6. Four was preferred to three because needless elections on loaded
machines were the reason for scaling. At a round trip of 80 ms, the median failover takes about 0.9 s, with
or without scaling: the promise of 1 s does not hold on such a network.

**A stripe in flight could raise a false alert.** `StripesInFlightDoNotLowerTheReportedRedundancy` began to
fail during this work. A trace showed two checks of one segment 200 ms apart, so a range that "the previous
check saw" was still unacknowledged, and was reported with 10 shards. That rule is in the release too; the test's
schedule had not met it. A range now counts only half a check interval after it was seen. The test is unchanged.

Two more were found by reading, and fixed with tests:

- Read pacing passed four connections per iteration of the event loop, however long the iteration was. A
  leader that commits saturate would have answered a few hundred reads a second.
- A checkpoint held 128 descriptors per disk. Near the process's limit it would have failed, and refused all
  writes, where one free descriptor had sufficed.

`ExcessWritesAreRefusedBeforeTheirShardsAreSent` failed at the end of the review, with a useful share of 0.898 against
a limit of 0.9. Over 20 seeds the share is 0.885 to 0.964, and 6 fail; without congestion windows it is 0.22.
[Overload](../decisions/overload.md#commits-that-overtake-refused-ones) has the cause and the fix.

Suspected: a scan over many deleted keys now calls RocksDB's `Flush()` without waiting, on the event loop of a
metadata node, and that call may queue behind a stalled write. The third review, below, reproduced and fixed it.

## What was checked without a finding

| Area | Check |
|---|---|
| Intents, padding, batched syncs | Read against checkpoints, drops, cache eviction, a full disk and failed syncs. 1,500 new seeds of each simulated crash and corruption test of `storage_test` |
| Stored formats | A cluster of 14 processes alternated four times between the released binary and the new one, with 1 MiB, 700 KB and 13 KB writes and a kill of all nodes before a checkpoint was due. Every file was intact and `fsck` found no missing shard. A downgrade works, so it need not be refused |
| Witnessed reads | They accept a voter exactly when a read barrier would: same lineage and term, in the leader's latest membership, not recovering. Leases count from before the request. Extent hints only fill the cache of immutable stripes |
| Threads | With ThreadSanitizer: `runtime_test`, `fuse_test`, the real-disk storage test and 57 tests of mounts and file commands. With AddressSanitizer: seven C++ test programs and 31 cluster tests. No report |
| Whole cluster | 60 new seeds of every scenario of the cluster simulation |
| `fsck` | Every kind of problem is still reported. A range that is both missing from the reverse index and unavailable now shows only the former. An orphaned inode far above its partition's id counter is not scanned |

## Existing tests that changed

| Test | Change | Verdict |
|---|---|---|
| `PausedNodeGetsNoMoreThanItsShareOfTheChaseBuffer` | Expects padded shards | As strict: still exactly 11 shards |
| Replication's `random_faults_test.cpp` | A reader and a new fault, so seeds map to other schedules and each old fault is drawn 12/14 as often | Stricter: all assertions remain |
| Cluster simulation, history checker | `witnessed_read_threshold = 1` | As strict: concurrent reads still use the barrier |
| History checker | More workloads and faults; backups and drains must affect no write | Stricter. A private log now stops after 500 failures, and the new writeback clients are exempt from the deadline and availability checks |
| `test_bad_input.py` | Clients may call `get_term` and `scan_references` | Sound: both only read, and the set is still exact |
| `BufferedGroupStoreTest` | Half of the keys are longer | Stricter |
| `test_data_above_the_atomic_limit`, `test_full_cluster_accepts_writes_again_after_deletes` | More data, more assertions | Stricter |
| `FullClusterTest`, the codec, planner, extent map and mount option tests, the fuzzers | Helpers and signatures | Unchanged limits |
| `scale_test.cpp`, before the release | Connection bound from 1.5 to 2 times the small cluster's | The reason holds, but the bound was loose; replaced |

A storage node of the scale test holds 84 fragments of open segments. Each costs a connection from its client and
at most one from its owner's leader, and there are only 8 leaders per unit of scale. The test now allows that
sum, with the idle connections and 10%: about 105, 122 and 188 at scales 1, 3 and 17, where 96, 112 and earlier
151 were measured. Twice the small cluster's count allowed 192 at every scale, and left the small cluster unchecked.

# Third review: what the second left open

Also a model review, by a model that wrote none of the reviewed code. Its own fixes have had no further review.

## The event loop waited for RocksDB

In RocksDB 7.8.3, `DBImpl::FlushMemTable()` without `wait` returns at once if writes are *stopped*. Otherwise it joins
the write queue, so it waits for a write that is only *delayed*: with three unflushed memtables, or 20 files in level 0.
The delay is the previous batch's size at 16 MB/s or less. `ScanOverDeletedKeysDoesNotWaitForAStalledWrite` occupies the
flush thread to get there, and the scan then returned only after the delayed write. A scan now skips the flush while any
write is in progress, and a later scan makes it. A thread for the flush was not needed.

The same search found a worse call. `ReplicaStorage::erase_data()` was an ordinary write on the event loop, which also
waits while writes are stopped. It follows the installation of a snapshot, when a stall is most likely. It now runs on
a worker thread. No stall of a real node was observed; the test shows only where the write runs.

## Three fixes that had no review

Each fix was undone in a copy, and its test failed.

| Commit | Verdict |
|---|---|
| `c5236f4`, the cached range | Correct. All hits are then consecutive in one block, so any of them that sees it ready may return the whole range. If none does, all are fetched again |
| `131b051`, the election timeout | Correct: heartbeats follow the capped timeout, and the lazy followers' 32 ms stay far below it. With a factor of 8 its test has 15 late failovers, against a limit of 4. It accepts up to 2% of failovers beyond the commit reserve at a round trip of 40 ms, which `guarantees.md` excludes from P2 |
| `b283b8f`, one free descriptor | Correct. A failed early sync stays `io_error` and is never retried, and a repeated `create_directory()` syncs the parent again. From reading, not reproduced: if another thread takes the last descriptor just before the directory's sync, that counts as a failed sync, and the disk refuses writes until a restart. No data is lost. [Since reproduced and fixed](#running-out-of-descriptors) |

## Two tests that were loosened

**`674fe3d` raised the dead timeout of the lagging replica's recovery test from 1 s to an hour.** With 1 s and a wait
of 12 s after the kill, the spare node replaced the lagging one, and the file that the test expects to be lost survived. So the
timeout is the test's premise and no limit on the system, and the change stands. The assertion of that loss accepted any
error of `stat`; it now requires `not_found`.

**`c6169eb` raised the bound of `HedgesStopWhenEveryNodeIsSlowerThanTheHedgeDelay` from 3 to 4.** The same commit made the
mean latency rise more slowly and gave hedges an initial credit of 4. So the bound became the credit, and did not
say when hedges stop. The test now allows those 4 in the first 10 writes, and none in the next 300, which earn new credit. The
system passes. With a delay that ignores the mean latency, there are 11.

`put`'s own window was not redundant, and hid [a regression](../decisions/file-commands-and-libraries.md#put-and-the-congestion-window).

# Fourth review: the priority of commits

A model review of the changes from `a790f69` to `edc4414`, by a model that wrote none of them. Its own fix has had no further review.

## A latency spike slowed failover

For 5 s after a few slow responses, the peak latency made every hedge wait 400 ms. With four paused voters only the fifth attempt
may reach a live one, and that was due after 1.6 s. A simulation paused the leader and 3 random followers 1 s after three responses
of 400 ms, and gave a commit its reserve:

| | `outcome_unknown` in 200 seeds | Longest call |
|---|---|---|
| Without the spike | 0 | 284 ms |
| After the spike | 4 | 1,250 ms, the deadline |
| After the spike, with later hedges sharing the remaining time (`ead9057`) | 0 | 1,038 ms |

The first hedge keeps its delay, and none is sent while the leader answers other calls. `CallAfterALatencySpikeSurvivesFourPausedVoters`
fails without the fix. [Its effect under overload](../decisions/history-checker.md#one-machine) is within the noise.

## What was read without a finding

| Area | Reason |
|---|---|
| An unopened connection is no attempt | The request is handed to the connection only after the last check, in the same step that counts it. The end of a call cancels the attempts that still wait. So a definite error cannot precede a send |
| `overloaded` for late shards | No commit has been sent, so either error is definite |
| Pre-votes that outlast a timeout | Votes and pre-votes share a handler, but the sequence changes with the role, and responses of another term are ignored. A late pre-vote can only start an election |
| Saturation, entries in heartbeats, longer apply slices | They change timing only. A saturated group uses the longer election timeout, which may contribute to the unknown outcomes when its leader fails |
| Input classes | Socket and interrupter handlers tolerate a repeated event, and a destroyed watch clears both events. Probes use the shard method, so they do not raise a data connection's class. [A metadata overload](../decisions/history-checker.md#separate-machines) did not starve shards |
| Encoding and checksums on worker threads | Stripes own their bytes, which nobody changes later. Cancellation waits for the computation, whose outputs outlive it |
| Asynchronous `erase_data()` | Data ids are random and never reused, so a late erasure cannot hit live records. `open()` repeats a lost one |
| The skipped RocksDB flush | A scan never waits for the lock, and durability does not depend on that flush |
| `put`'s split chunks | A repeated write has the same bytes and offsets. Retries end 10 s after the last success |

## Two tests that changed

| Commit | Change | Verdict |
|---|---|---|
| `c2170c3` | The overload's generator is two processes | As strict: the same 512 clients, rate, 6 threads, start time and directories. Both manifests are verified. A second's stall was already the maximum over all threads |
| `bc0ae12` | The spill test samples 20 s instead of 4 | As strict about the lasting shares: the same bound and warm-up, with less noise. Slightly weaker about time, since spilling that began a few seconds late could now pass. `FilesThatManyClientsCreateAtOnceSpreadBeforeTheirFirstCommit` still requires a prompt start for a burst of creations |

## Running out of descriptors

With `RLIMIT_NOFILE` at 0 between a fragment's write and its sync, the directory's `open` failed and counted as a failed sync.
Keeping the directory open would have needed a second free descriptor, so `sync_directory()` now reports a lack of
descriptors as `unavailable`. That distinction also closed a gap in D4: every error of `create_directory()` had been
retried, including a failed sync of the parent.

The journals and the disk probe keep their files open, and the cluster map's file is retried. RocksDB had the same fault with
a far wider window: every flush opens a table file, and one failure makes the database refuse all writes. That failed the disk
of an index, and stopped all replicas of a metadata node. Its background threads now wait for a descriptor. A read that
has to open a table file still fails, because it can run on the event loop.

## Saturation reports and one log entry per commit

A model's review of `9547328..6096bb5`. It found no wrong answer and no loss of data. `6059f67` fixes four defects, each with a
test that fails without it. The figures are from the simulator; the fixes' effect on a real overload is not measured.

| Defect | Evidence | Fix |
|---|---|---|
| After a saturation report or a latency spike, 25 or more concurrent calls with only the commit reserve did not get past four paused voters | All of them `outcome_unknown`, in 1 or 2 of 8 choices of voters. Probes came every 200 ms, and a silent voter was suspected only after 400 ms | A probe skips voters that have been silent for 100 ms. Its period is a quarter of the remaining time, from 100 to 200 ms |
| One saturated storage node counted as saturation, because it responds in batches and three consecutive flags exceed the threshold | Write p99 rose from 11.8 to 21.9 ms at 500 writes/s | The data lanes also need flags from three distinct nodes within 5 s |
| With one saturated leader of two, the estimate alternated, and each onset cut the shared window to its writes in flight | The other partition's p99 rose from 1.0 to 18 ms | An onset counts only after 1 s without saturation |
| Only writes enlarge a window, so an idle client kept a small one | 20 s after a saturation, a burst of 500 writes took 486 ms instead of 60 | Such a window is unlimited again after 10 s without saturation or a latency near the target |

One saturated leader still counts as saturation, since no quorum masks it. While it leads, its latency is part of the mean that
limits the client's writes to all partitions.

| Read without a finding | Reason |
|---|---|
| A stored result in `propose_commit_once` | The tables hold only committed commands, and a commit's result never changes, so a deposed leader may return it. Applying a duplicate does the same lookup. An expired session goes through the log, and validation refuses `client_id` 0 |
| The wait for an earlier attempt | The tables are fetched after it, so a snapshot cannot leave a dangling reference. Every exit of the earlier attempt, including cancellation, wakes the others, and one of them proposes |
| Frames of `779ef9b` | Its clients ignore `method_id` in a response, and its servers send 0 |
| The changed tests | The night test compares the same values over more intervals. The latency spike test kept its deadline and voters |

Of 25 mutations of this code and the fixes, 4 passed the tests for that code, and each now fails one: a waiting attempt that gives up with
the earlier one, a share that outlives its expiry, an early error that counts as a timeout, and a shared window that shrinks
without saturation.

## Review of the changes for 0.4.0

This review is model-labelled. It traced interleavings in the source, and compared each changed test with that of 0.3.0.
Each fault below had a failing test before its fix.

### Faults

| Fault | Fix |
|---|---|
| A handler answered `not_leader` on a node that still led. The client then waited for a later term, and all its later calls to that leader failed | Only the routing step sends `not_leader`. Correcting one handler, as was done first, left others |
| A client that knew a term which a rollback of all voters had lost never accepted the new leader. With 4 lost elections the restart overtook the lost term, with 20 it did not | A query that has waited in vain returns the member's present leader, and the client adopts it |
| The listener probe deposed a leader with a queue of handshakes | See [the slow leader](../decisions/raft-slow-leader.md) |

Answering a query at once with an earlier term was rejected, because every lagging follower would then undo a failover.

### Traced without a finding

- **A definite error, and then the mutation.** A call forgets only the attempt that was refused. An abort's result counts only if
  the session table stores it. A conflict erases a pending result, but never the result of an abort.
- **Applying twice.** All attempts share a sequence. A new one follows only a definite error.
- **A live file called gone.** The query is a linearizable read and tests the same two conditions as a commit. The table outlives
  a restore, which is one reason to remount after one.
- Lock checks at commit, the parity check of rebuilds, and the adoption of fragment locations.

The mount's system calls, claims on open files and the health reports were not reviewed.

### Remaining limits

- A mutation's lifetime is bounded by its partition's term, not by a clock. If the partition has no majority for ten minutes,
  a dead client's request or unfinished transaction can apply after them. The partition has acknowledged nothing meanwhile, but a
  rename can then replace a newer file in another partition. This was traced, not run.
- A rebuild from exactly ten sources, and a copy of a shard, are not verified until the next scrub.

### Changed tests

| Test | Verdict |
|---|---|
| Cold start, removal and one rollback with 7 voters | As strict: each tests both sides of the new limit |
| Three pinned Raft seeds | They no longer produce the same faults. Without the rule about learners' positions, two unit tests and the random run fail. The two seeds about a removal have a scenario instead |
| The oldest silent connection | Stricter: exactly one connection closes |
| Write faults in `bench` | As strict: the run must still report a failure, and the expected one must appear |
| Methods of the client key | The test sent protocol version 1 and failed. `abort`, `commit`, `update_claims`, `wait_for_leader` and `check_replication` add no right. `replace_down_voters` changes the cluster map, but only as the controller would later; it is documented now |
| `PartitionOverloadTest` with 2 proposals | As strict: it still requires more refusals than successes, and the same ratios |
| A refusal within 1 ms instead of 0 | Needed for the query that finds a deleted file |
| `NodeHealthTest` | As strict, on real connections |
| The bounded proposal queue | Had lost the check of refusals. Restored in a new test |
| Compaction of recreated generations | Had lost the check that a segment is deleted. Restored |
| Tests of saturation flags, deferral and input classes | Their mechanisms are gone. Four whose behavior remains are restored: two slow disks, delayed storage nodes, a burst, and a forwarded call with four paused voters. The second no longer forbids waits in the window. Two more that limited such waits, for one slow leader and for a write of many stripes, are not restored |
| Eight tests of the congestion window on a queue model | Deleted without a replacement. Five passed unchanged on the write window |
| A dead client's mutation | With forwarding restored it failed only through a retransmission on a blocked link. It now fails through the paused voter |
| `file_gone` before a refusal | Fails without the query, as it should |

The other three window tests failed on the first write window:

| Case | Required | Measured |
|---|---|---|
| 3,000 clients at twice a capacity of 5,000 or 1,500 writes/s, on a server that also serves expired writes | 98% of the capacity | 0 |
| The delay rises from 2 to 300 ms at 95% load | No error | 2,995 of about 19,000 |
| 1,200 writers on 4 clients, each waiting for its last write | No error | 1,423 of 24,000 |

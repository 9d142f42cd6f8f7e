# Review of the changed tests, 3b7592b to 482ba17

Model-labelled, by a reviewer who wrote none of the changes. Verdicts come from reading, unless a run is named. No seed changed and no test file was deleted.
Changes that are not listed only add tests, checks or helpers, or follow a changed signature.

| Test | Verdict | Reason |
|---|---|---|
| `StepOfNewClientsToNinetyPercentFailsNoWrite` | **Weaker** | Errors below 3% skip it instead of failing it. In a run, all 9 cases had none |
| `…TheRateKeepsGoodput…` | **Weaker** | The floor for metadata and shared roles fell from 0.9 to 0.8, with a skip between. In a run at 88dcdcb, they kept 0.9 |
| `OnlyTheExcessIsRefusedAndOnlyAfterOneSecond` | **Weaker** | Early refusals and a light client's errors only skip, also in the old cases. In a partial run, only the 2 new cases with shared roles needed that |
| `…LeaderInAnOverloadStarvesNoClient` | **Weaker** | Starvation of any length, and unknown outcomes with leases, only skip. It gains cases and a goodput floor |
| `FileGoneTakesPrecedenceOverOverloadAfterAMissedRecall` | **Weaker** | Unchanged, but with the new default its client has no lease, and so misses no recall |
| Other cluster and maintenance tests with default settings | **Less coverage** | They no longer use write leases or read leases on files. Client and load simulations also run with write leases, and the checker with both |
| `test_backup_is_restored_after_every_metadata_node_is_lost` | **Slightly weaker** | It counts names while read-only, and compares contents only at the end |
| `test_group_recovery_keeps_the_uncommitted_writes…`, `test_recovery_from_a_lagging_replica…` | **Weaker, by design** | They check the same data only after voters are added, because a recovered group is read-only until then |
| `HolderReportsLostWrites…` | **Weaker, by design** | It waits for the dead timeout, because an empty disk may be unmounted. Same assertions |
| Checker: `ETIMEDOUT` on a writeback mount | More permissive, correctly | The old rule was wrong for writes that are documented as unbuffered. Buffered writes keep it |
| `test_groups_recover_from_their_surviving_replicas` | As strict | It asserts the new read-only state, then makes the same writes |
| `GroupWithoutMajorityIsRecoveredFromOneReplica` | As strict | The refusal for a group with a leader moved to the command, where a cluster test covers it |
| `UnlockThatFailsDuringAnOutageIsCompletedLater` | As strict | It expected "never applied" for an unlock that is applied |
| `RecoveryWaitsForTenShardsAcrossLeaderChanges` | As strict | A truncation replaces the deletion, which is now allowed and has its own test |
| `CallThatIsUnsentAtItsSendDeadlineHasNoEffect` | As strict | Relays are cut off too, so that the call stays unsent |
| `CopyIntoASegmentThatHasClosedIsRepeatedOnce` | As strict | An exact byte count replaces a request count that included probes |
| `ScanOverDeletedKeysDoesNotWaitForAStalledWrite` | As strict | A blocked write replaces a timed stall. The scan must still end first |
| `BackupRetentionTest` (2 replaced), `ShorterRetention…` (removed) | As strict | Tests of per-backup records cover the same rules. The range limit no longer exists |
| `ReferenceThatARecoveryReturnsKeepsItsSegment` | As strict | Another request starts the rollback epoch |
| `RebuildStepsCover…`, `TooFewNodesOrTooLittleSpace…`, `ScrubberReportsPersistentReadError…` | As strict | They assert the fixed behaviour. The last still shows that nothing is dropped |
| Version numbers, method 314, `UnknownFormatIsRefused…` | As strict | They follow the new formats. A damaged version field has its own test |
| `test_malformed_and_oversized_frames_get_errors` | As strict | It waits for the same line, because the log is asynchronous |
| The helper `is_healthy` | As strict | It ignores only a problem that `status` did not report before |
| `ClientThatLosesOnlyTheLeaders…`, the short checker run, the restart model, crash markers | Stricter | Success is required, or cases are added |

| Replacement of a reproducer | Verdict | Reason |
|---|---|---|
| `test_io_uring_at_the_file_offset_is_refused` | As strict for BR-10, **weaker for MNT-3** | It shows that no such write is acknowledged and lost, not that it works. In a run, 60 of 60 were refused and 20 of 20 appends stored. It omits untraceable callers and the documented ring exceptions, where the loss remains |
| `restore_leased_write_errno` | As strict | The added wait lets the lease be granted. It needs `client.use_write_leases=true` |
| `restore_lineage_fast_clock` | As strict | All nodes are delayed, so that the same node imports |
| `unreachable_new_node_blocks_voter_repair` | As strict | The voter is lost sooner, while the new node is still a member. Same 90 s limit |

In one run each, the three adapted scripts failed on 3b7592b and passed on 13ea996.

## After the review

- The four overload tests have their original assertions again, for all of their old cases but one: with slow disks and leases, the default seed fails a light client's writes. [The overload entry](../bugs/overload.md) has the rates at which other seeds fail.
- `FileGoneTakesPrecedenceOverOverloadAfterAMissedRecall` turns write leases on.
- The calibration `SustainedRateIsNearTheCapacity` offers shared roles with leases 1.35 times their rate, because no write failed at 1.25. Raising that rate from 1,500 to 1,620 instead gave a goodput of only 78% in the fourfold overload. A second model judged this **weaker** for that one case.
- `test_node_refuses_unknown_versions_and_leaves_the_file_unchanged` gives its edited record a valid checksum, as the reviewed unit test does.

# Review of the changed tests, e3a1950 to 5a2d009, and 4dba02e

Model-labelled, by a model that wrote none of the changes and ran no test. No seed changed. Unlisted changes only add checks, remove an expected-failure mark, or follow a signature or a new method.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `BottleneckTest`, `FailoverTest` | No | **Weaker.** Five assertions only skip on more hardware: goodput, recovery, the step to 90%, early refusals and unknown outcomes. Goodput, recovery and early refusals each failed a case on the default seed that had passed, so a regression is not ruled out. The hard goodput floor is 50% instead of 90%; errors in the recovery have no limit |
| `test_aio_appends_beside_stat_calls_overwrite_nothing` | No | Stricter on lost records. **Weaker** on success: 5% may be refused, also with `O_APPEND` |
| Checker: an asynchronous write is repeated after `EOPNOTSUPP` | Outdated by a documented refusal | **Weaker.** It would pass if all were refused. A refused append that was applied still shows |
| Checker: a short transfer is replaced by a `read` | Only by reading; no failure was shown | **Weaker.** A false end of file shows only in logs, which are never truncated |
| `test_rebuild_does_not_decode_from_a_wrong_shard` | Probably: ten sources cannot reveal a wrong shard | **Slightly weaker.** Same assertions, but only `RebuildFromTenSourcesIsCorrectedWithoutAScrub` now covers a loss across a restart |
| `test_node_starts_without_a_disk_that_hangs…` | No | Stricter, with a second disk and no mark, but it waits 180 s instead of 75 |
| `test_idle_descriptor_sees…`, `test_sendfile_sees…` | No | They must pass now, but with long timeouts and fixed leaders instead of the defaults |
| `test_size_includes_the_concurrent_appends_of_both_mounts` (new) | Not shown | **Workload changed after 2 of 10 runs failed.** A change of leader loses the watches, which is plausible and has its own test, but no failed run was traced to one |
| `test_finished_io_uring_entry_does_not_misdirect…` | Yes: a correct append is allowed | As strict on the contents |
| `test_aio_rwf_noappend_at_an_earlier_size…` | No | Stricter: the contents must be right. It repeats a documented refusal |
| `test_owner_cannot_set_the_setgid_bit…`, `test_new_owner_changes_the_mode…` | Outdated by file watches | As strict. A write-only descriptor keeps the stale attributes |
| `LeasedPathResolvesWithoutRequests…` | Yes: by default, no request means trusting a stopped clock | As strict. `ReferenceClockTest` covers the default |
| `test_holder_of_a_lock_in_a_failed_partition…`, `SegmentOnAHungDisk…` | They allowed or required a refusal | Stricter |
| `test_methods_agree_with_the_os_module` | Only slow | As strict. The four slices cover every case |
| `HostResolverTest` | Yes: a pending lookup could take the response first | As strict. The response now follows the waiter's registration |
| `QueuedBytesFallToZeroOnceThePeerReads` | Yes: its own copying could reach the connection's timeout | As strict, with the same bytes |
| `test_node_refuses_unknown_versions…` (4dba02e) | Yes: without a valid checksum, the record is damaged instead of newer | As strict, with the same assertions |

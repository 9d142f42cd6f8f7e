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

- The four overload tests have their original assertions again, for all of their old cases but one: with slow disks and leases, the default seed fails a light client's writes. [The overload entry](bug-overload.md) has the rates at which other seeds fail.
- `FileGoneTakesPrecedenceOverOverloadAfterAMissedRecall` turns write leases on.
- The calibration `SustainedRateIsNearTheCapacity` offers shared roles with leases 1.35 times their rate, because no write failed at 1.25. Raising that rate from 1,500 to 1,620 instead gave a goodput of only 78% in the fourfold overload. A second model judged this **weaker** for that one case.
- `test_node_refuses_unknown_versions_and_leaves_the_file_unchanged` gives its edited record a valid checksum, as the reviewed unit test does. Nobody else has checked that change.

# Four cluster tests failed now and then

Found by a model that ran the cluster tests with 10 to 12 workers on 7 CPUs. The product behaved as documented in each case.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `test_recovery_from_a_lagging_replica…` | `cluster up`: `directory … is locked by another node` | The test had started that node without a pid file, so `cluster up` started a second process. It restarts such a process for 2 s, so the test passed only if the cluster was ready by then | The test writes the pid file |
| `test_downgrade_upgrade_and_finalization…` | `the start time … passed 0.1 s before the setup ended` | The benchmark had 0.2 s to read its start time | It has 2 s. The steps keep their times relative to the start |
| `test_failure_that_the_controller_has_not_seen…` | 8.45 MiB of debt instead of 6 | `put` wrote late stripes to a second segment. The nodes hold both copies, and the debt equalled their bytes | The expected debt is what the nodes hold. The expected repair follows from the file's size, once `gc run` has nothing more to rewrite |
| `test_recovery_refuses_to_discard_a_paused_member` | `rm -r` of `lost+found` gave `corruption` | Placement is random. If the orphan had a subdirectory in the recovered partition, its entry dangled, and `rm` removes such an entry only by its own path | The test first removes the paths that `fsck` names, as `docs/operations.md` prescribes. The old test failed 3 of 10 runs. The new one passes with that placement forced |

A pause of three nodes for 1.2 s during `put` reproduces the third. It also failed the other tests of `test_status_bounds.py` that store 30 MiB: `gc run` moved data to an unsealed segment, which counts as debt and not as repair.
All five cases pass with that pause now, with the default settings.

## Failed attempts

- The nodes' bytes are no expected value for sealed data, because garbage that compaction leaves needs no repair.
- A longer write timeout alone left 2 of 5 cases failing, because a hedge does not wait for it.
- Turning hedged writes off worked, but a reviewing model rejected it: the default settings were no longer tested.

## Found by reading

- `test_publication_across_a_restore_fails` accepted any error, such as a timeout during its pause. It now requires the error of the rollback, or an expired session. It fails on 0.6.0, and passes with 12 s added to its pause.
- Two tests skip if their set-up misses its race, and CI counted a skip as a failure. `conftest.py` now lists those two reasons. Neither skip was observed.

## Not explained

With 19 workers on 7 CPUs, the upgrade test got `overloaded` and `unavailable` in 1 of 10 runs. A node then needed over 2 s to start, so a lack of processor time is the probable cause.

## Cost

The upgrade test takes 1.8 s longer for each of its benchmark runs.

## A fifth test

`test_metrics_count_a_loss_before_its_detection` waited in vain for 14 shards after one `gc run`, in one of three later runs of the suite. A pause of three nodes during its `put` reproduced that in 7 of 8 runs.
Repeating `gc run` until it rewrote nothing left about a quarter failing, and neither `backfill wait` nor one more run helped. After a compaction, the leader has an empty open segment, which the gauge counts as 12 shards.
The set-up now repeats the sealing until the gauge shows 14, and passed 32 of 32 runs with the pause.

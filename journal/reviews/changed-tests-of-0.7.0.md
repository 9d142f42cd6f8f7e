# Review of the changed tests and promises, 909822ae to 4683abaf

Model-labelled, by a model that wrote none of the changes. Verdicts come from reading, unless a run is named. No C++ test was run.
No seed changed, and no test repeats its body until it passes. Unlisted changes only add checks, or follow a changed format.

## Existing tests

| Test | Verdict | Reason |
|---|---|---|
| `test_changes_of_an_open_file_succeed_on_disks_that_are_slower_than_an_attempt` | **Weaker**, with a known issue | `EIO` or `ETIMEDOUT` is expected if the term has changed. An error within one term still fails it. On loaded processors, 2 of 4 runs lost the leader, and 2 passed in one term. `slow-majority` now names it |
| `test_queued_appends_keep_their_age…`, `test_age_of_queued_appends…` | **Weaker** on the deadline | One of three files may take up to 4 s, which `queued-appends` covers only after a rise of the latency. So a fault in a third of the runs mostly passes. Stricter on success: they used to pass if all appends were refused |
| `test_write_from_a_dropped_page_is_refused_in_time` | **Weaker**, with a known issue | Its fix tore vectors, and was reverted. It now also checks that the write is whole |
| `test_asynchronous_read_into_a_mapping_outlasts_an_outage` | As strict | It has two more cases, but a longer lease than the default |
| `test_stat_returns_the_latest_mode_while_the_ctime_decreases` | As strict | 8 s replace 200 iterations, so a slow machine runs fewer |
| `GarbageOfPackedFilesIsFreedWithoutAnySpace` | Stricter | It must pass now. Its journal was raised to 2 MiB, so that the headroom holds a shard |
| `test_lock_of_a_write_only_descriptor…` | Stricter | It had required the old size for an unlock. A new test requires the current one |
| The three tests with the fixture `three_mounts` | Stricter | Their truncation had ended before the write that it should overlap |
| The tests of a killed mount, a resumed restore, a replaced mirror file, a persistent namespace, an undone conversion and a thread limit | Stricter | They must pass now. The cases that remain open have expected failures, except the race for the last thread |
| `SegmentOnAHungDisk…` | Unchanged | Its fix was reverted, and `first-write-to-hung-disk` is listed again |
| `FailoverOnASlowNetwork…`, `SlightlySlowLeader…` | Stricter | They permit no failure |
| `test_takeover_gives_a_revoked_mount_a_new_key` | Repaired | A new helper had taken its mark for root |

## Promises

| Change | Verdict |
|---|---|
| P2: a silent mount can cause `outcome_unknown`; large writes and takeovers are exceptions | The scope stated all three before. Each has a known issue and a test. `refusal-on-slow-disks` was missing, and is added |
| P2: a write from a dropped page no longer gives `EFAULT` in time | **Weaker.** It is part of `queued-appends` |
| P4: `sendfile` can return zeros for an append | **Weaker** in its text only: the fault is older, and is `sendfile-of-appended-page` |
| A short count needs the loss of the watchdog too | Stronger |

## New tests, from d4d3dcc3

Each has an assertion that can fail, or is an expected failure. Those that are strict expected failures show no race. In that of the takeover, only a stall of 2 s between two statements would give a pass.

The Python tests that depend on timing ran 3 to 15 times on 2 CPUs of a loaded host, mostly two or three at once. Those of bind mounts, undone conversions and packed files ran once.

| Test | Finding |
|---|---|
| `test_slow_restore_freezes_its_file_only_when_it_is_complete` | **Failed 1 of 6 runs** with the command. The restore was stopped for 11 s, and its read had a timeout of 10 s |
| `test_volume_that_enters_a_tree_during_its_publication…` | The same cause failed 1 of 5 runs with 15 s added to its pause |
| `test_publication_across_a_restore_fails` | Any error passes it, so a pause of over 10 s could hide a regression |
| `test_sendfile_returns_no_zeros…` for a dirty page and for truncations, `test_cut_off_mount_sends_no_zeros_beside_lookups` | They permit no zeros, although `sendfile-of-appended-page` does after a preemption within the kernel. They passed 15, 15 and 10 runs |
| `test_page_write_succeeds_beside_those_of_an_unavailable_partition` | Its outage of about 5 s must end within the 10 s of the blocked `fsync`. It passed 12 runs |

The first two now give their clients timeouts of 60 s, with the same assertions. With 8 and 15 s added to their pauses, 24 of 24 runs passed.

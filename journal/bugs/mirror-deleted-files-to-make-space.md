# A mirror deleted files that the source still had

**Found by** a model testing the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A full target lost a directory that the source had only renamed. With `--trust-target`, later runs succeeded without its files | To make space for its state, a run removed every path that a new snapshot lacked. Only that process then distrusted the target | It removes only the files that a diff shows as deleted and not replaced. The next diff lists those too |
| At a brief excess of its quota, a target lost 77 to 98 of 300 files | A copy that found no space deleted the old version and tried again at once, while the quota still refused | That retry is removed. The old version stays, and the run fails |
| After `rm -r shot; mv next shot` and a loss of the new data, the target had neither version | A replaced file was kept only within one directory inode | It is staged like a moved file, and returns to its path until its successor is complete |
| Deleting source files did not help a full target cluster | The target's own snapshot preserves them | The manual says to delete it. A run does not, because it may have the only copy |

**Rejected.** Removing nothing at all: a full target could never record a newer snapshot. A preallocated state does not help at a quota, which refuses every write.

**Cost.** A replaced file that fits only once needs the operator. So does a full target whose source files were truncated instead of deleted. A directory is not kept if a file replaces it.

**Tests.** `test_full_target_keeps_moved_and_replaced_files`, `test_file_stays_if_its_replacement_does_not_fit`, `test_target_keeps_its_files_while_the_source_cannot_read_their_successors`.

## Later finds

| Symptom | Cause | Fix |
|---|---|---|
| A regression: a full target kept a half-updated file that the source had deleted, and stayed full | The removal required the size and mtime of a snapshot | It needs those only if a recorded snapshot has another inode at that path (`test_full_target_loses_a_half_updated_file_that_the_source_has_deleted`) |
| A nearly full target lost 30 of 40 moved files | Their new directories did not fit, and the end of the run removed the staging directory | The run stops in its phase, as in 0.6.0 (`test_moved_files_stay_if_their_directories_do_not_fit`). Keeping the staged inodes beyond their run failed: later runs copied them again without space, or moved an old version into place |
| 23 of 150 runs with `--copy-all` gave `already_exists` | Several threads created the staging directory | `EEXIST` is accepted for a directory (`test_concurrent_replacements_share_the_staging_directory`) |
| A regression: with 11% free space, no run made progress after a re-render | Up to 128 staged copies shared that space, and all failed | After a lack of space, the copies run one at a time (`test_replacements_that_fit_only_one_at_a_time_are_copied`) |
| A regression: a target without inodes did not recover from deleted directories and symlinks | Only regular files were removed | So are other inodes and empty directories (`test_target_without_inodes_recovers_from_deleted_directories`) |
| A partial temporary file that is finished and renamed replaces the complete file before its update | Only a new inode spares its predecessor | [Fixed later](mirror-replaced-file-by-partial-one.md) |
| A full target keeps a staged tree that the source has deleted since | The removal looks only at the paths of snapshots | It also looks below the staged inodes, and the run then repeats its phase (`test_full_target_recovers_from_the_deletion_of_staged_files`) |
| A regression of that stop: the next run creates the directories of its snapshot again, although the source has deleted them | It must finish the phase first | The phase creates only the directories that get an existing inode. The comparison creates the others, and never stops a run (`test_run_with_a_staged_file_recovers_from_the_deletion_of_new_directories`). Neither fix has a cost |
| A target volume lost its last complete snapshot | A removal in the last phase cleared the snapshot's name, to end the trust in the target | The name stays, because the next diff lists what was removed. The tester's trigger was already gone, so this has no test |

A run still stops at the directories of a staged inode that the source has moved away again (`mirror-needs-spare-space`). It could continue only by deleting that inode, which is the loss in the second row.

## Two tests that failed once

`test_killed_runs_to_another_cluster_are_finished` passed 5 runs on one processor beside five busy loops. Its steps passed 49 more runs with kills in random phases, some with pauses of nodes or beside 14 busy loops. No cause was found.
The steps of `test_volume_over_its_quota_recovers_once_the_source_has_shrunk` passed 47 runs, half with a random delay between the new quota and the run.

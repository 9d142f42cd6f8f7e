# `snapshot restore --resume` overwrote a tree that was not its partial copy

**Found by** a model testing the operator's tools, as a lead.

**Symptom.** A restore was killed, and its partial copy was moved away. Another directory then got that path. `--resume` replaced its newer files and exited with 0.

**Cause.** The leftover hold named only the path.

**Failed attempt.** Once a run had created its destination, it replaced its holder by one with that inode's id, and `--resume` required this holder. That passed the test.
A model testing it found that the two holds overlap: of 16 parallel restores, 5 to 7 met the limit of 16 holders, and could then not be resumed. The change was reverted.

**Rejected.** Releasing first, or holding only after the creation, lets the snapshot be deleted under a running restore. A mark on the destination is removed with its other attributes, also after a failure.
An atomic exchange of holders would work, but needs a new logged command.

**Tests.** `test_hold_of_a_killed_restore_resumes_only_its_own_copy` is expected to fail. `test_sixteen_restores_of_one_snapshot_succeed_together` shows the regression.

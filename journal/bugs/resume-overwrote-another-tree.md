# `snapshot restore --resume` overwrote a tree that was not its partial copy

**Found by** a model testing the operator's tools, as a lead.

**Symptom.** A restore was killed, and its partial copy was moved away. Another directory then got that path. `--resume` replaced its newer files and exited with 0.

**Cause.** The leftover hold named only the path.

**Failed attempt.** Once a run had created its destination, it replaced its holder by one with that inode's id, and `--resume` required this holder. That passed the test.
A model testing it found that the two holds overlap: of 16 parallel restores, 5 to 7 met the limit of 16 holders, and could then not be resumed. The change was reverted.

**Rejected.** Releasing first, or holding only after the creation, lets the snapshot be deleted under a running restore. A mark on the destination is removed with its other attributes, also after a failure.
A hold only after the creation also races with a deletion that follows the refusal of a second run.

**Fix.** The holder names the source's and the copy's inodes, as in that attempt, but the catalog exchanges the two holders in one step (`replaced_holder`, version 3).
A hold that names no inode resumes only an empty directory or file, which is what a kill just after the creation leaves.
A model testing it found that a symlink, and a file whose resumption was killed too, were refused. An equal symlink is accepted now, and a partial file is removed before its holder is unbound (`test_restore_of_one_file_or_symlink_is_resumed`).
`--resume` with another source is refused too, and a run whose destination is absent creates it exclusively.

**Cost.** Two more commits per restore. A restore that 0.6.0 left unfinished cannot be resumed: delete its copy, and `--resume` starts again.
Before the finalization the two holds still overlap, so more than 8 restores that start together can meet the limit. One that cannot exchange its holder continues, but cannot be resumed.

**Tests.** `test_hold_of_a_killed_restore_resumes_only_its_own_copy`, `test_hold_without_an_inode_resumes_only_an_empty_destination`. `test_sixteen_restores_of_one_snapshot_succeed_together` shows the regression of the first attempt.

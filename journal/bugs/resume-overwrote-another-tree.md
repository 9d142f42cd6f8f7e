# `snapshot restore --resume` overwrote a tree that was not its partial copy

**Found by** a model testing the operator's tools, as a lead.

**Symptom.** A restore was killed, and its partial copy was moved away. Another directory then got that path. `--resume` replaced its newer files and exited with 0.

**Cause.** The leftover hold named only the path.

**Fix.** Once a run has created its destination, it replaces its holder by one with that inode's id. `--resume` requires this holder, or one of 0.6.0.

**Cost.** Two more catalog requests per restore. After a kill between the creation and the new hold, the empty destination must be removed first.

**Test.** `test_hold_of_a_killed_restore_resumes_only_its_own_copy`.

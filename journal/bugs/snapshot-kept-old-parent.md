# A snapshot gave a moved directory its old parent

**Found by** a model that tested the suspects of a design review.

**How it showed.** Directories moved between a public and a private parent during snapshots. Another user read 4 and 9 of 480 versions that were below the private one.

**Cause.** The entries of a rename have the coordinator's cut id. The directory's own partition could cut before it committed the move, and then preserved the old `parent_id`, which the access check follows.

**Fix.** From version 3, the commit gives the new parent to the preserved versions after the coordinator's cut, and splits a version that spans it.
Only preserving the inode with that cut id would not suffice: a creation in the directory can have preserved it between the cut and the commit.

**Cost.** One scan per move of a directory. Earlier snapshots keep the wrong parent.

**Test.** `MovedDirectoryHasTheParentThatListsIt`.

# A copy of a snapshot split a hard link

**Found by** a model testing the operator's tools, once. A simulation then showed two names with a link count of 1 in about a quarter of 100 snapshots.

**Symptom.** `snapshot restore` or a mirror's first run copied the two names as independent files.

**Cause.** As with [a moved directory's parent](snapshot-kept-old-parent.md), the new entry has the coordinator's cut id, and the inode's partition can cut before it commits. A copy looks for other names only up to the link count.

**Fix.** From version 3, the commit of a link also raises the count of the versions that were preserved after the coordinator's cut.

**Rejected.** Remembering every copied file would need memory per file of the tree.

**Cost.** One scan per link that overlaps a cut. Earlier snapshots keep their counts. A concurrent unlink can still leave a count too high, which no copy minds.

**Test.** `LinkCountCoversAllNamesOfAFile`.

# `publish` made a file outside the tree read-only beside a rename

**Found by** reading, and reproduced in a simulation.

**Cause.** The check counts each file's links in a tree that can still change. A link that moved to a listed directory was not seen, and one that moved the other way counted twice, in place of the outside link.

**Fix.** The publication counts again. It leaves each file with several links until all directories are published, when no entry can move, and then compares the names that it has seen with the current link count.
A file with an outside link stays writable, and the command gives `too_many_links`.

A link that is created during the command is no bug: a published file can get such links at any later time.

**Cost.** The rest of the tree is already published when this second count fails. The publication's listings include attributes, and a file of another partition or with several links costs one more query.

**Tests.** `OutsideLinkStaysWritableIfTheCheckMissesTheInsideOne` and `OutsideLinkStaysWritableIfTheCheckCountsTheInsideOneTwice` fail without the fix.

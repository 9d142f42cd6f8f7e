# A replica was deleted by a map that had been replaced

**Found by** a model reading the metadata core. It was reproduced in the simulation only.

**How it showed.** A node with a slow disk was removed from two groups, and added to the second again during the first deletion. It then deleted its replica of the second group.

**Cause.** The node kept using one map while it waited for each deletion.

**Fix.** After a deletion, it starts again if the map has changed.

**Cost.** None.

**Test.** `MapThatIsReplacedDuringADeletionDeletesNoFurtherReplica`.

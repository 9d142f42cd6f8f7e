# After a restore, the handles of a frame that was rendered again were stale

**Found by** a model reading the truncation of frozen files.

**How it showed.** After `admin restore`, `open_by_handle_at` gave `ESTALE` for a frame that a mount had rendered again, from that mount to others and the reverse.

**Cause.** A reserved node gets its ids before the recreation, and took those of the generation plus 1. A restore or recovery makes the next generation skip to the partition's floor.

**Fix.** The response to a query of attributes has that floor. In a cluster that has ever been restored or recovered, a reservation asks for it.
Deriving it from the map's `rollback_epoch` would be wrong for the partitions that a recovery has not touched.

**Cost.** One more query per render of a frozen frame, only in such clusters. Nodes of 0.6.0 report no floor.

**Test.** `test_handle_of_a_frame_that_is_rendered_again_after_a_restore`.

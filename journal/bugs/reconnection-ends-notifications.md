# A reconnection ended a mount's notifications

**Found by** a model testing the metadata core.

**How it showed.** A writing mount's connection to a leader was reset once. Seconds later, its `copy_file_range` omitted another client's acknowledged append.

**Cause.** The client polled only whether it had a connection to the same leader, and a commit reopened it between two polls. The leader kept notifying the closed connection, and renewals did not correct that.

**Fix.** The client sends an update if the connection is younger than its last one. A renewal on a newer connection also asks for an update, so a mount of 0.6.0 recovers within 5 s.

**Cost.** One request per partition after a reconnection.

**Test.** `test_mount_that_has_reconnected_is_notified`.

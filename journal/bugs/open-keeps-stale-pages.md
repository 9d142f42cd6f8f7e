# An open kept a writable mapping's stale pages after a change of leader

**Found by** a model testing the first fix of [reads into mappings](read-into-mapping.md), which caused it.

**How it showed.** The leader was killed, another mount wrote 3 bytes, and the file was opened again. The mapping kept the old bytes, and a store undid the write.

**Cause.** The open kept the pages because the watch had reported no change, but the new leader did not have that watch.

**Fix.** The leader records for each watch the version of the last change by another client, starting at the registration. Such an open asks for it, and keeps the pages only if its last update includes that version.
It drops them after any error, and if the leader lacks a version that the mount has seen. So the answer depends on no notification.

**Not built.** Counting the mount's own versions on the client: page writes in progress, buffered writes and compaction would all look like other clients' changes.

**Cost.** One request per open of a file with a writable mapping.

**Test.** `test_open_refreshes_a_writable_mapping_after_a_leader_failure` in `tests/cluster/test_file_watches.py`.

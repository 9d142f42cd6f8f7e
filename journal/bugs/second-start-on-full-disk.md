# A node could start only once on a full file system

**Found by** a model that read the project's own records.

**Symptom.** Another program filled the file systems, the nodes restarted, and it filled them again. At the next start, all nodes exited with `no_space`.

**Cause.** The first start deleted the reserves, and only a start with ample space created them again.

**Fix.** RocksDB deletes its old files after it has written new ones, so a start needs the space only briefly. The reserve then regains half of its size.
Cost: 2 MiB instead of 4 are left for each store's checkpoints after such a start.

My first version used one write, and passed on tmpfs. XFS stored none of it, because it was a few blocks too long, and the third start failed. With writes of 16 KiB,
six starts on a refilled XFS passed.

**Still open.** Another program can take the space during the start itself. The node then needs free space to start again.

**Tests.** `test_nodes_restart_on_full_file_systems`, which used to assert the failure. `test_nodes_restart_on_full_file_systems_without_their_reserves` is expected to fail.

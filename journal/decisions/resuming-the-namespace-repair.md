# The controller resumes an interrupted namespace repair

**Problem.** An interrupted `admin recover` left removals and renames refused in the whole cluster until a person repeated it. Its code was in the executable, so no simulation ran it.

The procedures are now the library `src/admin`, on `Runtime`. `recovery_test.cpp` runs recovery, repair, backup and restore in under a second per case; a case with processes takes about 20 s.

| Option | Verdict |
|---|---|
| Only the controller repairs, and the command waits | The corrections would need a channel back to the operator, and every scan would take a node's memory |
| The command renews a field of the cluster map | One map version for all clients every few seconds |
| **The command tells the controller's leader that it is running; the leader takes over after 30 s** | Chosen. It needs no stored state, because repair ids already fence concurrent repairs |

A takeover restarts the scan; it has no checkpoint. The scan now reads 4 partitions at a time instead of all, to bound a node's memory. It was not measured on a large namespace.
Choosing the surviving replica, and a restore, still need the command: the first is the operator's decision, and the second needs the backup file.

## The steps of a repair

1. A recovery raises `repair_id` in the cluster map. Until `completed_repair_id` reaches it, no removal, rename or hard link starts.
   The recovered partition stores that id with its first command, so it also refuses a coordinator that has an old map.
2. Each repair raises the id again, and stores it in every partition's header. That binds a leader with an old map, and fences the corrections of an earlier command.
3. The command reads each partition's next inode id, waits for the transactions that have started, and aborts orphaned branches. The names of all lower inodes are then constant.
4. It scans once, sends idempotent corrections, and completes its id in the map and in the partitions.

A running command tells the controller's leader so every 5 s. After 30 s without that, the leader runs steps 2 to 4 (`ProcedureResumer`).

A read-only partition can store nothing. With one, the repair completes only if it finds no unfinished transaction and nothing to correct.

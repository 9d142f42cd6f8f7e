# Fixes and smaller changes by release, with their costs

The changelog has the main gains, the breaking changes and the upgrade steps.

## 0.6.0

### Fixes

- One damaged block of a metadata store could truncate listings, new replicas and backups. The scrub now covers all that a restart reads.
- A lossy `admin recover` destroyed files that compaction had moved, and could delete a file that had a second name. Compaction now pauses while a voter lacks its last change.
- Backfill and repair never finished on a full cluster. A rack that was off for long could fail every write with `ENOSPC`.
- Stores to shared mappings were lost beside writes, hole punches and copies, or undid them.
- AIO and io_uring reads missed appends after a change of leader, or during their mount's own truncation. Large writes could tear on a busy client.
- A mount exited at a thread limit, and deadlocked in an AIO read into a shared mapping. `link` could give a false `ENOENT`.
- Mounts deadlocked under autofs. An outage detached nested mounts, and a bind-mounted file went stale. `..` of a moved directory could be its old parent.
- Short bursts were refused below the capacity, and an overload could outlast its cause.
- A query of many uncached files blocked a partition's writes.
- A reboot could make the cluster rebuild a node's intact data.
- A cloned virtual machine repeated the nonces of datagrams.
- Nodes with different values of `directory_lease_ms` could change a directory under a valid lease.
- A slow sync of another group on the same nodes left writes unknown. Unbatched segment checks made a busy leader refuse writes.
- Library and write-only files no longer wait 300 ms after an election.
- Lost vote messages could leave a group without a leader for 29 s.
- `status`, the metrics and the dashboard omitted sealed data on failed nodes. The dashboard also marks lower bounds and names unreadable data.

### Other changes

- `admin backup` removes the files and the retention of interrupted backups in its directory.
- Mounts and library clients connect to the leaders in advance. A leader opens at most 200 connections per second for segment checks.
- Write leases are removed. With them, 30 storage machines had a write p50 of 11 ms instead of 18. The last commit with them is `f44eb44`.
- A slow, paused or starved metadata leader is replaced in about 60 ms, and a voter that stays slow after a minute. Leaders are balanced by load.
- `admin partitions add` works under load. `admin backup --base` stores only the changes. Small extents are merged after 12 hours, which saves three quarters of the metadata.
- Background work is bounded per node. `backfill wait`, `gc run` and elections no longer read every segment.
- One writer's data spreads over the cluster. Repair has a cluster-wide budget, keeps the copysets, and rebuilds a lost disk on many nodes.
- A busy node uses several cores, and reads uncached metadata in parallel. The logs of a job's start spread over the partitions. Core dumps are buffered.
- A backup retains only the segments that it refers to. `status` lists what each retains, and `admin backup --release` can release one.
- A mount starts before the cluster answers, so no job writes to the local directory below it.
- The controller continues an interrupted `admin recover` of a partition, and finishes or cancels an interrupted restore.

## 0.5.0

### Storage and repair

- A recovered or restored partition accepts changes as soon as 5 metadata nodes run, without waiting until its lost members are dead. Cost: until then, a member that only restarts can be replaced.
- Processes no longer abort or spin under `libfaketime`.
- All unreadable sectors of a fragment are repaired, not only the first region in each scrub pass. Cost: a persistent read error starts an unpaced read of its whole fragment.
- A data disk of another cluster no longer replaces genuine fragments. Cost: a removed node that has lost its first disk, or a new one that has lost any disk, must be erased before it joins.
- Wrong shards are corrected in the data of backups too, and a rebuild from only ten sources is verified once 14 shards answer.
- Disks and replicas no longer need a restart after a full file system or a minute without descriptors. A node starts without a disk that hangs during its recovery.
- Old debt is backfilled faster onto a disk with a high latency, and without a spare node also above 2 s, where it never started. Cost: its node receives up to 20 MiB, and writes 8 MiB, per fragment at once.
  While that disk answers no probe, `backfill_rebuilt_bytes_total` counts its fragments again every minute.
- A slow node no longer stops backfill in a cluster without a spare node, and a drain of sealed data no longer waits for another node that is down.
- After a restore or recovery, fragments on an unmounted disk are found when it returns. Cost: a drain of its node waits for that disk or its replacement.
- A restart survives a few bad sectors in fragments and unused journal space, and works repeatedly on a full file system. Cost: such a start frees only half of each reserve.
- Rebalancing fills nodes again that have returned after a repair or a cancelled drain.
- Leader changes no longer stop the compaction of a full cluster, or keep `gc run` from ending. Cost: a new leader lists its fragments on each full node.
- A node that lacks a disk no longer proves that data is absent, so lease recovery keeps acknowledged appends. Cost: with 3 or more such nodes, a file with an unsettled write lease waits for the disks, or for 5 minutes after their replacement.
- A disk that has been unavailable for the dead timeout counts like a dead node in lease recovery, so one failed disk no longer blocks a file.
- A seal covers every range of files and retained backups, and never shrinks. Records that earlier releases sealed too short are extended. Cost: one more scan of a segment's references before its seal, during `backfill wait`, and after a change of leader or nodes.
- `backfill wait` and `status` include the data of retained backups, and ranges that all nodes have lost. Cost: after a loss of backup data, `backfill wait` fails until that backup expires or is released.
- Repair and drains no longer wait for the end of a retention in clusters with one or two spare nodes.
- A disk that returns errors counts as failed and is rebuilt, also when idle. Cost: one small write per disk every 10 s.
- The scrub verifies the index, the metadata store and its journal on the device. It repairs the index and the journal, and has damaged replicas replaced. Identity files are rewritten daily, and one changed bit in them no longer stops a node. Cost: one read of each store per day.
- A move of a replica ends although the partition's leader cannot reach the joining node. Cost: a change of leader after 40 s.
- A segment with too many fragments in one rack is reported (`status`, `misplaced_segments`) and corrected, and writers leave it at once. Cost: the copies.
- A node never uses an abandoned `replication` directory. Cost: a node whose metadata disk is unusable hosts no replicas until that disk is mounted, replaced or removed from `directories`.
- Writes get `no_space` once fewer than 14 nodes have space, because backfill could not complete them. Cost: with exactly 14 storage nodes, one full node stops the writes.
- Backfill falls back from a copy to decoding, and uses a draining node as a last resort.
- Compaction under a retained backup duplicates at most a quarter of the writable space. Cost: a full cluster compacts those segments only after `admin backup --release`.
- Repair uses at most a fifth of the reserve, so deletions still free space afterwards. Cost: on a full cluster, repair stops after 1% of the capacity.
- A partition refuses growth with `no_space` while three of its voters have nearly full disks, instead of losing all of them. Deletions work, and the store is then compacted. Cost: each metadata disk keeps `replication.journal_bytes` plus twice its store (at most 4 GiB) free.
- Deleting a replica on a hung disk no longer hangs the node. One unreadable fragment file no longer stops its disk's deletions, queries and scrub.
- Sectors that stay unreadable count as missing and are rebuilt, also in the data of backups. A fragment on a full disk continues on another disk of its node.
- `admin recover` no longer leads to the deletion of a retained backup's data. Damage reports are not dropped beyond 1,024. Fragments are not relocated while nothing can be copied.
- A bare mount point is not formatted if it was mounted before, or if `/etc/fstab` names it through a symbolic link in a parent directory.
- `status` and the dashboard mark the missing bytes as a lower bound while nodes are down.

### Metadata and locks

- A rename, truncation or deletion across partitions that timed out no longer applies after later changes. Cost: a failover repeats undecided transactions; while a coordinator has no majority, a file that it was about to truncate or delete refuses changes.
- A change that was delayed in the network or in a socket no longer applies after its deadline. Cost: 8 bytes per request.
- File contents and attributes no longer depend on a clock: read leases on files need `client.use_file_read_leases`. Cost on a loaded machine: one thread's rereads of a small file fall from 42,900 to 1,040 per second, 200 readers' from 20,200 to 8,300, and `stat` by path from 25,300 to 540 (method).
- Paths no longer lead through old directories for 0.9 s after a pause in which the client's clock stopped. Cost: one short request to a storage or metadata node per path of a library, and per directory that a mount's kernel has not cached.
- After the loss of an exclusive lock, every change by the holder and its descendants fails with `EIO`, including renames, deletes and writes to other files. Cost: one more request per change of a session that holds an exclusive lock, and the holder's changes are refused while that lock's partition is unavailable.
- Thousands of lock waiters no longer fail their own calls or other files' writes. Cost: a queued lock call can take over 10 s.
- The expiry of old locks no longer releases a new one.
- A deleted open file survives its reader's network outage for the promised time. Cost: its space is freed 3 s later, and `gc run` waits as long.
- Locks survive any pause below 10 s. Cost: a dead holder's lock lasts 11 to 12 s; renewals are sent every second.
- An unlock that times out gives `ETIMEDOUT` and is completed later. A lock or unlock beyond 4,096 ranges gives `ENOLCK`.
- A transaction with a failed partition no longer blocks its client, its locks, its open deleted files, or transactions between healthy partitions.
- Reads of files with many extents finish under overwrites. Cost: up to about 1.5 MiB of memory per replica (estimated).
- Concurrent directory moves queue: 0 of 800 failed in two runs, against about 640. They are still serial: at a load average near 100, 114 were refused after 7.5 s, with the rate above that of one thread.
- Hundreds of concurrent opens of a file that was moved across partitions no longer fail. Contended creations, links and renames queue. Cost: a library's open for appending makes one more request if the file is new.
- A rename across partitions no longer sets a directory's times back, and a mount no longer keeps a directory's old times.
- After `recreate`, an old descriptor can no longer read or change the new file's extended attributes.
- Voters with slow disks can elect a leader.
- Replaced voters no longer help rolled-back ones to elect a leader. Cost: a cold start needs 10 running nodes, or a working controller.
- An intact replica reports lost commits also when the leader offers only a snapshot, or when the others have started twice from the same disks. Cost: each cold start skips many Raft terms.
- With write leases: the recovery of 250 leases takes 0.4 s instead of 8 to 17 s. A file that waits for recovery is named by `status`, can be deleted, and no longer fails its directory's listing (`ls -l` prints the other entries and exits with 1). A write that waits for recovery on a new leader gets a definite error. A dropped write is counted in `metadata_dropped_leased_writes_total`.
- With write leases: an acknowledged append survives nodes that resume from an old snapshot of their memory, and a fragment with many gaps on a slow disk no longer blocks recovery. Cost: recovery needs answers from 5 nodes of a segment instead of 3, and commits more unacknowledged appends.

### Backup, recovery and reports

- After a restore, a drain no longer ends before the node's fragments are known, and delayed deletions of the discarded state are refused. Cost: the drain of a node that is down waits for its return.
- `status` counts the missed shards of the latest writes, and shows space only once it is writable. Cost: each call checks the unsealed segments.
- The dashboard and the metrics no longer count 14 shards for writes that may have 12. `status` says when late backfill delays or refuses writers.
- A backup after `admin recover` keeps the files that the recovery has brought back. `quorumfs rm` removes a name whose inode it has lost. Cost: such a backup is refused until the next reclamation pass or `gc run`.
- After `admin recover` has undone half of a change, removing one name no longer deletes a file that has another. The command corrects link counts, removes a directory's second name, and links files without a path into `/lost+found.ID`, where a deleted file can reappear. Cost: from any recovery of a partition until a scan of all metadata has ended, the whole cluster refuses removals, renames, hard links and backups. The command takes 4 s longer while another partition has no leader.
- `admin recover` releases the locks of transactions that the recovery has interrupted, which blocked `ls` and `fsck`, and keeps the inodes that they have created. Cost: one log entry for each ordered pair of partitions.
- Backups and restores avoid a voter whose file system is nearly full, a leader with a full one hands over, and a full node no longer fails `admin recover controller`.
- `QuorumfsLeasedWriteDropped` in `alerts.yml` reports an append that lease recovery has dropped.
- `admin recover` no longer erases replicas before they have a copy, and can be repeated after a further loss. A member holds two copies of the partition meanwhile.
- `admin recover` waits for slow members, names those that it discards, and refuses to discard one that may be running. It takes up to 10 s longer with powered-off members.
- A restored or recovered partition is read-only until it has 5 voters; before, one voter acknowledged writes. With fewer than 5 metadata nodes it stays read-only.
- A wrong wall clock can no longer make an interrupted restore or recovery undo later changes. An interrupted `admin recover` must be repeated, even if the lost members return.
- Overlapping restores no longer corrupt the namespace: the later one takes over, and the other fails.
- A restore refuses a backup whose data may be gone, also after overlapping backups or with a wrong clock.
- One slow or hung disk no longer blocks a restore.
- A backup with write leases is one instant. It stops new leases for 10 s.
- Each backup has its own retention, and a failed one retains nothing. At most 2,048 are retained at once.
- Backups work with 256 partitions on 9 metadata nodes.
- After a restore, a leased write to a discarded file gives `ESTALE` instead of `ETIMEDOUT`.
- `admin restore-path` keeps `quorumfs.buffered`, and hard links that were being created during the backup.
- `fsck` reports unreadable files during a cleanup, unavailable data of backups (`unavailable_backup_range`) and blocked write leases (`unsettled_write_lease`).
- `status` and the dashboard report less than 15% of writable space, say when writes fail (`is_writable`), and mark partial client figures.
- A node that accepts no connections no longer stops the replacement of lost voters.
- A removed node stays banned after `admin recover controller`.
- `cluster bootstrap` can be repeated after up to 2 nodes have got an empty disk.
- `node --check` refuses invalid storage and replication values, and disks of another cluster or node.
- The documented replacement of the keys keeps the options of `cluster init`. The installation applies the `net.core` settings.

### Mount

- `lseek(SEEK_END)`, mappings, copies and permission checks use the current size, mode and owner, also while other local processes write, `stat`, `utime` or `link` the file. Locked appends no longer overwrite each other, and `msync` no longer loses stores. Cost: the first `stat`, `open` or `SEEK_END` after a change starts a thread and makes about five more kernel round trips.
- `copy_file_range`, AIO and io_uring reads, `FIONREAD`, `sendfile`, mappings and `fchmod` see other clients' changes of a file that is open for reading. Cost: one request per such open; a write waits for the readers' mounts, up to 300 ms for a slow or silent one, and gets no write lease.
- A listing that continues with another descriptor, as in an NFS server, no longer skips entries after deletions. Cost: about 10 MiB of names; an expired offset gives `EINVAL`.
- A mount that is lazily unmounted, covered or left in another mount namespace keeps sizes current and locks mapped files, if a caller uses one of its directories. Cost: its process exits up to 0.1 s later.
- For callers that the mount cannot inspect, a delayed `chmod` or `utime` restores no old size, and only one of two renames of a hard link succeeds. Cost: a call that holds the file's lock can, rarely, wait 5 s.
- `removexattr`, `XATTR_CREATE` and `XATTR_REPLACE` by path follow a replacement with the same mode and owner.
- A former owner can no longer change a mode, owner or time through an open descriptor. Truncation, `fallocate` and `copy_file_range` by a user other than root clear the set-id bits, and `O_TRUNC` no longer restores a cached mode. Cost: `CAP_FSETID` does not keep the bits.
- Of two mounts' renames of one source, only one succeeds. Cost: a read of `/proc` when an inode appears under a new name.
- A directory that another mount has moved no longer gives `ESTALE` or `ELOOP`, and its `..` is the new parent. Cost: one listing of each ancestor if it is in use.
- SIGTERM to a detached mount leaves its successor and that one's pid file alone.
- As root, replacing a dead mount never exposes the local directory, and works behind a symlink. Cost: it needs a writable /tmp; before Linux 6.5 the dead mount stays below the new one until that ends.
- A creation that gives `EIO` leaves no file. `chmod`, `chown` and `utime` by path apply during a `recreate`, and no longer give `ESTALE` during a replacement of an open file.
- With `attribute_timeout_ms`, a listing no longer undoes the mount's own changes. Cost: a listing that overlaps one does not fill the cache.
- `link` of a live file no longer gives `ENOENT` while another link is removed. Cost: up to one lookup per `unlink` or `rename` from outside the mount's PID namespace.
- `fstat` of a removed FIFO or directory, and `lstat` of a replaced symlink from outside the mount's PID namespace, no longer give `ESTALE`.
- `fstat` of an `O_PATH` descriptor is current. Cost: one read of `/proc` per `stat` or `open` whose lookup goes to the cluster.
- With `attribute_timeout_ms`, `open(O_TRUNC)` no longer keeps giving `ESTALE` while another mount replaces the file. Cost: that name is not cached.
- A signal, an exit or another request's timeout no longer drops the dirty pages of a mapping. Cost: with `-o hard`, a process that exits with dirty pages waits out the outage and cannot be killed.
- Page writes no longer land after an open with `O_TRUNC`. Cost: one more kernel request per truncating open.
- Writes with `O_DIRECT` from `fcntl`, and `copy_file_range`, are never buffered, and every write fails after buffered ones were dropped. Cost: copies into buffered files wait for their data.
- Mappings are coherent under `flock` and `fcntl` locks, also for different records of one page, and stores before an unlock need no `msync`. Cost: one attribute request per lock; a mapped file is read again after each lock call.
- A write or `writev` on a mount is atomic up to 64 MiB, and a failed AIO or io_uring write of that size applies nothing (exceptions under known issues). Cost: a split call is copied twice and held in memory, and gives `EINTR` if its process first maps the file meanwhile; calls above 1 MiB (4 MiB on a fast link) are not buffered, so 4 MiB writes to a buffered tree reach 0.6 times their rate.
- io_uring honours `RWF_APPEND` and `RWF_NOAPPEND`. Its offset -1, which the kernel does not advance, is refused instead of overwriting. Cost: each io_uring write reads the process's rings.
- An AIO append beside a `stat` no longer overwrites a record, and an overwrite is no longer taken for an append. Cost: an ambiguous AIO or io_uring write gets `EOPNOTSUPP`, and a change of the size by another client briefly excludes local writes.
- `RWF_APPEND` and large writes of 32-bit x86 programs are atomic.
- A store to a mapping no longer zeroes another client's append to its page.
- After a leader's failure or hand-over, mounts see the changes of files that they have had open for 2 s. Cost: one request to a follower per 10 s, mount and watched partition; for 0.3 s, a new leader holds the responses to changes of files that a library has open, or whose mounts have not found it yet.
- `read` into a shared mapping no longer loses pages (exceptions under known issues). Cost: while a mount has a writable mapping, each of its reads inspects the caller's mappings (0.4 ms), and an open of that file needs one more request.
- A store to a mapping no longer undoes the same mount's write to its page, and `copy_file_range` no longer drops such stores. Cost: a copy that starts or ends within a mapped page is slower and not atomic, and a read of a mapped file waits up to 2 s for that mount's overlapping writes.
- A store no longer undoes the same mount's hole punch in its page (exceptions under known issues). Cost: punches and overlapping page writes wait for each other, and a punch of a mapped page starts a thread.
- `RWF_APPEND` by a caller that the mount cannot inspect follows other clients' acknowledged appends. Cost: one read of `/proc` per write-only open, and one request for such a caller.
- After a lookup's timeout, calls on other names of an available directory no longer give `EIO`. Cost: each queued lookup of another unavailable name takes 1 s.
- `tar` no longer reports a change of a directory that its mount has just filled. Cost: on a mount, a directory's size is 4,096 instead of its entry count.
- Buffered writes no longer outlast a lock on another file. Cost: writes under such a lock are not buffered.
- SIGTERM to a mount gives lock waiters `ENOTCONN` instead of errno 512.
- A failed AIO write no longer truncates other clients' appends, and `ftruncate` beside an AIO write no longer gives `EIO`. Cost: two more kernel requests per truncation.
- A former lock holder's stores to a mapping of another file are fenced too. Cost: one round trip per page write while its session holds other locks.
- `setxattr` by path no longer gives `ESTALE` while another client replaces the file.
- A killed lock holder no longer keeps its `flock` or releases its successor's lock.
- With `-o hard`, SIGQUIT, SIGABRT and a SIGTERM after a handled signal end a waiting call.
- `copy_file_range` between two mounts no longer copies overwritten bytes. Cost: it gives `EINVAL` where the kernel would use the page cache; `cp` falls back.
- `open(O_TRUNC)` from outside the mount's PID namespace no longer gives `ESTALE` while the file is being replaced.
- A segment that is reclaimed under a write no longer makes the client avoid all of its nodes.
- Callers are inspected off the request thread, which by the source of Linux 6.1 and 6.12 could deadlock with an `execve`. Cost: a thread hand-off per overwrite.

### Libraries and file commands

- `rm -r` and `buffering -r` leave a directory that has moved out of the tree. Arguments such as `[a,b]` are taken verbatim.
- A failed `put` no longer deletes another client's file, and names a partial file that it cannot remove. A failed lookup no longer makes `put` or `mv` replace their destination.
- A failed `get` keeps the old file, and `get` refuses to overwrite its source. `get -r` no longer cuts files at an old size. Cost: one request per file.
- `makedirs` no longer creates the target of a dangling symlink.
- Python no longer repeats an append after a signal or an unknown outcome, and threads can share a file.
- The library no longer crashes at exit or at the limits of descriptors and threads, or hangs the child of a `fork()`. It closes its least recently used connections beyond half of the descriptors. A failed allocation stops its clients instead of the process. Cost: a new thread or connection needs 4 MiB of free memory.
- `put` and `get` refuse to copy into their own source on a mount. A recursive copy never ended.
- `makedirs` of a file gives `EEXIST`, `exists` is false for a symlink loop, and an empty `append` returns the size instead of 0.
- `get` and `cluster init` sync a file before it replaces another. Cost: one flush per replaced file.
- The libraries' `readlink`, `chmod` and opens through a symlink no longer give `ESTALE` while the name is replaced.
- Commands fail when their output fails. `rm` and `mkdir` try every argument. `ls` shows a dangling symlink and escapes all control characters.
- A request to the metrics port or the dashboard can no longer grow the memory of its process.

### Slow disks and networks

- A failover in an overload leaves fewer writes unknown, and starves fewer clients. A crashed leader is replaced after 60 to 90 ms at any load. Cost: with the new defaults, a fifth less goodput; a saturated leader refuses late commits sooner, and backfills more slowly for up to 30 s in 2 min.
- A partition whose voters sync slowly refuses most commits that would have been unknown. Cost: refusals for up to 1 s after the disks recover.
- A stripe with only a few late answers gives `overloaded`, and opens no circuit breaker.
- Reads use parity when one disk of a node hangs (0.8 s per read until the disk counts as failed), and no longer time out with two paused nodes before backfill.
- Writes succeed with three stalled disks, also with rack labels and when the slow disks change. Cost: a rack can get a third fragment until the disks recover; such a write waits up to 0.5 s for the shards that survive the rack's loss, and `client_rack_exposed_stripes_total` counts those acknowledged without them.
- A client leaves a segment on a hung disk after 0.6 s, also without a spare node.
- A node that answers datagrams but no connections is no longer taken for healthy.
- Connections and datagram sockets that reach the wrong node are replaced, so nodes can exchange addresses. Cost: 0.5 s of errors for that node.
- A client that cannot reach a partition leader writes through a follower, and a leader whose link drops large packets hands over. Cost: about 0.5 s for the first write. Calls to the controller (`df`, `admin`) are not relayed.
- A commit that a new leader leaves unanswered is aborted, which gives a definite result.
- A partition's circuit breaker closes once commits fit a write's deadline, and no longer hides `file_gone`. Aborts of a running commit add no log entries.
- A blocked standard error or syslog no longer stops a node, mount or library. Cost: beyond 1 MiB, messages are dropped and counted; a killed process can lose its last messages.

## 0.4.0

### Fixes

- A follower that resumed after a pause could deliver a mutation long after its call had ended. Mutations are no longer forwarded.
- A write to a deleted file could fail with `unavailable` or `no_space` instead of `file_gone`.
- Writes failed in a healthy cluster when many clients started at once. They now wait for up to 1 s, and only the excess is refused.
- Two mounts could write under one exclusive lock, a suspended one under a lost lock, and truncations ignored the loss. Partitions check locks now.
- A client's directory leases expire while its machine is suspended.
- Repair could spread a shard that a memory error had changed. Shards keep a checksum in memory, and rebuilds and the scrub
  check parity. The new alert `QuorumfsParityMismatch` reports what they find.
- A hung disk stalled its node's other disks, replicas, start and shutdown. `status` now names it, and it counts as failed after a minute.
- Nodes aborted at a restart on a full file system. RocksDB's warnings now go to the node's log instead of `LOG` files.
- After a failed disk returned, ranges that had been written to its node's other disks meanwhile could be hidden.
- A failed AIO or io_uring write truncated other clients' appends, and a large one was appended out of order.
- Shared mappings lost pages on slow networks and in short outages, and a second `msync` hid the loss.
- `RWF_APPEND` overwrote other clients' appends, and `RWF_NOAPPEND` appended.
- A file handle opened another file after a remount, `seekdir` skipped entries, and calls by path gave `ESTALE` during renames.
- With `-o writeback`, `fsync` and `close` could take 100 s instead of 12.
- `-o hard` makes a mount's calls wait out outages and overload instead of failing.
- Two voters with rolled-back or emptied disks could elect a leader that lacked acknowledged writes and deletes.
- A replica whose committed entries a leader lacks stops and reports it.
- A leader whose listening port was blocked kept its partition unavailable. It now transfers its leaderships within 3 s.
- `status` says why a group with restarted voters cannot elect a leader, and names the remedies.
- `status`, the dashboard and the alerts counted sealed fragments on nodes that were down. They now give a lower bound, or say `unknown`.
- Deleted or truncated fragment files counted as durable, and were not repaired before the next scrub.
- `backfill wait` could succeed while the metadata did not survive 4 more losses.
- A DNS outage no longer stops running clients and nodes, and an error names DNS when it is the cause.
- A node accepts connections on a separate thread, so that their handshakes do not delay Raft. Bursts of more than 1,024 connections no longer fail.
- A lost SYN delays a connection by 200 ms instead of 1 s.
- Long-lived TLS connections replace their traffic keys.
- `admin backup` and `admin restore` failed if a replica moved meanwhile, and a restore could then leave the partitions suspended.
- After a crash of its mount, `quorumfs-mount@.service` counted as started before it had replaced the dead mount.
- After `admin restore` or `admin recover`, files were unreadable if more than 4 of a segment's fragments had moved in the discarded time.
- After either command, `recreate` could issue a generation again, which revived an old handle.
- Adding nodes did not make a full cluster writable. Fragments are now rebalanced in the background.
- `df`, `status` and `QuorumfsCapacityLow` counted free space that no stripe could use. They and the dashboard now give the writable space.
- Backfill after a node loss failed writes in a busy cluster. Rebuilds, compaction and scrubs now give way to clients.
- An unavailable partition no longer stops the reclamation of older segments that it does not refer to.
- On a nearly full cluster, deletes free space within 30 s instead of 7 minutes.
- A repeated `cluster init` keeps the earlier options instead of renaming the cluster.
- A seed with the disk of an earlier cluster, a clone of a node and a disk that is not mounted are refused and reported.
- `node --check` finds a missing or wrong key, and a disk that is not mounted.
- A slow or hung read of metadata stalled the whole node and caused elections. It now delays only its replica.
- The copy of a replica restarted after any error, and could repeat without end on a busy partition. It now resumes.

### Changes

- Small shards travel as encrypted datagrams, without connections. A busy storage node with fewer than 8 cores spaces its journal writes.
- A client keeps one segment per kind of stripe instead of two, and replaces nodes that are persistently slower than their peers.
- A directory tree can opt into buffering with the attribute `quorumfs.buffered` or `quorumfs buffering`. Other clients see its buffered appends.
- Files that are not being written are read under read leases, without metadata requests. A change of a directory recalls its leases instead of waiting for them.
- Open and mapped files stay readable after a delete, replacement or `recreate` until they are closed. This replaces the retention of one hour.
- `status` and the dashboard say whether a slow node has a slow disk or network.
- The dashboard shows repair bytes, ranks clients by bytes too, counts short-lived ones, keeps long node names distinct, and gives a mount's real process id.
- The appends of a file's only writer are acknowledged in one round.
- `bench` labels `file_gone` for files that it deleted as expected.
- `admin restore-path` restores one file or tree while the cluster runs. `quorumfs-backup.timer` takes daily backups.
- `put -r` and `get -r` keep owners, modes, times, extended attributes and hard links. `put` and `get` keep holes.
- The package raises the limit of the neighbour table, excludes mounts from `updatedb`, and protects `quorumfs-mount@` from the OOM killer.
- `bench` has `--tail-fraction`, `--rate-step`, `--wait-for-start` and `--no-mkdir`. A signal ends `bench verify` with a partial report.
- `tools/run_fleet.py` tests a list of hosts against the design targets.
- `bench overload` follows an excessive rate with a sustainable one. Reports give the time before a refusal and the longest starvation of a client.

## 0.3.0

### Fixes

- Overload gives far fewer `outcome_unknown`, because nodes serve commits first and clients keep their queues short.
  Some remain.
- Retries of creations, openings of segments and probes no longer keep starved nodes from acknowledging any write.
- While a client renamed or removed a directory or changed its permissions, its other threads could see the old state after other
  clients had seen the new one. One case remains on mounts.
- With a paused leader and three more paused voters, 16 or more concurrent writes of one client could all end with `outcome_unknown`.
- Shards that time out on nodes that still answer give `overloaded` instead of `unavailable`.
- `-o writeback` retries `unavailable` as well as `overloaded`, so buffered writes survive an outage of up to 10 s.
  In a longer one, `fsync` and `close` fail after 10 to 12 s instead of 2 s.
- With `-o writeback`, closing a read-only or unbuffered descriptor released `fcntl` locks before the buffered writes were committed.
- The files of a hot directory are spread more evenly over the partitions.
- `put` of a large file no longer fails on links of 10 to 70 Mbit/s.
- A metadata node's event loop no longer waits for a stalled RocksDB write.
- A node that briefly runs out of descriptors no longer fails a disk or stops its replicas until a restart.
- An I/O error while a fragment directory is created or its parent is synced fails the disk, instead of being retried.

### Changes

- While commits are slow, a write has less than 1 s for its shards, down to 0.475 s. On a network where a commit always takes
  hundreds of milliseconds, raise `client.write_timeout_ms`.
- Saturated nodes with the metadata role refuse writes with `overloaded` at a lower load, and have
  less throughput under overload: a tenth less with few clients, and two thirds less while hundreds connect.
- Saturated nodes serve commits ahead of creations and lookups, which can then take seconds.
- A change of a directory waits up to 1 s if another client has used it in the last 2 s, instead of the last second.
- A client encodes concurrent large writes on up to 2 threads. `client.encoding_thread_count = 0` turns that off.
- `bench` reports `write_call`, the duration of the write calls themselves.

## 0.2.0

### Gains

Write and read performance have the figures.
Renames and unlinks by 32 processes on one mount were 14% slower in one comparison, which a second did not reproduce.

- An overloaded cluster keeps its throughput. Excess writes wait in the client and are refused before they are
  sent, and hedging and avoidance no longer add to the load.
- A serial reader's `stat` and `read` are validated in one round trip. Small files, and large ones in Python and `get`,
  are read faster.
- Concurrent small writes on a mount and large writes are faster.
- A network that is slow for every Raft leader no longer causes repeated elections.
- `fsck` scans partitions sequentially and in parallel (times). `--json` adds `extent_bytes`.
- Reclamation adds less to write latency, and RocksDB's block cache grows only with the stored metadata.

### Fixes

- Compaction on a full cluster could use up the reserve, after which deletes freed no space. It now waits, or
  `gc run` fails with `busy` or `no_space`.
- A stripe in flight could be reported as having low redundancy, which raised a false alert.
- A node stalled for 20 to 35 ms when its number of connections passed a power of two.

### Changed defaults

| Change | To restore the behaviour of 0.1.0 |
|---|---|
| When shards or commits take over 350 ms, writes wait and may fail with `overloaded` (`EIO`). `put` and `-o writeback` retry for 10 s. On a network that is always this slow, raise `client.write_timeout_ms` | `client.congestion_latency_ms = 0` |
| Bulk deletes are slower while their partition has writes: 1,000 per second and partition beyond its creations | `metadata.bulk_removal_rate = 0` |
| A small write waits up to 4 ms for a batch while four or more are in flight | `client.max_batch_delay_ms = 0` |
| Large shards are padded, which takes up to 3% more space | `client.pad_large_shards = false` |
| A mount polls around reads while half of the cores are idle, which can keep one core busy | `-o nopoll` |
| After 32 serial reads, a client also connects to four more voters of the partition | `client.witnessed_read_threshold = 0` |
| The lookup of a small file returns its extents | `client.use_extent_hints = false` |
| A client decodes large reads on up to 4 threads | `client.decoding_thread_count = 0` |
| A metadata node polls for input between its replies to many readers | `replication.max_read_replies_per_iteration = 0` |
| While a metadata node has writes, it serves 1,000 reads per second of a file that 32 or more clients read, and delays the excess by up to 100 ms. This slows those readers and lowers the latency of writes | `replication.max_hot_reads_per_second = 0` |
| `fsck` checks 8 partitions on separate threads, and needs memory for each. Its progress line counts inodes | `fsck --jobs 1` needs the least memory |
| Files that 64 or more clients create at once are spread over all partitions | `metadata.spill_commit_rate = 0` turns off all spreading |
| Above a round trip of 5 ms, the election timeout of a busy group grows up to four times, so failover takes longer | |
| Segments are smaller on small nodes with more than 4 partitions per 14 nodes | |
| Python's `write()` splits data above 64 MiB into atomic writes of 4 to 16 MiB, instead of 4 MiB | |

### Other additions

- `client.use_threads_for_small_requests`, off by default, for a mount with many concurrent writers.
- The metrics `client_congestion_waits_total`, `client_witnessed_reads_total`,
  `client_unconfirmed_reads_total`, `raft_witnessed_reads_total` and `raft_paced_reads_total`.
- `bench read --pause-ms`.

# What a metadata backup must contain, and what a restore must undo

The replication layer can export and import one group. Doing that for every partition looked like the
whole job. Reading the partition's state machine showed four ways in which it gives a wrong file
system. These were found by reasoning, before the code was written; the options were not measured.

## 1. Snapshots of different partitions do not fit together

A rename between partitions is a two-phase commit, and an extent refers to a segment that another
partition owns. Snapshots that are milliseconds apart can have one half of either.

| Option | Why not |
|---|---|
| Let `fsck` repair the difference | A half-applied rename has lost the entry; nothing says where it was |
| Snapshot until no transaction was in flight | With thousands of spilled creates per second, that never happens |
| Copy the segment tables later than the extents | Fixes segments only, and a later table may call a referenced segment dead |
| **Pause proposals, snapshot, compare commit indexes** | Chosen. Costs one stall of at most 0.5 s per attempt |

The comparison, not the pause, is what makes the cut consistent, so no clock is trusted: if no commit
index has moved between a snapshot and the creation of the last one, there was an instant at which all
partitions had exactly these states.

## 2. Reclamation destroys a backup

It is not only deleted files. Compaction moves live data, so within minutes a backup loses files that
nobody touched.

- "Delete nothing of epochs up to the backup" was the first idea. With daily backups the hold never
  lapses, and old garbage stays for ever.
- A deletion delay in the node configuration works, but it is off by default, needs a restart, and a
  backup taken without it looks fine until it is needed.
- Chosen: the backup itself writes a retention into the cluster map. Segments that existed at the
  backup are deleted only after being unreferenced for that long. The night's scratch data, which is
  created and deleted between two backups, is not held at all.

## 3. Ids are issued twice

A restored counter hands out inode numbers that running clients still hold, and segment ids whose
fragments exist with other bytes. The same holds after recovering a group that lost the end of its
log. The first command of the new state therefore moves every counter to a value derived from a fresh
epoch. It is appended together with the import; as a separate request it would leave a window.

## 4. Old and restored partitions talk to each other

While some partitions are switched and others are not, a restored owner asks an old partition whether
a segment is live, hears no, and deletes what the backup needs. An old coordinator's retry can also
advance a restored participant past its unfinished branches. Switching all at once shrinks the window
to milliseconds, but not if the command dies halfway. Importing an empty state first has the same
problem with the empty partitions. So the map has a flag that suspends all partitions, and it stays
set until the restore has been repeated successfully.

The first version resumed before the other members had copied the new state, which would have
acknowledged writes on one copy. It now resumes afterwards. `admin recover` keeps that window, because
suspending every partition for the length of one snapshot copy seemed worse.

## 5. Fragments move

A restored layout did not know fragments that had moved since the backup, and the manual said to back up again after
moving data. That is no fix: after six drains on 20 nodes, 5 of 20 untouched files were unreadable, and repair moves
fragments without an operator.

| Option | Verdict |
|---|---|
| Merge the present segment table into the backup | Exact, even for nodes that are down. But a backup is needed most when that table is lost, and `admin recover` from a lagging replica has the same fault. It would need a second mechanism |
| The command lists the nodes' fragments | A node that is down during the restore would be lost for good, and every layout would pass through one process |
| **Each leader adopts what the nodes list** | Chosen. A fragment's bytes never change, so any copy is a valid location. The sweeper lists fragments already |

Adding locations is not enough. A drained node that returns to service can receive another shard index of the same
segment, and a node may have only one, so adoption drops the location that the node no longer lists. It runs before repair,
which would otherwise rebuild fragments that have only moved. The price is that the table forgets which locations were
retired in the discarded time. A deletion of one that is still in flight can cost a shard, which is then repaired.

The other state that changes after a backup:

| State | After the restore |
|---|---|
| Damage reports, verified incarnations | Lost, so every segment is checked again |
| Generations | Were issued twice: a handle from a discarded `recreate` became valid at the next one. The fence now skips them |
| Locks | Released by the fence |
| Compacted and reclaimed segments | Retained, see 2. Their moved fragments are adopted too |
| Segments of the discarded state | Deleted by a sweep of the nodes, or by `gc run` |
| File versions | Can repeat. Clients compare them only within one read |

The first tests drained 15 nodes in turn and sometimes hung, on 0.3.0 too. A shard never returns to a retired location,
and a retained segment cannot be rewritten, so with one spare node a fragment can have no target. That limit remains.

## 6. Replicas move

A restore just after a drain failed in 2 of 12 runs with `runs no replica of group_id=1`: the controller had removed the member on which the
partition was staged. Blocking the command on a FIFO while all replicas move reproduces it. A backup failed in the same way when its source moved.

| Option | Verdict |
|---|---|
| Avoid members that are leaving | Balancing starts further moves at any time |
| Stop all moves for the whole command | A command that dies would stop the repair of replicas, unless that state had a lease |
| Suspend before staging | The outage would last as long as the upload |
| **No removal while suspended; then confirm each import, and stage the lost ones again** | Chosen. No new state, and only a lost import lengthens the outage |

A backup repeats the whole attempt, which also covers the restart of a source. Reading the code showed a third case, which no test has
produced: `admin recover` could make a leaving member a voter again just before that member deleted its replica. It now skips that member.

## Found on the way

The first backups of an idle cluster failed in all 8 attempts. The read barrier of a follower was
confirmed but its waiter was not woken unless an entry arrived. Ordinary reads hid that, because they
retry on another replica after 400 ms.

## Rare cases in 0.6.0

A restore stages each partition on one member. It then suspends all partitions through the map, so
that no old partition exchanges messages with a restored one, switches them, waits until the members
have copied the new state, and resumes. The controller removes no replica of a suspended partition, so
a partition whose staged copy was lost is staged again before the switch. An error before the switch resumes the old state.
The suspension belongs to the last command that requested it, and only that one can switch or resume.
The map change that starts the switch lists the staged copies, so the controller's leader can finish it without the file.

A page of an incremental backup has its changed records, and the positions of the others in one page of the base.
The command sends the SHA-256 of each base page, and the replica omits a page that has it.

That command also marks the segment table as stale. Before its leader starts any repair, it lists the partition's
fragments on all storage nodes and adds the locations that the table lacks. It then checks every segment, which retires
the outdated locations. Until every storage node has answered one such pass, each new leader repeats it, and the
sweep of a node that returns adds locations in the same way.

The retention is checked again once the partitions are suspended, when no segment can be deleted. Before
the switch, the controller removes the record of every other backup that was not complete when the restored one started: such backups
may refer to segments that the restored state lacks. Backups of format version 1 share one record, and are also checked by their map version, their wall time and, if the partitions answer, the existence of their segments.

The records come from one replica, and must match the digest of a second one. The entries, inodes, extents, extended attributes and
segments must also agree with the records that count or name them. Both restore commands repeat that check, also for a backup of an earlier release.
If every replica or backup fails it, `--allow-incomplete` skips it. Run `fsck` after such a restore.

Some backups also retain the segments that are created up to 15 minutes after them: one that is still running, one that was killed,
and one of a release before 0.6.0.

A backup is refused if its retention has ended, also during the command, or if an older or concurrent backup has been
restored since it was taken. `--allow-expired` restores it anyway; `fsck` then lists the unreadable files. A backup of a release
before 0.5.0 is also refused unless the storage nodes that answer hold ten fragments of each of its segments.

If a replica moves or restarts while the backup is sent to it, operations also fail while that partition is sent again.
If the command is interrupted, the controller's leader takes over after 30 s. Before the switch, it resumes the old state. Otherwise it finishes the restore.
Its log says which. If a node has restarted before its switch, `status` keeps showing the suspension, and the command must be repeated. That is safe
even if the first command still runs: the later one takes over, and the other fails. Every
metadata node must be reachable or stopped. Fragments that have moved since the backup keep their present
locations. Those on unavailable nodes or disks are found when these return, and a drain of their node waits for that. If a disk will not return,
replace it or remove it from `directories`; the drain can end 5 minutes after the restart.

It refuses to discard one that may still be running, unless you add `--discard-unresponsive`:

| A member that does not answer within 10 s | Discarded by `--yes` |
|---|---|
| Is `up` | No |
| Is `down`, and connections to it time out or its replica has stopped | Only if 5 others have a copy |
| Is `down` and refuses connections, or is `dead` | Yes |

If the refusal is pending and no command has been running for 30 s, the controller's leader continues the recovery.
It discards no member that has been up since the command. It starts the corrections once every partition has a leader and 5 voters, and starts again after a failure or a change of leader.
It writes the corrections to its node's log, with the prefix `namespace repair:`. The scan needs the memory of `fsck --jobs 4` on that node.

During the refusal, `admin restore-path` and a `put` over an existing file fail before they copy anything.
If the refusal starts during their copy, they wait up to 10 minutes for its end. After that, their error names the temporary entry to remove.

A backup of a deleted file that has returned is refused until the next reclamation pass or `gc run`.

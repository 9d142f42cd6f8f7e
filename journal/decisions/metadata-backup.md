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

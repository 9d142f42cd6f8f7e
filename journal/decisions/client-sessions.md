# One session per client and partition

**Problem.** Leases, watches, claims and locks had two kinds of session, two notification protocols and three renewal loops, each per partition.
A first open for reading also waited for the commit of its [watcher record](watcher-records.md), and a file with over 16 watchers stalled for 300 ms after each change of leader.

## Renewal

| Option | Result |
|---|---|
| One long poll per node, which also carries the notifications | Not built: it joins partitions that may run on different threads, and cannot use a relay |
| A node's handler calls each partition | Not built: a partition that waits for its disk would delay the renewal of all |
| A table per node that leaders read when they look for silent clients | Chosen. A renewal touches no partition |

Leases are still renewed by reads. They last 0.9 s and need a proof of leadership, which the table cannot give.
A watch timeout must not end the leases early, so it changes only the session's registration id.
Lock renewals lost their read barrier. A deposed leader's node could then renew in vain, so lock holders now monitor the leader as watchers do.

## The commit of a first open

| Option | Result |
|---|---|
| Answer before the commit, and let a leader that was not handed its term wait for all mounts | Not built: every failover would stall all files behind the slowest of 3,000 mounts |
| Wait only until a majority has the entry in memory | Not built: a restarted voter would have to say so in its vote |
| Records for ranges of inodes | Not built: new files share ranges with all other writers |
| A record that lets one mount watch any file, while it keeps opening files | Chosen. A series of opens needs one commit, and short opens leave no record |

**Cost.** After a change of leader, all changes of the partition wait until the unlisted mounts have registered. A mount that has died within 2 s of an open makes that 300 ms.
The limit of 64 bounds that risk. An open after 2 s without one still waits for a commit.

The records of the mounts also tell a new leader when all watchers of a popular file have registered.

**Not done.** A change of a leased directory still waits for up to one lease after a change of leader. Idle holders do not monitor the leader, so they cannot confirm.

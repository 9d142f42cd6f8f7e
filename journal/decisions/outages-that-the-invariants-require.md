# Three outages that the invariants require

Tests of site failures stopped a group, or every open, in three cases. This entry is reasoning; nothing in its tables was built.

## One voter restarts while four are down

Four voters have run throughout, and R has restarted. They cannot distinguish two histories:

1. The other four are off, and R's disk is current.
2. The other four are only cut off. They elected a leader with R's vote and committed a write with R's copy. R then restarted from an older disk.

Electing a leader in the second history loses an acknowledged write after one lost disk. It does not help if the old leader is among the survivors, because the write belongs to a later term.
Two restarts with three voters down are the same case with two old disks.

| Option | Verdict |
|---|---|
| The survivors saw R until shortly before its restart | An election and a commit take a few milliseconds, so this rests on clocks |
| Mark a clean shutdown on the disk | A copy of the disk has the mark too |
| Keep the journal's position outside the disk, for example in `/run` | Covers only a restart of the process, and is wrong after a virtual machine returns to a snapshot with its memory |
| Shrink the group to the five running voters | Five voters need all five after a restart, and survive only two losses |

The controller replaces dead voters after 5 minutes, which bounds the exposure.

## Four racks cannot start with one off

Nine voters in four racks put three in one, and a cold start needs seven. With six, a commit on the three absent voters and on two with old disks would be lost.
Eleven voters need eight, and would fit four racks, but every commit of every cluster would need a sixth copy. `status` now warns of such a layout.

## Partition 0 without a leader stops every open by path

Every path starts with an entry of the root, which partition 0 holds. A client that reaches no leader cannot tell whether there is none, or one beyond a network partition.
That leader lets the client's lease expire, renames `/a`, and another client then writes to a new `/a/f`. An open through the expired entry reads the old file after that write was acknowledged.

| Option | Verdict |
|---|---|
| Use expired leases, or a follower's state | The stale read above |
| Copy the root's entries to all partitions | Every change of the root then needs all partitions, and the partition of `/a` stops everything below it just the same |
| Read from seven voters without a leader | Whenever seven answer, they elect a leader |

Open files of the other partitions continue.

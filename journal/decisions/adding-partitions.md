# Adding partitions to a running cluster

## Problem

The number of partitions was fixed at bootstrap. A leader saturates near 20,000 log entries per second, so that number capped a cluster for life.
Much code also assumed that its list of partitions was complete. Reclamation deletes a segment when all partitions of *its* map have no reference.

## Options

| Option | Result |
|---|---|
| Split a partition by id prefix | Rejected. It moves live inodes, locks, sessions and transactions between logs |
| Keep new groups outside `partition_count` until they run | Rejected. Reclamation would not wait for their start, but every leader task would have to handle its own id being out of range |
| Found the group on all nine members, as bootstrap does | Rejected. A repetition cannot tell a member that has lost its disk from one that was never founded |
| Import on one member, and promote the others | Chosen. Restore has the same steps |

## Decisions

- **Each import gets a new lineage.** A new leader of the controller cannot know whether its predecessor's import arrived. Two founders in one lineage would be two groups.
- **The map records that the groups have started.** Without that stage, a group could be founded again after it had joined the snapshot catalog. A deposed leader of partition 0 could then give it an old list of snapshots.
- **The adder promotes the members itself.** The replica mover would use 16 map versions per group, and every version goes to every client.
- **No fence.** The first plan reused the fence of a restore. It makes inode numbers exceed 32 bits, and has each new leader list fragments on all storage nodes. A new partition needs only a commit watermark.
  The fence stays for a cluster whose controller was recovered, where the partition may have existed before.
- **The cap on the closed epoch protects marking.** `WatermarkCache` counts unknown partitions with a watermark of the map's epoch plus 2.
- **A backup omits partitions that are not allocatable.** Refusing backups during an addition was simpler, but one node that is down among nine would then stop all backups.

## Measurement

`admin partitions add 60` ran under `bench night --rate 600` on 18 local nodes with 4 partitions, on 3 cores of a loaded machine.
In that one run, no write failed except with `file_gone`, and the longest took 0.58 s.

## Found on the way

The replica mover identified groups by their index in the map. The controller's index changes with an addition, so a running step would have changed another group's record. It now uses ids.

## The steps, and holders of old maps

1. One map change adds the groups, and raises the epoch by 2.
2. Each group is imported empty on one member, with a commit watermark of at least that epoch. Its other members become voters.
3. Once each group has 5 voters, the map records them as *started*. Before that, every attempt starts a new lineage.
4. Between two rounds, partition 0 logs the new count. It sends each new partition its snapshot ids and its `cut_id`.
5. Once each group has those and 9 voters, the map makes them *allocatable*. Only then do they get inodes and segments.

First marks of segments wait during step 2. Snapshots need the new partitions from step 4 on.

| Holder of an old map | Rule |
|---|---|
| A segment's owner | A map has every partition that can refer to a segment of up to its epoch plus 1. For a later segment, reference queries fail and it does not count as closed |
| Partition 0's leader | Rounds use the count that it has logged |
| `volume usage`, `snapshot diff`, `mirror` | It asks partition 0 for that count first |
| A leader that gets an inode id of an unknown partition | It asks partition 0 for that count before it refuses the id |
| Any caller of an unknown partition | It fetches the map, and repeats the call until its deadline |

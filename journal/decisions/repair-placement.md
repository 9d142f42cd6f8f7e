# Where large files and repairs go

## Problem

A scale review by a model found four limits at 600 nodes.

1. One process used one copyset, so 10 nodes served all readers of its files.
2. Repair chose a target per segment. After a year, the loss of 6 nodes at once was computed to be 400 times as likely to destroy data.
3. The repair of a node could read 377 GB/s, which is all that the nodes' event loops can carry.
4. The repair of a disk had one target: 4.3 hours for 1 TB.

## Decisions

**The next copyset after 256 MiB.** A new seed per segment would make every client open new connections in each epoch. A seed per GiB
would leave 2 GB on 25 of 60 nodes. With 256 MiB, 53 are expected. Measured: 3 GiB on 58 nodes instead of 14, and reads of 1 GiB came from 32 instead of 10.
Writing them took 11.9, 12.5 and 12.1 s, against 12.0, 11.6 and 13.1 s in alternating runs on a loaded host.

**Four spares per copyset.** Records do not store their seed, so repair finds the one of 4,096 that ranks the members highest.
A hash of the members would be cheaper, but gives other spares after each replacement.

| Spares | Five-node combinations per copyset, relative to new data | Targets for a lost node, which is in 96 copysets |
|---|---|---|
| 1 | 1 | About 90 |
| 4 (chosen) | At most 3.1, with equal weights and without racks | About 280 |
| Any node | Grows with each failure | 599 |

That table is computed. In the unit test, with racks, 60 segments of one copyset use at most 20 nodes after three failures, instead of about 159.
Rebalancing and the avoidance of slow nodes still add node sets.

**A budget in equal shares per partition.** It needs no coordination, because segments have random owners. A budget at the controller
would let one partition use the others' shares, at the cost of a request per step. 100 MiB/s of reads per node repairs 11.7 TB in 31 minutes.
Segments with 12 shards have their own larger budget, so they do not queue behind the others.

**A lost disk moves only behind a backlog.** Moving every lost fragment would retire locations in small clusters, which have few to spare.
In simulation, at least 10 of 30 nodes rebuild a disk, instead of 1.

**Nodes smaller than a fragment's repair.** A node with some repair space, but less than one fragment, was no source for rebalancing, and its
repair failed for ever. It now reports its repair space as exhausted after such a refusal. Of 60 seeds, 59 finish within a minute and one after about 75 s.
Not marking the target of a failed move as slow made no difference to that seed, and was dropped.

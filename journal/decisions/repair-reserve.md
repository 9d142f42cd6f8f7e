# Reserve space for backfill and repair

## Problem

Fault tests by a model found three failures on nearly full clusters.

| Trigger | Result | Cause |
|---|---|---|
| 2 of 24 nodes are lost, and a client writes until `ENOSPC` | Old files stay at 12 shards | Repair had 1% of each node, which suffices for two nodes only from about 190 nodes |
| 12 nodes join 14 that are 90% full, and 2 old ones reboot | New files stay at 12 shards | Placement counted a down node as having space without limit |
| 84% full, and 3 of 21 nodes are dead | Every write gives `ENOSPC` | Repair could fill every node beyond the clients' limit |

## Options

Only the last was built. The others were rejected by calculation.

| Option | Objection |
|---|---|
| A larger `reserved_percent` | 16 nodes need 12 more points, and 1,000 nodes 0.2. It ignores pending repair |
| A "cluster is full" flag in the map | It lags by a heartbeat. A test cluster of 20 MB nodes loses its whole reserve in that time |
| A fixed share of 2/N on each node | Adding 2 nodes to 14 that are 88% full would stop all writes until rebalancing has run |
| A limit per node in the map | Up to 1,000 changed records per update, sent to 3,000 clients |
| A reserve for two *live* nodes at all times | It grows back as repair consumes it, so a dead rack still stops all writes |
| One fill level for all nodes, computed by the controller and enforced by each node | Chosen. It is exact in the steady state, needs no new request, and changes only after a fault or with uneven usage |

Deferral is all or nothing. Repairing until the clients have 2% left would restore more shards, but the stop would lag by a heartbeat, and on small nodes that is all the remaining space.
The unused reserve also stays available for segments that fall below 12 shards.

## What failed on the way

- **Debt from the partitions alone came too late.** After 4 of 22 nodes were removed, a client exceeded the limit by 1.3% before the checks had finished, and 59 KB stayed unrepaired after two further losses. The controller now counts a removed node's last usage until the partitions have reported.
- **A returned rack counted twice**, as used bytes and as the stale debt of dead nodes. 12 of 480 writes got `ENOSPC` within one second. Debt entries now say whether their node was dead.
- **Holding the whole reserve on the live nodes** left clients 40 KB of their 266 KB during a rack's outage. Only the live nodes' share is held now.
- **Refusing in the request handler** broke repeated writes of stored shards on a full node. The limit is a space class instead.
- **An extra map version exposed an older fault.** Two checks 1.7 s apart made an open segment count as idle before its range was settled, so a loss was reported 15 s late.

## Failed disks

The first version sized the reserve from the working disks. With 15 nodes of 2 disks, 53% full, one failed disk on each of two nodes made every write fail with `ENOSPC`, in 4 of 4 runs.
The 14th largest node was then half a node, so `max_node_bytes` halved every node, although 13 + 2 x 0.5 nodes hold as many stripes as 14. Release 0.5.0 had 133 MB writable.

| Option | Objection |
|---|---|
| Drop the limit of the 14th largest node | Clusters of unequal nodes would lose their reserve |
| The controller remembers each node's largest capacity | It cannot distinguish a failed disk from a removed one, or from a file system that other data fills |
| Store each disk's size on the node's other disks | Exact for unequal disks, but a change of a stored format |
| The node's record counts working and failed disks, and a failed disk has the mean size | Chosen, and the only one built. The result is capped by the stripes that fit on the working disks, so an overestimate costs only reserve |

In the unit test, two failed disks now leave a reserve of 0 permille on 15 nodes (499 before), and of 44 on 24 nodes (87 before). Two nodes of half the size among 24 keep 87.
The original trigger leaves 124 MB writable, in 1 run.

A first cluster test expected 70% of the earlier free space, 44.6 MB, before the first `ENOSPC`, and failed. In a second run, both reduced nodes were full after 41.9 MB, with the others at 82%.
These 15 nodes have no slack: each stripe must include exactly one reduced node. Rebalancing made 8.4 MB more writable within about 2 s. The test now includes the writes after rebalancing.

## Results

These runs used real node processes on 4 cores of a shared machine.

| Trigger | Result |
|---|---|
| 2 of 24 nodes are lost | Repair finished, and 0 of 55 files were unreadable after 3 further losses, in 3 of 3 runs |
| 2 old nodes reboot | Backfill finished, and 0 of 20 files were unreadable after 3 losses, in 2 of 2 runs |
| 3 of 21 nodes are dead at 83% | 0 of 960 writes failed during the outage and the return, in 1 run. The writable space fell from 39 to 22 MB |

The cost at 1,000 nodes is only calculated: 0.3% of the capacity, and about 20 sorts of 1,000 integers per second on the controller.

## How 0.6.0 sets the limits

Each heartbeat carries the node's used bytes. It also carries the bytes that each partition led by that node must rebuild.
Once per heartbeat interval, the controller derives three values, and stores them in the cluster map if they have changed.
While the nodes fill evenly, they do not change.

| Field of `SpaceLimits` | Meaning | Enforced by |
|---|---|---|
| `repair_reserve_permille` | The share of each node that clients leave free. Free space that stripes cannot use, such as that of a few new nodes, counts as reserve first | Each node, for each shard |
| `max_node_bytes` | The total shard length of all stripes that fit. With 14 to 16 nodes, that is the size of the 14th largest, even while it is down. See also failed disks | Each node, for each shard |
| `is_repair_deferred` | See below | The partitions' leaders |

After a node dies or is removed, the reserve does not shrink until every partition has counted that node's fragments.

The capacity falls only once the stripes no longer fit on the working disks. With 14 nodes, the first failed disk does that.
If the nodes with failed disks fill first and fewer than 14 others remain, writes fail with `no_space` until rebalancing frees space on them.
The size of a failed disk may be unreadable, so it counts as the mean size of the node's working disks.
If it was larger, the difference reduces the writable space. If it was smaller, the difference reduces the reserve.

A stripe includes a node that is down only if fewer than 14 others have space. That node's usage does not grow by the shards that it misses.
So it replaces a full node only if its last reported space, plus 3% of its capacity, covers what clients can still write to the others.
Otherwise writes fail with `no_space` until it returns.

The limits follow the usage within a few seconds. Clients can exceed them by what rebalancing or repair moves in that time, and by the last shard on each node.
If fewer than 14 nodes are below the limit while space remains, writes fail with `no_space` until the next update.
After the loss of two nodes on a full cluster, 1% of each node remains as slack.
If the only nodes with space already hold a fragment of a segment, rebalancing frees space on the others.

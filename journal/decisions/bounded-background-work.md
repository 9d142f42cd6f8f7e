# Bound background work per node

## Problem

A scale review by a model ran 624 nodes on one host. After an overload, the cluster was not idle 97 s after its clients had gone.
Each leader asked all partitions for the references of an unsealed segment whenever that segment's answering nodes changed.
Batches left 20 ms apart, without a limit. Heartbeats queued behind those queries, so more nodes were marked down, which caused more queries.
An epoch cost 3 P^2 requests for P partitions: the watermarks, the seals and the first marks.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| One query in flight per leader | Still P^2 per event, and a node's rate grows with the partitions that it leads |
| Skip the query if ten nodes answered both checks | Saves little once queries are batched, because one segment starts a whole round. It needs a new proof |
| Publish the lowest watermark in the cluster map | P requests per epoch, but a stored format, and a rule for rollbacks. The seals would still cost P per node |
| One hub for all queries | 2 P requests, but all answers pass through one event loop |
| The leaders on a node share rounds and watermarks | P per node. Every answer is still a linearizable read that starts after its caller, so G1 needs no new argument |

## Gains

Simulation with 48 partitions on 9 nodes (`PartitionRequestTest`), seed 1:

| Change | Measure | Before | After |
|---|---|---|---|
| Shared, paced rounds | Reference queries in the 3 s in which 12 nodes return | 19,440 | Below 5,850, the limit |
| Heartbeats do not queue | Nodes marked down while all request queues are full | 5 at the first sample that had any | 0 |
| Watermark cache | Watermark reads per epoch | 8,736 | 1,027 |
| First marks at the closure, in the round of the seals | Reference queries per epoch | 3,840 | Below 864 |

Local clusters with 12 metadata nodes, on 4 cores of a loaded host, one run each:

| Event | Before | After |
|---|---|---|
| 50 of 150 nodes return; 64 partitions. Reference queries per second in the next 8 s | 4,999 | 495 |
| Watermark reads per second 20 s later | 772 | Below 16 |
| 3,000 clients saturate 300 storage nodes and 128 partitions. Reference queries per second, 5 to 10 s after their exit | 44,898, and 60,146 at 25 s | 9 |
| `backfill wait` 30 s after their exit | 38 s | 6.8 s |
| An epoch with 128 partitions: requests | 48,435 | 3,138 |
| The same: CPU seconds of the metadata nodes in 25 s, of which about 12 are idle work | 26.8 | 14.7 |

The second overload run also had other changes of the same day.

## Wrong guesses

- The first watermark pass asked every lagging partition again, although one was enough to make it useless. Stopping there saved only 8%.
  Most reads came from a second step: a new leader first raises its watermark to the previous epoch.
- A late round after an outage was blamed on leader balancing. It came from empty segments, which have no incomplete fragment
  and so were not checked when their node returned.

## Cost

While a partition is down, a query can wait for the timeout of the previous round and then its own: 10 s instead of 5.

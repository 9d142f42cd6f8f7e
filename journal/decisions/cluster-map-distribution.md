# Getting the cluster map to 4,000 processes

A map of 1,000 nodes and 256 partitions is about 100 KB (estimated from the record sizes). Sending it
whole to 1,000 nodes and 3,000 clients is 400 MB per change, and a rolling restart makes 2,000 changes.

| Option | Verdict (by reasoning; only the chosen one was built) |
|---|---|
| Poll every few seconds | 4,000 requests per interval for nothing, and `gc run` waits for the slowest poll |
| Hold the heartbeat open as a long poll | Mixes liveness with waiting, so a lost leader is noticed later |
| Nodes long-poll random nodes | They can form cycles that contain no source |
| A log of deltas on every node | Needs history, and a fallback once it is truncated |
| **A version in each record, and two levels of long polls** | Chosen. Any holder computes any delta. Only a removal sends everything |

`MapDistributionTest`, run once with 1,000 production nodes and 3,000 subscribers in the simulation:
a new epoch had reached every subscriber at the check 100 ms of virtual time later, and no node had
been marked down during the start. That run took 3.2 CPU-seconds and 1.6 GB, so the committed test has
a quarter of the size.

The price of one long poll per client is that a paused node leaves its clients with an old map until
the poll times out. Nothing depends on a fresh map for safety, and errors that suggest an old map ask
a second node at once.

## Local clusters and ports

Test clusters start in parallel and restart nodes. A free port on 127.0.0.1 can be taken by another
cluster while its node is down, and addresses cannot simply be reassigned, because the members of the
controller need the old ones to agree on the new ones. Each cluster therefore takes a random address
of 127.0.0.0/8 and the same ports below the ephemeral range.

## A metrics server that delayed every stop

Stopping a node took 1.5 to 2.1 s even with the second signal that skips the hand-over. The first
metrics endpoint was prometheus-cpp's `Exposer`, whose destructor waits for its server thread's poll to
time out. It ran on the event loop while the node's sockets were still open, so a graceful stop looked
like a pause to the clients. The endpoint is now Boost.Beast on a thread that stops at once.

## Clones, foreign seeds and the bootstrap

If the heartbeat of a node that is up has a new incarnation, the leader calls the node's address in the map.
If another process answers there, the sender is a clone, and stops its roles.

A client whose node hangs has an old map for up to 18 s.
A seed may have the disk of an earlier cluster. So a process takes its first map only from a node that the controller has recently accepted,
or from a cluster that has most of the seeds. After 1 s without either, `status` and the administrative commands take the cluster with the most answers.

`cluster bootstrap` collects the nodes' ids, builds version 1, founds the partitions on all their
members, and only then the controller. The controller's first change therefore proves that the
bootstrap is complete, and nodes found no group once they know version 2. Every later replica starts
empty and catches up before it votes. A repeated bootstrap reuses version 1, and skips up to two nodes that have lost their directories since.

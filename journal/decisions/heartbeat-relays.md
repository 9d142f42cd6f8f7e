# Heartbeats through relays

**Problem.** A mount sent a heartbeat every 75 ms to the leader of each partition in which it had a file open, and each needed a read barrier.
With 3,000 mounts, leaders got 222,000 `update_session` calls and 35,000 `wait_for_leader` polls per second, beside 151,000 commits.
With a file open in each of 80 partitions it would have been 3.2 million, and a leader answers about 27,000.
[Heartbeats](../../docs/design/heartbeats.md) describes what was built.

## Options

| Option | Result |
|---|---|
| One partition confirms all leases of a client | Rejected in a model-labelled review: with a silent holder, its election would fail the writes of healthy partitions |
| One heartbeat per node with leaders | Not built: 13 requests per second to each of 90 nodes, and a node's work still grows with the clients |
| A relay answers at once, with the age of its last confirmation | Not built: it saves 25 ms, but a relay whose clock has stopped would renew leases for ever |
| A relay answers from its next round, and drops the late leaders | The first design. A leader that always needs 50 ms would confirm nobody, although a lease allows 150. So late answers follow as notifications, on both hops |
| Confirmations carry the notifications that are 50 ms old, and revocations are logged | The first design. A relay would pass on the attributes of other volumes, and a silent client would cost 350 ms and a commit |
| Confirmations only name the clients that must ask the leader | Chosen. The timeout stays 300 ms, nothing is stored, and the request to the leader is the one that exists for 0.7.0 anyway |
| A client asks the leaders whenever its relay is late | A slow leader would get 40,000 requests per second, and stay slow. So only a partition with at most 128 watching clients allows it |

Revocations need no log entry, because all sessions end with their term. A sequence that starts at a random value covers terms, restores and recoveries with one comparison.

## The model

`tests/model/heartbeat_relay.pml` has 2.9 million states with one change and a new term, and 0.5 million with two changes in one term. Each of eleven omitted rules gives a lease that outlasts an unknown change.

One rule was not in the first design. A heartbeat used to renew its session too. A client that reaches only relays now loses its session after 15 s while its lease is valid, and the next change would not wait.
So the leader revokes such a session one timeout before it drops the watches.

The first model had one change, and so missed [a bug of 0.7.0](../bugs/lease-after-watch-timeout.md) that needs two.

Eight bugs were planted in the code. The simulations found six at once. The omitted wait for the next round, and an ignored change of lineage in a restore, needed a further test each.

## Failed attempts

- A client sorted its relays again whenever the map changed them. With four relays cut off from the leaders in turn, it returned to two of those, and lost its leases. A replaced relay now stays last for 30 s.
- A mount counts a confirmation of a file with pages from its arrival. A delayed relay could thus extend a lease after another relay had refused it. Such a response is now ignored.

## Measurements

14 nodes and 4 idle mounts on 3 cores of a busy machine, with an open file in each of 64 partitions. One run each, in requests per second.

| | 0.7.0 | With relays |
|---|---|---|
| Requests of one mount | 853 | 16: 13.3 heartbeats and 2.9 renewals |
| Requests to leaders, in all | 3,398 | 743 |
| Raft batches, above those without open files | 5,465 | 7,281 |
| Cores of all mounts, above the same | 0.125 | 0.065 |
| Cores of all nodes, above the same | 0.49 | 0.78 |

**Four mounts save the nodes nothing.** Each has a relay of its own, so the read barriers are as many as before, and those are most of the cost. They stop growing at 100 per second and partition, which 8 mounts reach.
In the simulation, a leader's node gets at most 574 requests per second from 300 clients, which send 4,000 heartbeats.

## Cost with 3,000 mounts, 1,000 nodes and 256 partitions

These are extrapolations. The number of files does not matter.

| Where | Cost per second |
|---|---|
| A mount | 13 heartbeats of up to 2.6 KB, and one renewal per leader's node in 5 s |
| Each of 16 relays | 2,500 heartbeats with 640,000 answers. 40 requests to each node with leaders: 3,600 for 90 nodes, and 10,240 if each partition has its own |
| A node with leaders | 640 requests, and 100 read barriers per partition. It still gets 600 renewals, which touch no partition |
| An election | 64 polls of relays instead of 12,000 of clients. Each watcher still registers again |

A partition without clients costs nothing.

## What the relays cost in latency

A confirmation takes two more transmissions, and up to 35 ms of waiting for rounds. An awaited client needs the request to the leader on top of that.
Arithmetic had suggested that this matters only from 25 ms of delay. It was measured with 4 mounts, 14 nodes that each delay what they send, and one run per cell.
The cells are the share of time with an expired lease, in percent, for an idle and for a changing file.

| Version | 10 ms | 20 ms | 30 ms |
|---|---|---|---|
| 0.7.0 | 0, 0 | 0, 0 | 56, 53 |
| Relays alone | 0, 10 | 82, 90 | 100, 100 |
| A client that has just been notified asks the leader at once | 0, 0 | 51, 69 | 100, 98 |
| It also does while the relays are late, in a partition with few watchers | 0, 0 | 0, 0 | 73, 47 |

With 70 mounts and 14 nodes on 3 saturated cores, 0.7.0 had an expired lease in 0 to 3 of 20,100 samples. Relays with forwarding had 16 to 1,613, and the last version, which does not forward for so few, 3 and 12.

The last row has a price on a starved machine. At a load average above 200 on 32 cores, the idle mounts of the table above sent 34 and 82 requests per second instead of 16, and 444 while other tests shared their 3 cores.
The limit is the 853 of 0.7.0 plus the heartbeats.

**A partition with over 128 watching clients still has the third row.** If all nodes are that slow, its leases expire, and calls reach the mount instead. Single slow relays and leaders are replaced.

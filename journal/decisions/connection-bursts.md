# Bursts of connections

## A leader's first check of its segments

With 300 nodes on one host, one second about 5 s after the first writes had a p99 of up to 660 ms ([the full-size night](../experiments/full-size-night.md#open)).
A throwaway patch logged the first method of every new connection. With 4 partitions and 100 clients, `GetDurableRanges` opened 2,005 connections within 2 s, from at least 8 nodes.
Four leaders need at most 1,200.

All segments of a partition are checked at the same tick, so that they share requests. The leader therefore started about 250 handshakes at once, on the loop that commits.
That exceeded the takeover timeout of 20 ms. The successor checked all segments at once, and stalled in turn. Each change also made all clients connect to the new leader.

| Option | Result |
|---|---|
| Charge each new connection to the probes' budget | No gain. The budget is read once per 32 checks, which reach almost all nodes |
| `NodeFragmentMonitor` | A wrong guess. It opened no connection, and only requests checks earlier |
| Delay each node's request until it may connect | Not built. The answers for one open segment would be seconds apart, and the earlier ones would seem to lack writes |
| Outbound handshakes on the listener's thread | Not built. They would delay those of the clients, which reach a new leader at the same moment |
| Open 200 connections per second, and then start all waiting probes together | Chosen. With 600 nodes, the first checks of a new leader start up to 3 s later |

In the simulator, with 200 storage nodes and 0.5 ms per handshake, the slowest write fell from 92 to 7.9 ms.
The first version of that test also passed without the change. It opened its segments one by one directly after the bootstrap, which probably spread the checks.

## The start of clients

A client connected to a metadata node at its first call to it. A first write passes up to five nodes in sequence: those of the path's directories, a member that names the leader, and the leader.
The first two are the same for all clients, and a node completes [3,000 to 4,600 handshakes per second](connection-setup.md#handshakes). That fits the p99 of 1 s when 3,000 clients start, but was not traced at that size.

In `65727356`, mounts and the library connect to every partition's leader after their first cluster map, one at a time, from a random partition on. The pause between two is 10 ms, or the duration of the last one.
A mount keeps these connections open. The library does not, because held connections are exempt from its socket limit. File commands make none.

Three alternating runs had 40 nodes, 32 partitions and 400 clients at 3,000 writes/s, on nine cores of a heavily loaded host. The load started 3 s after the clients had connected. Both variants paced the probes.

| | Without | With |
|---|---|---|
| p99 of the first second, ms | 2,244; 1,818; 1,867 | 557; 368; 335 |
| p99 of the next second, ms | 1,654; 1,204; 1,114 | 127; 120; 142 |
| Failed writes | 66; 3; 2 | 0; 0; 0 |

The handshakes are earlier, not cheaper. A client that writes at once still waits for them.

It was removed again after [a run at full size](../experiments/full-size-night.md#the-fourth-run). The first second still had a median of 1 s there, and 28 generators got their start time late,
probably behind the 240,000 connection attempts. That load began at most 10 s after the clients had connected, so the run says nothing about mounts that have been idle for hours.
Connecting only mounts in advance is the variant to try next.

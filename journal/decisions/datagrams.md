# Datagrams for small shards

## Problem

At the night's load, a one-core storage machine spent about 20% of its core in the node process and the rest on packets and disk
requests. A client sends 5 to 50 writes/s, so nothing is batched. At 5 writes/s each response also needs a TCP acknowledgement of its
own, and 1,520 new clients cost each node about 1,500 handshakes.

## Options

| Option | Verdict |
|---|---|
| QUIC or DTLS | Not built. Both keep a handshake per pair of machines, and QUIC also its acknowledgements |
| Datagrams with keys exported from a TLS connection | Not built. It has forward secrecy, but every client needs 14 handshakes before its first write |
| Keys derived from the client key and a random id of the sender | Chosen. A node keeps no state that it cannot derive again |
| A window against replays | Not built. A restart would empty it, so replays must be harmless anyway. They are: a replay is a late duplicate, which the storage protocol already allows |
| Fragmentation, by IP or by us | Not built. It would need congestion control of our own. At an MTU of 1,500, 78% of the night's writes fit without it (calculated) |
| One socket per client, with `sendmmsg` | Not built. A connected socket per node gets the path MTU and ICMP errors from the kernel, and [entering the kernel is cheap](small-write-path.md#the-mounts-threads) |

## Measurements

14 one-core storage VMs, 9 two-core metadata VMs and 4 generators ran `bench night`, with every byte verified. 3,500 writes/s from 72
clients load a node like 7,500/s from 160 clients on 30 nodes, and 712 clients correspond to 1,520. The VMs' network uses their cores,
and their processors differ. Cells are p50 / p99 in ms, one per run of 5 to 14 s; a row's runs alternated on the same VMs. No write failed.

| Load | MTU | Write leases | [Pacing](journal-pacing.md) | TCP | Datagrams |
|---|---|---|---|---|---|
| 3,500/s | 60,000 | No | No | 34 / 62 | 20 / 40 |
| 3,500/s | 60,000 | Yes | No | 31 / 51, 27 / 47 | 11 / 29, 13 / 30 |
| 7,000/s | 60,000 | No | No | 72 / 119 | 48 / 85 |
| 12,600/s, generators with 15% steal time | 60,000 | No | No | 85 / 252 | 71 / 283 |
| 3,500/s, 712 clients | 60,000 | No | 4 ms | 81 / 254 | 23 / 99 |
| 3,500/s | 1,500 | Yes | 4 write times | 28 / 58, 25 / 56 | 17 / 53, 15 / 37 |
| 3,500/s, 712 clients | 1,500 | Yes | 4 write times | 83 / 193 | 61 / 148 |
| One-round floor, 3,500/s | 60,000 | | No | 12 / 29 | 6 / 21 |
| One-round floor, 7,000/s | 60,000 | | No | 32 / 52 | 23 / 39 |

Most of the gain needs large packets. With the VMs' default MTU of 60,000, which no Ethernet has, 98 to 100% of the shards were datagrams. At 1,500
it was 69 to 75%, and every client still opens its connections. Jumbo frames were not measured; 97% of the night's writes fit in them.

On one loaded 32-core host, in three alternating pairs, a lone writer's p50 fell from 1.8-2.4 to 1.7-2.1 ms and its client's time per write from
763-842 to 615-655 us. With 64 and 512 writers the ranges overlapped. Datagrams became the default; the switch stays for networks that block UDP, and for forward secrecy.

## What failed

Simulations found these, the last three with the storage processors overloaded at an MTU of 1,500.

| First version | Result | Now |
|---|---|---|
| The latency of a retransmitted request counted from its first transmission | At 5% loss, the timeout fed itself, and a call took 7.2 s | Each transmission has its own request id |
| After the move to a connection, a late datagram response was ignored | With nodes 900 ms away, a write took 2.2 s | The first response counts, and resumes datagrams |
| One queue for all senders, with a modelled system call per datagram | 981 writes/s at twice the capacity, where 1,755 are required. A connection's requests are read together and share a response; these did not | A queue per sender, and `recvmmsg` in the model: 1,457 |
| Each request chose its transport by size | A client had two queues and got two responses per turn | Requests stay on a connection until it is idle, which passes |
| They stayed only while an oversized request was pending | 10 of 24 overload runs failed, against 1 with TCP alone and 1 with the rule above | Dropped |

## Timeouts and queues in 0.6.0

| Condition | Effect |
|---|---|
| No response within the timeout | The datagram is sent once more. The timeout is 200 ms above the node's recent latencies, at most 1 s, and restarts with each response to an earlier request |
| A second timeout, or an ICMP error | The request is repeated on the connection, and the first response counts. Datagrams to that node are suspended |
| That datagram is answered late, or a probe is answered | Datagrams resume. Probes have the length of the lost datagram. The first follows after about 1 s, and the interval doubles up to 1 min |

Each sender's requests wait in a queue of their own, which takes turns with the connections.
Responses to one sender that are ready together share a datagram. Requests are dropped beyond 64 MiB in these queues, and when the socket's
buffer is full. The node asks for a buffer of 4 MiB, which `net.core.rmem_max` must allow; the package sets that.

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

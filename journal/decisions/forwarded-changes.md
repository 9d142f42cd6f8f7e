# Changes through relays

**Problem.** A leader sent one message to each watcher of a changed file, and received one. [With 3,000 watchers](../experiments/many-watchers.md), an append took 148 ms, and caused timeouts and elections.

## Options

| Option | Result |
|---|---|
| Confirmations carry the changes | Not built: a writer would wait for two heartbeats, 150 ms, and relays would need to know which files a client may see |
| The leader learns each client's relay | Not built: a request to all leaders whenever a client changes its relay |
| Every relay gets the change with all client ids, and notifies the clients whose heartbeats it has had in the last 250 ms | Chosen. It keeps no other state, and the leader sends what any relay has missed |

The timeout of a watcher starts only after the leader's own notification, so the rules of [leases](heartbeat-relays.md) did not change. The model now lets it start at any time.

Merging needed three limits, each from reading how a mount handles a change:

- A mount acknowledges a truncation only after its own running writes. If one of those waited for the same notification, both would wait for the timeout.
- A mount must not drop pages for its own write.
- A later change that overtakes an earlier one would show pages of a state that never existed.

## Measurements

A simulation with 3,000 watchers of one file, 14 relays, 10 us per system call and 1 ms per update of a watcher. Writers append one byte after the other for 2 s. One seed.

| Writers | Notifications | Appends per second | Slowest, ms | Leader's processor, % | Its sends per second | Expired leases | Elections |
|---|---|---|---|---|---|---|---|
| 1 | From the leader | 12 | 82 | 98 | 38,616 | 0 | 0 |
| 1 | Through relays | 33 | 31 | 7 | 2,437 | 0 | 0 |
| 16 | From the leader | 28 | 818 | 22, before it lost its term | 8,248 | 11,479 | 2 |
| 16 | Through relays | 528 | 38 | 11 | 3,687 | 0 | 0 |

The row with one writer is the gain of forwarding alone, and the last one adds merging. Without changes, the leader uses 5% and a relay 8%.

One writer is limited by the interval of 10 us per watcher. Without it, one log could occupy all relays.

With 67 real mounts and all processes on 3 saturated cores, 100 appends took 3.0 to 6.7 s through relays, and 2.9 to 3.4 s without. Forwarding only moves work off the leader, so it starts at 128 watchers instead of the first choice of 64.
With 132 real watchers on those cores, no kernel had an old size after any of 600 appends. The relays sent 30,636 notifications, and the leader the rest, mostly during suspensions. 4% of the samples had an expired lease, nearly all while a simulation shared the cores.

## Cost with 3,000 mounts and 1,000 nodes

A change of a file that all mounts watch is 16 requests of 24 KB from the leader, and 190 notifications and acknowledgements on each relay, at most 33 times per second and file.
The leader still updates 3,000 sessions in memory, and gets one request per client for about 96 changes. A silent watcher delays one change by 350 ms instead of 300 to 450.

**Not done.** Concurrent writes of several watchers, and truncations during a forwarded change, go from the leader to each watcher as before. So do all opens.

# Results of the history checker for 0.4.0 and 0.5.0

These checks are model-labelled, and are of 0.4.0 with its default of write leases unless they name a commit. All but the first ran on one shared machine.

| Check | Result |
|---|---|
| 34 virtual machines with default settings and 1,200 writes/s of load. Power loss: 7 times on all nodes and clients at once, 3 times on leaders, on 14 storage nodes, and on 2 lease holders with 2 storage nodes that stayed down. A partition, and `gc run` | No violation in 545,576 calls and 177,632 acknowledged writes, and nothing excused. The longest write took 1.902 s. The leaders recovered 39,342 leased writes |
| The 29 scenarios without overload, with `--network-faults --load 300` | No violation in 1,080,427 calls and 325,787 acknowledged writes. The longest write took 1.904 s; 15 late writes of paused or stalled clients were excused. At load averages of up to 155, two runs had **101 violations** of `availability`, because a client's circuit breaker had opened |
| `db81cf3`: the four overload scenarios, three times each, on 16 cores that ran nothing else, on tmpfs | No violation, and nothing excused |
| The same with `--steal-percent 20` | No lost or wrong data. **6 of 12 runs fail**: five starve a client for up to 5.9 s, and two of `overload_pause_2` have 11 and 746 unknown outcomes |

The simulation of 0.4.0 passes seeds 810,000 to 810,039. That of `db81cf3` passes 139 of 140 seeds from 940,000: with 940,079, a test of write leases counts one log entry too many. [The journal](../decisions/history-checker.md#leases-and-datagrams-as-defaults) has each run with its commit.

### Planted bugs

| Bug, in a copy of the source | Rules violated | Simulation seeds that fail, of 20 |
|---|---|---|
| Acknowledgement at 11 shards | `quorum`, `unreadable` | 15 |
| No sync of the storage journal | `unreadable`, after a power loss on all nodes | 12 |
| No sync of a large shard | `unreadable`, after a power loss on all nodes | Not run; `storage_test` fails |
| No sync of a checkpoint's files | None, on machines that keep `O_DIRECT` writes through a power loss | Not run; `storage_test` fails |
| A large shard relies on a released intent | `cluster`, in `kill_all` | Not run; `storage_test` fails |
| No generation check | `fencing`, `linearizability` | 20 |
| No read barrier for extents | `linearizability` | 20 |
| A client ignores the recalls that a renewal lists | `linearizability` | Not run; `client_simulation_test` fails, as for [11 other bugs in read leases](../decisions/read-leases.md#planted-bugs) |

# How a node uses its cores

## Problem

A node had one event loop. On a metadata node, applying the entries of all groups took half of a busy loop, and sends and ciphers took 40% of a leader's time.
On a storage node, every byte of a read was checksummed, encrypted and sent on that loop.

## Options

| Option | Assessment |
|---|---|
| A loop per set of partitions, each with its own journal and store | The stored format would depend on the core count, and groups would no longer share syncs and messages. One connection carries requests for all partitions, so most would still change threads twice. Not built |
| Raft on one loop, and each partition's service on another | Two more thread hops per write at any load. Every service would need a proxy of `GroupClient`, `ClusterView`, `RpcServer` and the metrics. Not built |
| All accepted connections on network loops | Two more hops per write at any load. Not built |
| **Connections move under load, and followers apply on threads** | Chosen. A write at the night's load changes no thread, and the simulator runs the same protocol code |

The load signal is the process's processor time. The main loop's idle time would recover once the connections had left, and so oscillate.
It would also fall on a host with more nodes than cores, where further threads only add work.

Applying on a thread reuses the strand: a replica that waits for its apply thread is in the same state as one that waits for a cache miss.
Only the notification of wait queues, read errors and the size of the write buffer crossed that boundary. The first two are deferred, and the third is atomic.

## Measurements

All are from four cores of a host with a load average of 50 to 150, shared by 23 nodes and the generators. They show where work runs, and no capacity.

`metadata_load append --rate 28000 --clients 160` on one partition; shares of the process's samples, one run each:

| | Main loop, before | After | Apply threads | Network loops |
|---|---|---|---|---|
| Followers | 43% | 24% | 16% | 4% |

A fifth to a quarter of the samples had no usable stack. The leadership moved during the second run, so its followers include a leader for part of the time.

Reads of 400 KiB from one storage node by 16 connections, with every byte compared; three alternating runs of 4 s:

| | GB/s | Cores of the node |
|---|---|---|
| Before | 0.38, 0.46, 0.45 | 0.45, 0.47, 0.48 |
| After | 0.84, 0.45, 0.43 | 0.92, 0.50, 0.48 |

Only in the first run did the node get enough processor time to start its network loops. No thread then had more than a fifth of the node's time.

A later run had six cores for the node and its readers: `node_read_benchmark KEY_FILE ADDRESS 4`, on tmpfs. The node served 2.55, 2.38 and 2.29 GB/s with 3.1 to 3.2 cores.
No thread used more than 0.51 cores. Encryption took a quarter of the node's time, and `sendmsg` a fifth.

A cluster of 23 nodes built with ThreadSanitizer ran `bench append` and `bench read` without a report. Four nodes started network loops, and 61,343 entries were applied on threads.

## What a commit still costs

Threads save no processor time. The goal of half the metadata CPU per write is missed.

| Commits/s on one partition, tmpfs | Leader, us | Eight followers, us | Dominant cost |
|---|---|---|---|
| 2,000 | 185 to 225 | 295 to 350 | [Rounds](raft-rounds.md): 5 to 8 messages per commit |
| 16,000, saturated | 35 | 78 | Processor cache misses in nine applications. RocksDB's memtable takes about a third of a follower |

| Also tried, and not kept | Result |
|---|---|
| A Raft journal of 128 MiB instead of 32 | Followers at 2,000/s: 326 to 359 us against 296 to 350, in three runs each |
| `memtable_insert_with_hint_prefix_extractor` for the sorted batches | About 15% less time per insertion, within the noise. With it, `ThreadedNodeTest` failed assertions in the skip list of RocksDB 7.8.3 in every run, and without it in none. The cause was not found |

## Bulk reads in 0.6.0

One node served bulk reads from tmpfs at 2.3 to 2.6 GB/s with 3.2 cores, on six vCPUs of a loaded AMD EPYC machine that it shared with the readers.
`build/release/node_read_benchmark KEY_FILE ADDRESS 4` measures that on a test cluster.

# Earlier figures on one host

The manual had these tables before [the final measurements of 0.6.0](one-host-figures-0.6.0.md).

## Writes of 0.5.0

These figures are of 0.5.0 (`4dba02e`). Writes have 13 KiB and use a mount, unless the row says otherwise.

| Workload | quorumfs | CephFS |
|---|---|---|
| 1 writer, p50 ms | 2.41 (2.21-2.77) | 15.1 (12.7-15.5) |
| The same, p99 ms | 3.46 (3.36-4.11) | 32.4 (29.0-39.1) |
| The same, one node in 200 ms pause cycles | 3.75 (3.52-4.05) | 219 (217-228) |
| 64 writers, writes/s | 9,434 (7,914-9,837) | 763 (595-809) |
| The same, server CPU per write, us | 410 (400-500) | 32,110 (29,430-37,730) |
| Create, write and fsync by 64 writers, files/s | 2,635 (2,478-2,773) | 778 (719-823) |
| 1 writer, library, p50 ms | 2.21 (2.01-2.40) | |
| 512 in flight, library, writes/s | 30,875 (26,379-31,155) | |
| The same, server CPU per write, us | 304 (292-337) | |
| A frame: 16 MiB by 8 KiB, s | 5.05 (4.62-5.89) | 0.585 (0.510-0.716) |
| 4 MiB, 1 writer, MB/s | 378 (342-391) | 337 (313-408) |
| 4 MiB, 8 writers, MB/s | 908 (845-948) | 787 (736-927) |

In the last three rows, CephFS buffers until a final `fsync`, as a [buffered tree](../../docs/mount.md#buffering) does. Each write of quorumfs is durable.

### Method

```sh
tools/compare_peers.py PEERS_DIRECTORY current=build/release/quorumfs --rounds 1 --seconds 3 \
    --results results.jsonl --workloads sequential_1 append_1 pause_1 frame append_64 create_64 \
    library_1 sequential_8 library_512
```

The system `ceph` measures CephFS. `PEERS_DIRECTORY` holds the scripts that start it; they are not part of this repository.

| Item | Value |
|---|---|
| Machine | One VM for each system: 32 vCPUs (AMD EPYC), one virtio disk for all nodes. The host has other tenants, and some rates differ by a factor of two between runs |
| quorumfs | 18 nodes, 4 partitions, nine voters, TLS, and the kernel's default request limit |
| CephFS | Version 16.2 at 10+4, through FUSE, without TLS |
| Load | Closed loop. fio on mounts, with `O_DSYNC` for small writes; `bench append`, which verifies every byte, for the library |
| Cells | Median (range) of three runs, each on a new cluster |

[The journal](../experiments/write-performance-0.4.0.md) has profiles, further workloads and the figures of earlier releases.

## Reads with leases

Unless a section says otherwise, figures are from commit a6737fb on one otherwise idle virtual machine: 32 vCPUs (AMD EPYC), one disk, Debian 12
with Linux 6.18. It runs all 18 nodes and the clients, with encryption, write leases and read leases on files (both since removed), and `fs.fuse.max_pages_limit=256`. CephFS 16 has 14 OSDs at 10+4 and
`ceph-fuse`, without authentication. Cells are the median and range of three alternating runs.

### Pipeline jobs

One process writes through one mount and reads through another. The tree has 2,000 files of up to 20 KB in 111 directories. CephFS buffers writes until `fsync`,
while each quorumfs call is durable. Times are seconds.

| Job | CephFS | 0.3.0 | quorumfs |
|---|---|---|---|
| Write 16 MiB by 8 KiB, then `fsync` | 0.77 (0.64-0.97) | 6.2 (5.7-6.7) | 2.9 (2.5-3.1) |
| Write 4 MiB by 8 KiB with `O_DSYNC` | 8.5 (8.2-9.1) | 1.6 (1.5-1.7) | 0.70 (0.60-0.82) |
| Write 512 MiB by 4 MiB, then `fsync` | 1.5 (1.4-1.6) | 2.8 (2.6-3.2) | 2.1 (2.0-2.3) |
| Read 16 MiB by 8 KiB | 0.10 (0.09-0.12) | 0.89 (0.86-0.99) | 0.21 (0.19-0.21) |
| The same again | 0.04 (0.04-0.04) | 0.79 (0.75-0.93) | 0.15 (0.11-0.16) |
| Read 512 MiB by 4 MiB | 4.3 (3.1-6.1) | 1.4 (1.4-2.0) | 2.8 (1.7-3.7) |
| `tar x` | 10.7 (9.6-11.7) | 25 (24-31) | 28 (27-31) |
| `ls -lR` | 6.6 (6.1-7.0) | 1.2 (0.9-1.4) | 2.2 (2.0-2.4) |
| `diff -r` | 8.5 (7.9-8.8) | 6.2 (4.7-6.2) | 6.8 (6.8-8.0) |
| The same again | 3.9 (3.5-4.1) | 5.1 (4.3-5.2) | 1.8 (1.5-1.9) |
| `rm -rf` | 6.0 (5.6-6.3) | 6.6 (5.3-6.6) | 7.2 (6.1-7.5) |

### Single operations on the mount

```sh
tools/compare_reads.py PEERS_DIRECTORY ceph quorumfs=$PWD/build/release/quorumfs
```

Small files have 13 KiB, and each process has its own directory. The tree has 800 files in 8 directories.

| Workload | CephFS | 0.3.0 | quorumfs |
|---|---|---|---|
| Cold sequential read, 4 MiB calls, MB/s | 140 (129-186) | 461 (434-583) | 504 (471-582) |
| The same, 8 readers | 691 (647-900) | 1,505 (1,199-1,626) | 727 (719-849) |
| Cold sequential read, 128 KiB calls, MB/s | 153 (128-165) | 262 (251-270) | 367 (278-382) |
| Cold open and read of a small file, per s | 267 (166-318) | 368 (357-615) | 288 (261-414) |
| The same, 32 processes | 1,497 (694-1,625) | 2,564 (2,433-2,589) | 3,023 (2,874-3,580) |
| Create, per s | 942 (691-974) | 349 (323-403) | 363 (336-405) |
| The same, 32 processes | 2,538 (2,165-2,920) | 4,016 (3,180-5,503) | 5,249 (5,153-5,267) |
| Rename, per s | 667 (570-841) | 389 (347-463) | 295 (265-316) |
| The same, 32 processes | 2,028 (1,671-2,388) | 4,284 (3,215-5,569) | 4,578 (4,559-5,088) |
| Unlink, per s | 853 (623-1,010) | 476 (389-596) | 462 (388-463) |
| The same, 32 processes | 2,839 (1,708-3,376) | 6,472 (6,288-7,317) | 6,562 (6,036-6,589) |
| `stat` of a just-written file 8 levels deep, µs | 761 (627-969) | 316 (255-378) | 727 (721-807) |
| Python's `read_bytes` of a cached file, µs | 1,384 (1,012-4,025) | 1,810 (1,411-1,879) | 385 (346-403) |
| Read of a cached, open file, µs | 2.0 (1.4-2.0) | 293 (246-354) | 31 (30-33) |
| `chmod -R` of the tree, s | 0.33 (0.32-0.37) | 1.9 (1.8-2.0) | 2.6 (2.5-2.7) |
| The same, while another mount repeats `find` | 0.51 (0.44-0.55) | 11.6 (11.1-11.6) | 3.0 (3.0-3.1) |
| `rm -rf` of the tree, s | 1.0 (1.0-1.1) | 1.5 (1.4-1.5) | 2.0 (1.9-2.2) |
| The same, while another mount repeats `find` | 3.8 (3.3-10.0) | 10.0 (9.7-10.0) | 2.5 (2.5-2.6) |

#### What limits these rates

- **Every read is a kernel request**, because a paused mount could not invalidate the page cache. In a second pass by
  8 KiB, 78% of the mount's time is in the kernel. Use larger calls.
- **A lookup or read of a file** asks a quorum, which takes 0.7 ms. That includes absent names.
  `ls -lR` makes one such lookup per entry.
- **A file's first reader** waits for one log entry.
- **Every change is durable** when it returns. `tar x` waits for seven durable rounds per file; `quorumfs put -r` copies files concurrently.

#### Large reads on a loaded machine

The halved rates above, of 512 MiB and of 8 readers, have no known cause, and do not reproduce on a shared 32-vCPU virtual machine. Eight `fio` jobs write 2 GiB
by 4 MiB, as in `compare_reads.py`, and at once read it through another mount. Cells are the median and range of three alternating runs.

Commit f24a37a, with a new cluster for each run and a load average of 41 to 69:

| Workload | 0.3.0 | quorumfs |
|---|---|---|
| Read 512 MiB by 4 MiB, s | 1.44 (1.43-1.82) | 1.73 (1.62-1.74) |
| 8 readers, MB/s | 1,376 (1,217-1,386) | 1,516 (1,386-1,722) |

Commit 41dccdd, with a load average over 100. Processor time and disk bytes are from `/proc`:

| 8 readers | 0.3.0 | quorumfs | With `use_read_leases = false` |
|---|---|---|---|
| MB/s | 615 (114-702) | 803 (711-845) | 636 (623-687) |
| Processor time of the mount, s | 3.9 (3.6-5.1) | 3.4 (3.3-3.5) | 3.7 (3.6-3.9) |
| Processor time of all nodes, s | 6.4 (5.8-14.5) | 5.8 (5.3-6.3) | 6.7 (6.5-6.9) |
| Read from the disk, MiB | 2,350 (2,247-2,590) | 2,262 (2,165-2,279) | 2,282 (2,253-2,366) |

### Metadata requests

Lookups, attribute requests, extent queries and listings of one mount, from `rpc_requests_total`, in one run:

| Job | First time | Second time |
|---|---|---|
| Read 16 MiB by 8 KiB | 21 | 1 |
| `import numpy`, version 1.24 | 306 | 64 |
| `diff -r`, 400 files in 25 directories | 472 | 41 |

### Python and commands

```sh
PYTHONPATH=build/release/python tools/measure_interfaces.py quorumfs=$PWD/build/release/quorumfs
```

One client makes one call at a time. Small files have 13 KiB, and large ones 512 MiB. Reads bypass the writer's cache.

| Interface | Small create and write, ms | Small open and read, ms | Large write, MB/s | Large read, MB/s |
|---|---|---|---|---|
| Python, 4 MiB calls | 2.6 (2.4-2.7) | 2.2 (2.1-2.2) | 566 (553-602) | 1,206 (1,156-1,355) |
| Python, one call | | | 719 (673-734) | 750 (738-792) |
| `put`, `get`, with tmpfs | 38 (38-39) | 39 (36-47) | 880 (781-901) | 1,249 (1,240-1,343) |

A small `put` or `get` is mostly the start of the process. Use `-r` for many files.

### Many clients, simulated

These figures are from the simulator, which charges processor time for each work item and system call. Real processes were not measured.

```sh
QUORUMFS_SCALE=10 QUORUMFS_SEED_COUNT=3 build/release/test-programs/load_simulation_test --gtest_filter='HotFile*'
QUORUMFS_SCALE=8 build/release/test-programs/scale_simulation_test --gtest_filter='HotDirectory*'
```

| Case | Result | Target |
|---|---|---|
| 1,000 clients read one file 100 times a second each, on 18 nodes | Other clients' write p99 is 0.98 to 1.00 times that without them, over three seeds | 1.25 |
| 3,000 clients each use 30 directories of one parent per second, on 72 metadata nodes | The busiest node has 1.49 times the mean processor load with 9,000 creates per second, and 2.0 times without creates | 1.5 |

## Scaling

14 nodes with 4 partitions on one 8-core virtual machine, so each node holds about three partition
replicas. Each file has a random name and one 100-byte extent:

```sh
quorumfs cluster up DIR --nodes 14 --mounts 0
quorumfs bench append --create --size 100 --writers 2048 --clients 4 --directories 1000 --zipf 0 \
    --duration 40 --manifest files.manifest --verify-later     # Repeated until the size is reached.
```

| | Empty | 1.01 million files | 10.15 million files |
|---|---|---|---|
| Metadata on disk, all replicas | 0.5 MB | 698 MB | 7,784 MB |
| The same per file and replica, with its entry, extent and reverse index | | 77 B | 85 B |
| Resident memory of the largest node, after the load | 39 MB | 121 MB | 393 MB |
| The same after a restart | 35 MB | 104 MB | 89 MB |
| Open descriptors of the largest node | 60 | 61 | 95 |
| From `SIGKILL` of all nodes to a successful `mkdir`, 3 runs | 0.6 to 1.5 s | 1.3 to 1.5 s | 1.3 to 1.4 s |
| Segments | 0 | 67 | 313 |
| Storage index on disk, all nodes | 0.4 MB | 1.7 MB | 6.8 MB |

### Background work

These are single runs of local clusters on 4 cores of a loaded 32-core virtual machine, with data in memory:

| Event | Storage nodes, metadata nodes, partitions | Cost |
|---|---|---|
| An epoch, with 500 unsealed segments | 30, 12, 128 | 3,138 requests between partitions |
| A third of the nodes return after 8 s, with 1,500 unsealed segments | 150, 12, 64 | 4,000 reference queries; idle after 8 s |
| 3,000 clients saturate the cores, and then exit | 300, 12, 128 | 200 reference queries per second; idle after 10 s |
| `backfill wait`, with 5,000 and 20,000 segments | 20, 9, 16 | 0.6 and 0.7 s |
| One writer stores 3 GiB | 60, 9, 4 | The data is on 58 nodes |

### `fsck`

`fsck` runs only on request. Its time falls with the number of partitions that it checks at once. Both clusters have
14 nodes, 4 partitions and files as above.

| Files | Machine | `--jobs 1` | `--jobs 2` | All 4 partitions | Memory of `fsck` per job |
|---|---|---|---|---|---|
| 0.81 million | 20 cores, data in memory; 1, 1 and 2 runs | 4.2 s | 2.0 s | 1.0 and 1.4 s | 10 MB |
| 10.1 million | 8 cores, shared with the nodes; 1 run each | 135 s | | 51 s | 90 MB |

Extrapolated from `--jobs 1` at 10 million, 5 billion files in 256 partitions take about 35 minutes a pass with
`--jobs 32`, and 22 GB of memory besides the directories and segments. A cluster in use usually needs three passes.

### 1,000 nodes on one machine

Commit `2ade56e` ran three times on an idle 32-core virtual machine, with its data in memory:

```sh
quorumfs cluster up DIR --nodes 1000 --partitions 16 --mounts 0 --set storage.journal_bytes=8388608 --set replication.journal_bytes=8388608
quorumfs bench night --rate 2000 --clients 100 --warmup 3 --duration 12 --slow-percent 1 --slow-min-ms 3 --no-metrics
```

The cluster started in 10 s, and used 44 GB of memory with its data. No write failed, and all were read back.
p50 was 2.0 to 2.2 ms, and p99 30 to 68 ms.

### Load per node as the cluster grows

From the simulator, with three clients per storage node that each write 5 times a second:
`QUORUMFS_SCALE=17 build/release/test-programs/scale_simulation_test`. Values are means, with the
largest node in parentheses.

| | 60 storage, 9 metadata nodes, 180 clients | 1,020 storage, 153 metadata nodes, 3,060 clients |
|---|---|---|
| Idle storage node: sends/s | 1.3 (3.8) | 1.1 (1.4) |
| Idle metadata node: sends/s | 333 (395) | 303 (1,184) |
| Busy storage node: sends/s | 212 (264) | 223 (395) |
| Busy storage node: inbound connections | 96 (117) | 151 (210) |
| Busy metadata node: sends/s | 1,928 (2,125) | 1,969 (3,173) |
| Busy metadata node: inbound connections | 120 (144) | 177 (1,580) |
| All clients write again after a cold start of all nodes | 0.6 s | 0.6 s |

The largest metadata node is the controller's leader, which gets one heartbeat a second from every node.
The simulator charges no CPU time. [Fleet runs](../../docs/fleet.md) has figures from real machines.

# Write performance of 0.3.0 to 0.5.0 on one machine, with and without write leases

A small durable append through a mount takes 2.4 ms.
Other figures: [reads](../../docs/read-performance.md), [fleet runs](../experiments/fleet-figures-up-to-0.4.0.md), [scaling](../../docs/scaling.md).

## Default settings

Commit `4dba02e` against 0.4.0, which used write leases by default. The [method](#method) is that below, with the kernel's default request limit.

| Workload | Default | 0.4.0 |
|---|---|---|
| 13 KiB, 1 writer, mount, p50 ms | 2.41 (2.21-2.77) | 1.06 (1.02-1.07) |
| The same, p99 ms | 3.46 (3.36-4.11) | 1.88 (1.84-1.93) |
| The same, one node in 200 ms pause cycles | 3.75 (3.52-4.05) | 1.76 (1.74-1.94) |
| 64 writers, mount, writes/s | 9,434 (7,914-9,837) | 15,396 (15,013-17,111) |
| The same, server CPU per write, us | 410 (400-500) | 210 (200-210) |
| Create, write and fsync by 64 writers, files/s | 2,635 (2,478-2,773) | 2,999 (2,957-3,095) |
| 1 writer, library, p50 ms | 2.21 (2.01-2.40) | 0.915 (0.907-1.06) |
| 512 in flight, library, writes/s | 30,875 (26,379-31,155) | 37,504 (36,015-38,777) |
| The same, server CPU per write, us | 304 (292-337) | 211 (203-216) |
| A frame: 16 MiB by 8 KiB, s | 5.05 (4.62-5.89) | 2.21 (2.16-2.32) |
| 4 MiB, 1 writer, MB/s | 378 (342-391) | 284 (280-286) |
| 4 MiB, 8 writers, MB/s | 908 (845-948) | 713 (650-829) |

[File watches](../../docs/design/file-watches.md) and the clock check of directory leases add requests. These are calls per second by one thread, on one host with 32 cores, 18 nodes and two mounts:
medians and ranges of three alternating runs of 3 s. Lookups cycle through 6,000 files, three directories deep.

| Call | With them (`b2c14b3`) | Without (`e3a1950`) |
|---|---|---|
| `open` for reading and `close` | 909 (880-965) | 1,062 (1,056-1,233) |
| `stat`, mount | 1,274 (1,257-1,408) | 1,231 (1,203-1,412) |
| `stat`, library | 1,322 (1,291-1,390) | 1,835 (1,709-1,912) |
| `mknod` | 437 (418-445) | 499 (466-514) |
| Append of 13 KiB | 411 (398-462) | 436 (412-461) |
| The same while another mount has the file open for reading | 244 (235-275) | 439 (418-443) |

These are medians and ranges of three alternating runs on such a host, each with its release's defaults. One thread repeats each call on a mount for 2 s.
The overload is [the checker's](../../docs/testing.md#overload) `overload_kill_2`, on tmpfs.

| Workload | `db81cf3` | 0.4.0 |
|---|---|---|
| Read of 4 KiB, p50 ms | 0.79 (0.76-0.84) | 0.72 (0.65-0.75) |
| The same while another file is mapped for writing | 1.17 (1.03-1.17) | 0.68 (0.66-0.78) |
| Append of 13 KiB, p50 ms | 2.39 (2.25-2.72) | 1.15 (1.05-1.22) |
| The same under an exclusive lock on another file | 2.49 (2.31-2.80) | 1.09 (1.06-1.20) |
| Overload, acknowledged writes | 64,305 (54,337-77,707) | 80,414 (69,456-87,687) |
| Overload, unknown outcomes | 0 (0-0) | 122 (0-692) |

All further figures on this page are of 0.4.0 with write leases, unless they name another version.

## Method

```sh
sysctl fs.fuse.max_pages_limit=1025    # for quorumfs only, as its package does
tools/compare_peers.py PEERS_DIRECTORY current=build/release/quorumfs --rounds 1 --seconds 3 \
    --results results.jsonl --workloads sequential_1 append_1 pause_1 frame append_64 create_64 \
    library_1 sequential_8 size_100 one_log library_512 size_1m
PYTHONPATH=build/release/python tools/measure_interfaces.py current=build/release/quorumfs --rounds 1 --mebibytes 256
```

The other systems are `old=BINARY`, `ceph` and `bare`. The workloads `buffered_frame`, `buffered_1`, `create_spread`, `create_one_directory`, `buffered_8` and `one_directory` ran
on a cluster of their own, with `--seconds 2`. `PEERS_DIRECTORY` holds the scripts that start the peers and the bare round; they are not part of this repository.

| Item | Value |
|---|---|
| Machine | One VM: 32 vCPUs (AMD EPYC), one virtio disk for all nodes. The host has other tenants, and some rates differ by a factor of two between runs |
| quorumfs | 0.4.0: 18 nodes, 4 partitions, nine voters, TLS, write leases |
| CephFS | Version 16.2 at 10+4, through FUSE, without TLS |
| Bare round | Encodes, sends 14 shards and waits for 12 journal writes. No metadata, checksums, TLS or checkpoints |
| Load | Closed loop. fio on mounts, with `O_DSYNC` for small writes; `bench append`, which verifies every byte, for the library |
| Cells | Median (range) of three alternating runs, each on a new cluster |

## Results

Writes of 13 KiB:

| Workload | quorumfs | 0.3.0 | CephFS | Bare round |
|---|---|---|---|---|
| 1 writer, mount, p50 ms | 1.16 (1.01-1.37) | 2.54 (2.47-3.06) | 15.1 (12.7-15.5) | 0.719 (0.707-0.743) |
| The same, p99 ms | 2.24 (1.70-2.61) | 4.23 (3.39-7.11) | 32.4 (29.0-39.1) | 1.13 (1.12-1.96) |
| The same, one node in 200 ms pause cycles | 2.97 (1.83-3.33) | 4.62 (3.42-8.29) | 219 (217-228) | |
| 1 writer, the mount's CPU per write, us | 580 (500-600) | 900 (870-1,200) | 1,310 (1,030-1,440) | |
| 64 writers, mount, writes/s | 11,466 (10,827-17,329) | 7,992 (7,766-8,805) | 763 (595-809) | 40,818 (37,350-42,868) |
| The same, server CPU per write, us | 280 (210-320) | 510 (400-560) | 32,110 (29,430-37,730) | 65.0 (61.0-73.0) |
| The same, the mount's CPU per write, us | 100 (70.0-110) | 120 (120-130) | 1,020 (920-1,240) | |
| Create, write and fsync by 64 writers, files/s | 2,885 (2,681-2,894) | 2,906 (2,583-3,621) | 778 (719-823) | |
| 1 writer, library, p50 ms | 1.02 (0.979-1.17) | 2.83 (2.21-3.74) | | |
| 512 in flight, library, writes/s | 31,402 (26,432-38,272) | 29,385 (23,034-30,275) | | 102,633 (81,504-110,720) |
| The same, server CPU per write, us | 598 (207-701) | 361 (351-427) | | 15.0 (14.0-15.0) |

Whole files through a mount, with a final `fsync`. CephFS buffers them, as a [buffered tree](../../docs/mount.md#buffering) does. The bare round writes 1 MiB at a time.

| Workload | quorumfs | Buffered tree | 0.3.0 | CephFS | Bare round |
|---|---|---|---|---|---|
| A frame: 16 MiB by 8 KiB, s | 2.96 (2.16-3.41) | 0.266 (0.239-0.282) | 5.21 (4.75-8.48) | 0.585 (0.510-0.716) | |
| 4 MiB, 1 writer, MB/s | 460 (433-552) | 827 (730-828) | | 337 (313-408) | 727 (710-764) |
| The same with the kernel's default limit | 250 (236-254) | 667 (645-671) | 158 (113-186) | | |
| 4 MiB, 8 writers, MB/s | 976 (614-1,232) | 807 (773-1,126) | | 787 (736-927) | 1,661 (1,618-1,739) |
| The same with the kernel's default limit | 547 (539-564) | 784 (734-805) | 450 (338-581) | | |

## Other loads and interfaces

The library has 512 writes of 13 KiB in flight unless stated otherwise. The shared log and the first read of a new small file are slower than in 0.3.0, beyond the ranges.

| Workload | quorumfs | 0.3.0 |
|---|---|---|
| Library, 100 B, writes/s | 146,669 (108,689-147,252) | 46,775 (45,996-50,067) |
| Library, 1 MiB with 32 in flight, MB/s | 861 (707-981) | 581 (524-775) |
| Library, appends in one directory, writes/s | 33,298 (30,464-36,430) | |
| Library, a new file per write in 32 directories, files/s | 18,129 (16,918-20,985) | |
| The same in one directory | 10,732 (9,430-12,292) | |
| Library, 500 B from 1,000 appenders on 100 clients to one log, writes/s | 33,418 (28,384-36,207) | 48,082 (42,117-48,143) |
| The same, p99 ms | 60.2 (43.8-61.2) | 33.0 (29.1-36.6) |
| Python, create and write 13 KiB, ms | 3.35 (2.51-3.45) | 3.60 (3.45-3.85) |
| Python, open and read that file from another client, ms | 2.24 (2.09-3.23) | 1.27 (1.13-1.29) |
| Python, write 256 MiB by 4 MiB, MB/s | 545 (482-563) | 476 (452-505) |
| The same in one call | 597 (477-631) | 616 (613-676) |
| Python, read 256 MiB by 4 MiB, MB/s | 882 (874-1,094) | 1,073 (1,021-1,140) |
| The same in one call | 580 (547-660) | 602 (569-700) |
| `put`, 13 KiB, ms | 46.5 (37.0-48.6) | 44.8 (39.5-45.9) |
| `get`, 13 KiB, ms | 37.0 (36.2-58.9) | 35.3 (34.6-38.1) |
| `put`, 256 MiB, MB/s | 716 (652-758) | 653 (589-780) |
| `get`, 256 MiB, MB/s | 818 (792-1,023) | 896 (731-967) |

## Targets

Ratios are those of the medians.

| Row | Target | Measured | Result |
|---|---|---|---|
| 1 writer, p50 and p99 | Within 2x of bare | 1.61x and 1.98x | Met |
| Pause cycles, p99 | 1.1x healthy | 1.33x, with overlapping ranges | Missed |
| 64 writers | 45% of bare, 20x CephFS | 28%, 15x | Missed |
| Server CPU per write | Within 3x of bare | 4.3x | Missed |
| 512 in flight | 70% of bare | 31% | Missed |
| Create | 12x CephFS | 3.7x | Missed |
| A frame | Half the time of 0.3.0 | 0.57x; 0.05x when buffered | Missed |
| 4 MiB, 1 and 8 writers | Ahead of CephFS | 1.36x and 1.24x; the second has overlapping ranges. 0.74x and 0.70x with the kernel's default limit | Met from Linux 6.13 |
| The same, buffered | 2x CephFS | 2.45x and 1.03x | Met for 1 writer |
| One directory | 70% of the rate in 32 directories | 106% for appends, 59% for creates | Missed for creates |
| One log, 1,000 appenders | 90% of 0.3.0 | 70% | Missed |

## Overload

One machine's shared disk and processors hide the queues that matter, so overload is [measured on separate machines](../experiments/fleet-figures-up-to-0.4.0.md#offered-load-30-storage-nodes).

## Deletes under writers

`quorumfs bench cleanup --rate 2000 --clients 16 --duration 6` deletes 50,000 files under 2,000 writers that retry in a tight
loop. In three runs on an idle 32-vCPU VM, metadata refused 2,000 to 2,003 requests for 2,000 dead handles, and every writer
had `file_gone` within 32 ms. With `experiment.remember_file_gone=false`, one earlier run refused 263,665.

Other writers' p99 rose from 12.3 to 17.5, 11.6 to 14.1 and 12.0 to 16.6 ms: 1.43, 1.22 and 1.39 times, against a target of 1.5.
The deletes took 18 to 21 s. A delete costs each replica 40 us of reads on its event loop, so a partition that has commits limits
them to `metadata.bulk_removal_rate`. Without that limit they took 10 to 13 s, and the ratios were 1.79, 1.78 and 1.27.

## Settings

These are of commit `341de31`, which precedes 0.1.0. Each row is a `SYSTEM` such as
`plain=build/release/quorumfs,--set=encrypt=false`, with `--seconds 2`.

| Setting | 1 writer, p50 ms | 64 writers, writes/s | Server CPU, us | 512 in flight, writes/s | Server CPU, us |
|---|---|---|---|---|---|
| Default | 2.61 (2.47-2.64) | 8,081 (7,221-8,265) | 420 (390-440) | 27,982 (27,499-28,210) | 259 (253-280) |
| `encrypt=false` | 2.18 (2.18-2.41) | 8,347 (8,298-9,313) | 350 (340-360) | 29,031 (27,074-30,218) | 239 (232-245) |
| Five voters (a modified build) | 2.41 (2.31-2.61) | 7,641 (7,474-9,370) | 350 (310-370) | 27,746 (27,600-29,914) | 232 (225-236) |
| 1 partition | 2.61 (2.44-2.70) | 8,964 (8,240-9,228) | 390 (370-390) | 27,104 (26,157-27,712) | 241 (240-246) |
| 16 partitions | 2.61 (2.44-2.77) | 7,692 (7,281-8,022) | 440 (420-480) | 24,314 (22,892-26,636) | 422 (397-429) |
| `max_batches_in_flight=1` | 2.54 (2.54-2.83) | 8,278 (7,140-9,104) | 400 (350-540) | 27,022 (26,126-27,894) | 263 (253-275) |

TLS costs 3 to 4% of the throughput, 8 to 20% more server CPU, and 20% more latency for a single writer.

## What limits each row

The profiles come from `perf record`, `/proc/diskstats` and runs with `TMPDIR=/dev/shm`, on other 32-vCPU VMs with one disk. Most are single runs, some on a VM that other work
shared. Those of the rows "512 in flight" and "Create" are of version 0.2.0. The last two rows of the targets have no profile.

| Row | Finding |
|---|---|
| 1 writer, a frame | One round of 14 shards per `write(2)`, which the one disk serves in turn. Half of the mount's time is in the sends that wake the nodes |
| 64 writers | One thread of the mount serves all writers, where the bare round has eight clients. Its profile is flat: sends 22%, TLS 13%, the inspection of callers 9% and reads of requests 7%. Smaller batches gain nothing, and socket threads 10 to 20% |
| 512 in flight | The disk. Small shards are written twice, to the journal and at a checkpoint, so 31,000 writes/s are 1.2 GB/s in 37,000 requests/s |
| Create | The disk is saturated at 46,000 to 50,000 requests/s, because the writers are spread over five steps and four partitions, so batches are small |
| 4 MiB | A lone write passes through the kernel's copy (1 ms), encoding and sending (3.6 ms), and the writes and syncs (3.4 ms) in turn. With 8 writers, the disk and the mount's threads are both near their limits: tmpfs gives at most 1,400 MB/s. Buffering therefore adds nothing. The bare round overwrites allocated blocks, which this disk does 1.4 times as fast as appends |

The journal has the experiments: [small writes](../decisions/small-write-path.md), [write leases](../decisions/write-leases.md),
[one mount](../experiments/mount-throughput.md), [buffering](../decisions/writeback.md), [large transfers](../decisions/large-transfers.md) and
[the pipeline of a large write](../decisions/large-write-pipeline.md).

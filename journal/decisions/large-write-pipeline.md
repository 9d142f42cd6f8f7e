# The pipeline of a large write

## Problem

4 MiB writes through a mount reached 202 MB/s with one writer and 614 MB/s with eight, against targets of about 790 and
1,740. The last profile blamed inode writes and flushes, and the client's copies. This work attacked both. One mount is now
19% faster where the disk is not the limit. **On the shared disk nothing gained**, and the storage engine is unchanged.

## Method

"Idle VM" cells are the median (range) of three alternating runs of `tools/compare_peers.py`, each on a new cluster
(32 vCPUs, AMD EPYC family 25). The "shared VM" (family 26) varied by a factor of two between minutes, so its variants ran
side by side and took turns with short bursts. Both have one virtio disk and ext4 without a journal.

## Roofline

One traced request of 1 MiB from a lone writer, on the shared VM, before the changes:

| Stage | ms |
|---|---|
| The kernel's copy | 0.41 |
| Cells and their checksums | 0.25 |
| Until the first disk request | 0.37 |
| Disk, until the twelfth sync | 2.6 |
| Replies | 0.2 |
| Commit | 1.15 |
| Wake the writer, get the next request | 0.3 |

- Fourteen threads that only append 104 KiB and sync took 2.1 to 2.5 ms per round there, and 1.7 ms when they overwrote.
  With the commit, that leaves at most 1.5 ms of 5.3 for any change to the client to remove.
- **Every fourth request was followed by 2 to 3 ms that earlier timelines missed.** fio's buffer comes from `malloc`, 16 bytes
  after a page boundary. 4 MiB then span 1,025 pages, and the kernel sends a fifth request with the last 16 bytes. With
  `--mem=mmap`, one writer had 153 and 159 MB/s instead of 124 and 152, and eight had 483 and 481 instead of 372 and 438.
  No `max_write` avoids the fifth request, and the benchmark keeps its buffer, because most programs have the same.
- With 8 writers on tmpfs, the mount's loop was saturated at 1.2 ms per MiB: about 0.5 in the kernel's copy, 0.18 in
  checksums, 0.12 in parity, 0.07 in copying to cells, and the rest mostly in wakeups.

## Changes to the client

Idle VM, MB/s. The second and third rows are commit `c61030a` with a part switched off.

| Variant | tmpfs, 8 writers | Disk, 8 writers | tmpfs, 1 writer | Disk, 1 writer |
|---|---|---|---|---|
| Before (`0b37104`) | 995 (942-1,028) | 567 (550-618) | 309 (308-328) | 201 (192-203) |
| All but the encoding threads | 1,110 (1,023-1,142) | 598 (563-670) | | |
| **All but the reader thread** (kept) | 1,181 (1,106-1,186) | 597 (592-640) | | |
| All | 1,217 (1,197-1,236) | 585 (548-618) | 333 (313-339) | 202 (190-212) |

A lone writer uses neither kind of thread, so the last row's figures for it apply to the kept variant.

- **Concurrent large stripes are encoded on two threads.** That is the 10% between the second row and the last. Splitting a lone stripe over one, two or four
  threads lost 4 to 12% on the shared VM: it adds wakeups, and no shard leaves before the parity. So a lone stripe stays on the loop.
- **A lone stripe is sent shard by shard**, so that the first node starts earlier. On the shared VM that gained 2 to 5% in three
  series and nothing in a fourth, which is within the noise. It replaces the earlier yield before the parity.
- **A network thread checksums the frames that it sends.** Otherwise the loop would read all the bytes that a worker has just
  encoded. Its gain by itself was within the noise of the shared VM.
- **Coalesced small stripes are encoded directly into their shared shards**, which removes a copy and ten allocations per stripe.
- **A reader thread** for queued large writes (`c61030a`, removed by `e4a7da3`) took the kernel's copy off the loop. A second
  series gave 1,188 (1,120-1,206) with it and 1,168 (1,072-1,207) without, so its 2 to 3% are within the spread. With seven network
  threads instead of four it gave 1,263 (1,236-1,277) against 1,191 (1,157-1,227): try both for a client with over 10 Gbit/s.

The kept commit against its predecessor and the peers, on the idle VM's disk:

| Workload | `0b37104` | `e4a7da3` | CephFS | Bare round |
|---|---|---|---|---|
| 4 MiB, 1 writer, MB/s | 201 (188-203) | 196 (194-212) | 399 (398-406) | 744 (727-849) |
| 4 MiB, 8 writers, MB/s | 622 (591-634) | 589 (582-652) | 960 (887-963) | 1,760 (1,627-1,817) |
| 1 MiB, library, MB/s | 775 (735-848) | 755 (751-831) | | |
| The same, client CPU per write, ms | 3.70 (3.66-3.76) | 3.74 (3.63-3.84) | | |
| 13 KiB, 1 writer, p99 ms | 3.46 (3.06-3.78) | 3.59 (3.49-3.62) | | |
| 13 KiB, 64 writers, writes/s | 9,646 (7,795-9,674) | 9,910 (9,842-10,515) | | |
| The same, p99 ms | 12.3 (12.1-14.5) | 10.9 (10.9-11.1) | | |

`0b37104` ran right after CephFS each time, which may account for the last two rows.

## Fewer disk requests did not help

I expected the rate of 8 writers to follow the number of disk requests. These prototypes were not committed. On the idle VM:

| Variant; the later rows include the second | MB/s |
|---|---|
| Unchanged (`c61030a`) | 592 (580-616) |
| The 16-byte request joins the large stripes' segment, padded to a block | 626 (583-637) |
| A node waits up to 4 ms for 3 shards, then writes and syncs | 582 (562-595) |
| The same, up to 5 ms for 4 | 530 (483-532) |
| A node writes at once, and delays the sync by up to 3 ms for 3 shards | 576 (575-595) |
| The same, up to 5 ms for 4 | 533 (522-542) |
| The same, up to 8 ms for 6 | 510 (498-515) |

On the shared VM, waiting for 4 shards halved the requests per write, from 180 to 92, and lost 11%. Batching in the client, so
that commits are batched too, took them from 54 to 25 per MiB, at 360 (350-375) MB/s against 381 (359-383). Its block trace shows
why: the disk idles for about 3 ms per batch, while the writers wake and their next requests are copied and encoded. The kernel
gives each writer one request at a time, so only 8 MiB are in flight, and a batch large enough to save syncs leaves nothing to overlap
with. The nodes' existing rule, that shards which arrive during a write share the next, is as good as any that I tried.

## Other file systems

On the shared VM, in loop devices with direct I/O, which make every flush more expensive. The system calls are 14 threads that each
write 104 KiB and sync, in two runs. The rates are from three alternating runs of `e4a7da3`.

| | XFS | ext4 with a journal |
|---|---|---|
| Append, ms per round | 6.7, 4.2 | 4.9, 4.1 |
| Append with `RWF_DSYNC` | 4.9, 4.5 | 3.9, 4.7 |
| After `fallocate` | 4.6, 4.0 | 4.6, 4.0 |
| Overwrite | 2.1, 1.8 | 2.0, 1.4 |
| 1 writer, MB/s | 115 (112-119) | 120 (113-122) |
| The same, `min_direct_write_bytes=0` | 143 (136-143) | 137 (127-158) |
| 8 writers, MB/s | 331 (280-358) | 327 (300-337) |
| The same, `min_direct_write_bytes=0` | 305 (276-309) | 339 (290-406) |

The client's changes (`c61030a`) were within 7% on both, in either direction. The storage, journal and runtime unit tests and the cluster
tests of file I/O, durability, maintenance and recovery pass on XFS. No power loss was injected there.

With a file system journal, an append costs two to three times as much as an overwrite. Journaling large shards therefore helps a lone
writer by 14 to 24%, but takes the bytes written per MiB from about 1.6 to 3.0 MiB, so the default stays.

## Not built

- **Recycling deleted fragments' files** would turn appends into overwrites without writing anything twice. The table above is
  its upper bound, and it is the next thing to try on XFS. A stale page already fails its checksum, which covers the segment id. But
  recovery relies on the file's end to keep dropped blocks from reviving, and a new cluster, like this benchmark, has nothing to recycle.
- **Prewriting fragments** writes every byte twice, as the journal does.
- **Acknowledging the earlier parts of a split `write(2)` before they are durable** would overlap them. The mount cannot know that
  another part follows, and if one fails, the kernel returns a count that includes the earlier parts. That breaks the durability promise.

## Requests of 4 MiB, and the copies

The package now sets `fs.fuse.max_pages_limit` to 1025. That also removes the fifth request. On the idle VM, in one run of 512 MiB without write leases, one writer went
from 220 to 477 MB/s and eight from 592 to 1,025.

A stripe of 4 MiB needs 6 MB/s per concurrent writer to meet its deadline, so the setting alone would have turned writes on slow or busy links into errors. The mount therefore splits a
request into the kernel's former parts until one of them has been fast. Splitting only after a refusal was not enough: the refused shards still occupy the link.

I expected the copies to be next. One write of 4 MiB, as medians of traced system calls without leases, in ms from the start of the kernel's copy:

| Event | First shard | Twelfth shard |
|---|---|---|
| The kernel's copy ends | 1.0 | |
| Sent | 1.9 | 4.6 |
| Written | 3.1 | 6.4 |
| Synced | 6.4 | 8.0 |
| Committed and answered | | 9.6 |

Each of these variants ran with write leases, one writer and 256 MiB, in three alternating runs. None was kept.

| Variant | Disk, MB/s |
|---|---|
| Unchanged | 492 (463-537) |
| Each shard is encoded and checksummed on one of 4 workers, and the loop reads no data. The later rows include this | 506 (500-515) |
| TLS output is sent in pieces of 64 KiB, which stay in the cache | 498 (492-542) |
| No frame checksum over large payloads, on client and nodes | 526 (493-536) |
| 7 network threads | 521 (495-544) |
| `memcpy` without `rep movsb` | 510 (506-519) |

On tmpfs their ranges overlapped too, for 1 and 8 writers. The upper bound for removing the four copies into and out of OpenSSL is `encrypt=false`, which also removes the cipher: it gave 465 and
515 MB/s against 477, and 1,040 and 1,121 against 1,025, although the mount's CPU fell by a third. In a profile of the mount and all nodes, every copy in user space together had
8% of the samples, checksums 9%, the cipher 21% and the kernel 44%. Single runs with transparent huge pages (450 to 495 MB/s) and with four stripes of 1 MiB (410) gained nothing either.
Only the [buffer's copies](writeback.md#storing-ahead) were removed.

Not built, for kernels without the setting: reading the rest of the caller's buffer through `/proc` at the first request. Committing it at once could apply bytes that the call then reports as
unwritten. Only storing it ahead leaves five commits in sequence, which by the table above takes as long as five leased requests.

After about 8 GB in 15 s, the VM's disk fell to a third of its rate for some 25 s, for every variant. Such intervals widen the ranges of longer runs.

# The night at a tenth of its size, after the first changes of 0.8.0

## Questions

1. With the leaders' loops paced, extents in runs and heartbeats through relays, how far is a write through a mount from the floor, and which round has the rest?
   One host cannot say: its round trip is 100 times shorter, and 300 mounts with 70 nodes saturate it.
2. Do 300 mounts on separate machines read one texture without amplification, and keep 100 files open each, without harming the night?
3. Does the new fleet procedure work on separate machines? It must before it runs at full size.

The smallest cluster with the full size's load per machine has 20 storage machines, 10 metadata machines and 20 generators.

## Method

`tools/run_fleet.py --partitions 8 --threads 2`, with `--phase-seconds` of 6 to 20: 60 storage nodes on 20 machines of 3 cores, 10 metadata machines of 4, and 20 generators of 5 with 15 mounts each. They offer 15,000 writes/s.
The machines are virtual, with an idle round trip of 2 ms, an MTU of 60,000 and a tunnel on their own cores. Steal time averaged 4 to 11% per role, and reached 47% of one generator.
*New* is `a4ead13b`. No node lost power. The runs cost 79 core-hours, of which about 20 went into waiting for load processes that had collapsed.

## The night with 1% of the nodes slow

Rows are in the order of the runs, within 22 minutes. Times are in ms.

| Run | p50 | p99 of the median, 90% and last generator | p99 of all | Shards p50 | Commit p50 | Creation p50 | CPU per write, us: storage, metadata, mounts | Failed |
|---|---|---|---|---|---|---|---|---|
| **Floor** | 13.5 | **25**, 32, 48 | | 6.5 | 6.6 | | 326, 108, 305 | 0 |
| New | 22 | **56**, 92, 210 | 90 | 10.1 | 10.4 | 46 | 760, 488, 1,630 | 0 |
| 0.7.0 | 23 | 59, 86, 143 | 72 | | | 51 | 680, 548, 2,158 | 0 |
| New | 21 | **55**, 68, 138 | 67 | 9.6 | 10.3 | 47 | 732, 482, 1,588 | 0 |
| 0.7.0 | 23 | 69, 95, 705 | 182 | | | 58 | 668, 537, 2,144 | 15 |
| New | 19 | **42**, 78, 144 | 74 | 7.9 | 9.7 | 39 | 733, 488, 1,420 | 0 |
| 0.7.0 | 20 | 47, 154, 449 | 130 | | | 51 | 684, 549, 2,174 | 0 |
| **Floor** | 10.4 | **16**, 38, 58 | | 4.3 | 5.9 | | | 0 |
| New, with [fewer searches](../decisions/queue-searches.md#the-searches-fed-themselves) | 18 | **40**, 110, 291 | 115 | 7.5 | 9.7 | 44 | 719, 500, 1,305 | 0 |
| The same without the journal's pacing, and with one batch in flight | 18 | 48, 104, 143 | 79 | 6.7 | 10.3 | 45 | 826, 474, 1,123 | 0 |

**The p99 is 2.3 and 2.5 times that of the floor just before it.** The machines became faster during the runs, so only neighbouring rows compare.
0.7.0 is only 5 to 25% worse here, although it was 7.9 times the floor at full size. Its bursts of probes grow with the number of storage nodes, and its heartbeats with the number of partitions.
**So a tenth cannot show whether the full size's tail is gone.** Leaders got 6,500 heartbeats and confirmations per second instead of 17,000. Their loops had at most 1 iteration over 8 ms per second, on all ten nodes together.

Both versions had elections without a fault: 1 to 3 in a healthy phase for the new one, and none for 0.7.0; in all phases of a night, 6 to 9 against 4 to 17. Storage nodes take 8% more CPU time than in 0.7.0; that was not profiled against it.

## Where the time goes

The last row but one, against the floor just before it. No role is saturated: 39%, 48% and 47% of the storage, metadata and generator cores are idle, and the tunnel takes about one core of each machine.

| Part | Floor | Product | Cause of the difference |
|---|---|---|---|
| Shards, p50 | 4.3 | 7.5 | About 1 ms is the journal's pacing. Without it, storage machines spend the gain on more disk requests, and p99 is no better. The rest is 2.2 times the CPU time, on machines where 0.6 threads wait for a core |
| Commit, p50 | 5.9 | 9.7 | Not found. One batch in flight instead of two changes nothing. The loops are busy for half of their time, in wall-clock terms |
| Kernel and mount, p50 | 0 | About 1 | |
| p99 over p50 | 1.6 | 2.2 | The kernel's queue per log. At 9 appends per second and 18 ms, 16% of the appends wait for another |

With that queue, **twice the floor's p99 needs a median of about 1.4 times the floor's, and it is 1.7.** Both rounds must lose about 1.5 ms. The last generators are those with the most steal time.

## The other phases

| Phase | Run | Result |
|---|---|---|
| Job start | New, three runs | p99 279, 207 and 154 ms, against 215, 272 and 289 for 0.7.0. No failure in either |
| 5,000 deletes | New, three runs | 90% of the generators had finished after 5.8, 4.0 and 4.6 s, against 4.7, 6.2 and 5.4. A directory's 125 deletes are serial, at about 3 commits each |
| Twice the rate, then with a silent rack and metadata node | New | **Collapsed on 3 of 20 generators,** which gave no report. The others had 4 failures and none. It was not repeated with fewer searches |
| While logs are merged, at 9 to 11 MB/s | New, the third night | p99 of the median generator 41 and 43 ms, against 41 before the merging |
| After an epoch | New | 47 ms, without the 8 generators that later collapsed. The backlog had drained while the tool waited for the ramp's generators, so nothing was merged |
| 100 open files and 100 lookups per mount and second | New | **Collapsed,** and did not recover: writes took up to 82 s |
| The same | With fewer searches | p99 of the median generator 582 ms, 436 refusals, slowest write 2.5 s. A lookup took 0.3 s at p50 |
| 300 reads of one 16 MiB file | With fewer searches | All succeeded, with 0.99 times its bytes, after 5.2, 6.0 and 6.1 s. 0.7.0 took 15 s and 9 times the bytes on other machines. The night's p99 beside it was 138 ms against 38, with 7 refusals, just after the lookups |
| Read-back | New, with the collapses | 134,103 files, 49.8 GB and 123,970 refused writes, with no wrong byte. The files of the generators without a report were not all listed |

**The lookups are the worst gap.** 28,000 calls per second became 123,000 metadata requests, 15,000 session updates and 96,000 fragment reads: each `open` fetches its 4 KB file from ten nodes, although nothing reads it.
Metadata loops then had 60 iterations over 8 ms per second, a commit took 42 ms, and generators had 13 threads waiting for a core. Nothing is cached yet.

## One host

`39b0ce9b` and `3ab1e357` alternated three times on a separate 32-core machine, with 18 nodes on tmpfs. Its processors waited for their host for half as long as they ran or more, so **the runs decide nothing.**

| | 0.7.0 | New |
|---|---|---|
| Four mounts, 2,000 writes/s, 1% slow: p99, ms | 18, 37, 50 | 10, 12, 90 |
| The library, 6,000 writes/s, 1% slow: p99, ms | 297, 91, 51 | 173, 54, 48 |
| One writer: p50, ms | 4.5, 1.2, 1.6 | 3.9, 1.9, 1.0 |
| 512 writers of 4 KiB: writes/s | 4,950, 30,015, 16,911 | 10,202, 13,853, 45,398 |

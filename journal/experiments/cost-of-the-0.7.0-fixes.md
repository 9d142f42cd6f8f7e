# What the fixes of 0.7.0 cost

`e01208b5` and `95b16292` alternated three times on an otherwise idle 32-core machine, with 18 nodes and two mounts. Times are in ms, in the order of the runs.

The nights ran `quorumfs bench night --slow-percent 1`: 2,000 writes/s from 40 library clients for 15 s, and 500 writes/s through both mounts for 10 s. Only writes to deleted files failed.
The other rows are means over 300 files of 256 KiB in a write-once tree, used by one thread. The second mount reads them.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Library, p99 of a write | 10.0, 9.9, 11.8 | 10.6, 14.3, 10.8 |
| Library, p50 | 4.7, 4.8, 5.3 | 5.0, 5.8, 4.7 |
| Mounts, p99 of a write | 11.3, 14.0, 10.2 | 14.6, 13.1, 9.0 |
| Writing a new frame | 6.3, 6.7, 6.9 | 6.3, 7.1, 6.6 |
| Writing a frozen frame again | 12.9, 12.6, 13.2 | 10.0, 10.2, 10.3 |
| First read of a frame | 4.9, 4.3, 4.3 | 4.8, 4.5, 4.2 |
| Second read | 2.0, 1.9, 2.2 | 2.3, 2.2, 2.0 |
| `stat` | 0.67, 0.67, 0.80 | 0.92, 0.85, 0.85 |

The median p99 of the library is 7% higher, which is within the range of 0.6.0. In the run with 14.3 ms, the machine's CPUs waited five times as long for their host as in the others.
`stat` takes about a quarter longer, probably because a lookup reads its caller's system call.

## After the watch leases and the inode numbers

`e01208b5` and `9cfa87f9`, alternated in the same way. The files of the last five rows have 4 KiB in an ordinary tree (2,000), and 256 KiB in a write-once tree (300).

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Library, p99 of a write | 10.5, 13.5, 13.6 | 14.0, 11.8, 12.4 |
| Library, p50 | 4.7, 5.3, 5.3 | 5.1, 5.1, 5.5 |
| Mounts, p99 of a write | 8.0, 12.5, 11.1 | 10.4, 8.8, 14.5 |
| Creating a small file | 5.7, 5.3, 6.3 | 5.6, 5.9, 5.5 |
| Reading it on the other mount | 3.9, 3.4, 4.7 | 3.9, 4.0, 3.8 |
| Listing those 2,000 files | 4.1, 4.2, 5.5 | 4.9, 6.3, 5.4 |
| Writing a new frame | 6.8, 6.1, 7.6 | 6.9, 6.5, 6.3 |
| Writing a frozen frame again | 13.7, 12.6, 15.1 | 10.6, 11.2, 10.5 |

The medians of the p99 are within the ranges of 0.6.0. The median listing takes 29% longer. The heartbeats of watches were not measured with many mounts.

## After the writers' claims

`e01208b5` and `a908eecd`, with the workloads of the first table. The machine's speed varied between the pairs.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Library, p99 of a write | 10.6, 12.2, 10.1 | 8.3, 12.4, 12.2 |
| Library, p50 | 4.5, 5.4, 5.0 | 4.4, 5.7, 5.5 |
| Mounts, p99 of a write | 6.5, 13.6, 10.6 | 7.2, 15.9, 14.9 |
| Writing a new frame | 5.6, 7.8, 6.8 | 6.5, 7.0, 7.2 |
| Writing a frozen frame again | 11.0, 14.1, 12.7 | 10.7, 11.3, 11.1 |
| First read of a frame | 3.7, 5.2, 4.1 | 4.6, 5.1, 4.2 |
| `stat` | 0.60, 0.96, 0.70 | 0.87, 0.91, 0.96 |

The median p99 is 15% higher for the library, and 40% higher through mounts, where it is higher in all three pairs. The ranges overlap, and the cause was not sought.
A whole run takes 3% more CPU time.

## The release

`e01208b5` and `741e58af` alternated six times, with the nights of the first table.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Library, p99 of a write | 8.8, 9.5, 14.5, 10.3, 10.0, 10.1 | 11.6, 14.6, 10.4, 10.9, 10.8, 11.7 |
| Library, p50 | 4.4, 4.4, 5.2, 4.9, 4.6, 5.0 | 4.7, 6.3, 4.8, 5.2, 5.1, 5.3 |
| Mounts, p99 of a write | 11.2, 14.4, 8.8, 7.1, 10.2, 16.3 | 7.9, 8.6, 13.2, 11.7, 9.5, 16.4 |
| Mounts, p50 | 3.3, 3.1, 3.5, 2.9, 3.0, 3.3 | 3.3, 3.2, 3.6, 3.3, 3.5, 4.0 |

The library's median p99 is 12% higher, and higher in five of the six pairs. In the run with 14.6 ms, the machine's CPUs waited far longer for their host than in the others.
Through mounts the medians are equal, so the 40% above did not repeat. No write failed, and a whole run takes 3% more CPU time.

# The final figures of 0.6.0 on one host

[The manual](../../docs/performance.md) has the tables and the method. Unlike in [the first comparison](real-programs.md), CephFS alternated with quorumfs on one machine.

| Goal | Target | Measured |
|---|---|---|
| Real programs over CephFS, geometric mean | 0.5 | 0.81; by round 0.81, 0.84 and 0.80 |
| The worst job | 1.2 | 11, for log lines. 11 of 23 jobs exceed 1.2 |
| `oiiotool` writes and reads frames | 0.5, or 1.2 times a local disk | 0.52 and 0.90; 1.32 and 1.52 times a local disk |
| Texture tiles again, by `pread` and `mmap` | The page cache's speed | 1.9 and 2.8 times a local disk's 28 and 14 ms. Requests were not counted |
| `tar x` and `cp -a` | 0.5 | 2.89 and 2.20 |
| Python and tools start | 0.5 | 0.14 to 0.36 |
| CPU per write of the night, over 0.5.0 | 0.5 | 0.83 through the library, and 0.91 through mounts |
| p99 through mounts over the library | 1.2 | 1.23, and 1.46 with a slow node |

Only the goal for program starts is met.

## Worse than older versions

- **`ls -lR`** of 2,000 files took 3.98 (3.87-4.45) s on `fc0f7977`, and 1.65 (1.64-1.66) s on `77e9cc0`. In the same runs, `du`, the creation and `rm -rf` took 9 to 16% less time.
  `strace` shows a `getxattr` of `system.posix_acl_access` of about 1 ms after each `statx`. The likely cause is `99b8b304`, which [stopped caching a file's ACL](../decisions/posix-acls.md). It was not bisected.
- **The clients' share of the CPU time** through 40 healthy mounts rose from 1,152 (1,114-1,176) to 1,310 (1,263-1,397) us per write. It was not profiled.
- **The p99 through mounts with a slow node** is no better than that of the first version: 15.9 against 15.0 ms, with overlapping ranges.

`tar x` and `cp -a` were not run on 0.5.0.

## Disturbed runs

- In CephFS's second round of real programs, the vCPUs waited 187 s for the host, against 10 and 22 s in its others and under 4 s for quorumfs.
- In the first version's second night they waited 181 s, against at most 12 s in all others. That run has its p99 of 27 ms.
- In the rounds of closed-loop writes, reads and scaling they waited 4 to 90 s.
- The unchanged `rsync` took 5.9, 0.5 and 7.5 s on CephFS, and 0.38 s in the first comparison. The cause is unknown. Without that job, the geometric mean is 0.92.
- Eight sequential writers ranged from 368 to 1,017 MB/s, and from 383 to 905 MB/s on CephFS, so that row does not rank the systems.

## Not measured again

The pipeline jobs, the request counts, 10 million files, the cost of background work and the simulations have only [earlier figures](earlier-one-host-figures.md).

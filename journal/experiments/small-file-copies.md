# Round trips of `tar x` and `cp -a`

**Goal.** Make both four times as fast in ordinary trees. It was missed.

We counted the nodes' requests for 300 files in 15 directories, and for 100 directories with one empty file each. The cluster had 14 nodes and 4 partitions.
Each count is from one run.

| Per file or directory | `tar x` before | After | `cp -a` before | After | Directory before | After |
|---|---|---|---|---|---|---|
| Samples of the reference clock | 6.1 | 1.4 | 17.5 | 3.8 | 29.5 | 1.3 |
| Queries and session updates | 2.5 | 1.3 | 9.8 | 9.6 | 10.9 | 5.5 |
| Mutations and commits | 6.1 | 6.1 | 4.2 | 4.2 | 7.0 | 7.0 |
| Log entries | 6.6 | 6.3 | 4.8 | 4.5 | 16.9 | 11.9 |

"Before" already has [one commit per series of opens](../decisions/client-sessions.md). Each commit also has a round of shards: 1.9 for `tar x`, and 1 for `cp -a`.

| Change | Its gain |
|---|---|
| The only holder of a directory changes its attributes without a recall | All the samples and log entries above. The recall had waited 100 ms for the mount's own kernel, and then disabled the kernel's cache for 2 s |
| The mount answers the `getattr` before root's `fchown` itself | One query of `tar x` |
| The response to a watch has the extents of a file of up to 64 KiB | The shard reads overlap the `fstat` and the extent query. The counts are unchanged. An open without a read now fetches that data in vain |
| `FUSE_PARALLEL_DIROPS` | A lookup no longer waits for another in its directory |

**Wrong guess.** The first version exempted only mutations without a transaction, and still had one recall per directory. A directory's `chmod` is a local transaction.

## Times

`tools/compare_programs.py --groups copies --rounds 3`, with the clusters on tmpfs and 3 cores. Each cell is the median over that of 0.5.0. The ranges are wide, and most overlap.

| Job | Load average about 100 | About 55 | About 55, with a barrier in two hops |
|---|---|---|---|
| `tar x` | 1.03 | 0.69 | 0.73 |
| `cp -a` | 0.94 | 0.65 | 0.70 |
| `cp -al` | 0.89 | 0.65 | 0.93 |
| `rsync -a` | 0.99 | 0.94 | 1.19 |
| `rsync -a`, unchanged | 0.90 | 0.80 | 0.95 |
| `git clone` | 0.79 | 1.02 | 0.99 |
| Geometric mean | 0.92 | 0.78 | 0.90 |

The last column is an unsafe prototype, which was not committed. The leader skipped its barrier, and the client awaited a trivial request to four followers beside each query.
It gained nothing on one host, where it sends as many packets as before. On a real network it would save one round trip per query, which was not measured.

## Not built

| Option | Reason |
|---|---|
| No lookup before a creation | It saves 1 of 11 requests of `tar x`. The caller's path does not prove that a lookup is of the last component: a symbolic link on another file system can add the same name earlier, which would give a false `ENOENT` |
| `mkdir` in the parent's partition | It saves 2 syncs per directory, against 160 for its 20 files, and concentrates a job's writes |
| readdirplus without a timeout | The kernel discards the attributes, and P4 needs a request after the start of each `stat` |

**The floor.** `tar x` makes six changes per file, each durable when it returns: the creation, two writes, the times, the owner and the mode. Those are 8 sequential syncs. Only buffering removes them.

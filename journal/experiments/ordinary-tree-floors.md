# The floors of real programs in ordinary trees

**Goal.** 0.5 times CephFS's time, and no job above 1.2. With every change durable when it returns, five jobs cannot reach 1.2.

A call that reads needs one query with a barrier. One that changes metadata needs one sync, and a write needs two. The floor counts only those.
Its time is an estimate from [the idle run](real-programs.md): 0.93 ms per query of `du`, and 1.21 ms per sync of the log lines.

| Per file | Queries before | Now | Floor | Sequential syncs | Floor | Floor's time over CephFS's |
|---|---|---|---|---|---|---|
| A log line | 0 | 0 | 0 | 2 | 2 | 14 |
| `git clone` | 5.9 | 4.9 | About 4 | 9.2 | 9.2 | 2.1 |
| `tar x` | 1 | 0 | 0 | 8 | 8 | 1.8 |
| `rsync -a` | 9, and a watch | 8, and a watch | 5 | 7 | 7 | 1.6 |
| `cp -a` | 8, and a watch | 7, and a watch | 7 | 5 | 5 | 1.5 |
| `cp -al` | 3 | 3 | 1 | 1, or 5 between partitions | 1 | 0.7 |
| `rm -rf` | 1 | 1 | 0 | 1 | 1 | 0.5 |
| Python creates a file | 2 | 2 | 1 | 3 | 3 | Not serial |
| `du`, `ls -lR`, an unchanged `rsync` | 1 | 1 | 1 | 0 | 0 | 0.3 to 0.9 |

By reading, a lone writer meets no pacing: journals pace from 8 records per batch, and Raft from 4 entries per round.

## Changes

Counts are from one run with 14 nodes on tmpfs. The host was too busy to time anything but the core dump.

| Change | Its gain |
|---|---|
| [No lookup before an open with `O_EXCL`](../../docs/design/kernel-caches.md#exclusive-creations) | Lookups for 300 files: `tar x` 335 to 48, `cp -a` 934 to 649, `rsync -a` 2,748 to 2,478, `git clone` 1,201 to 906 |
| A mount reuses a lease's confirmation for 20 ms. Each change of an entry makes the kernel ask for the directory's mode again | Clock samples: `rm -rf` 5,203 to 64, creations 1,575 to 180, `cp -a` 1,044 to 205, `tar x` 384 to 97. The first run was slowed by `strace` |
| A core dump is buffered | 17 MB: 3,960 commits to 101, and 16.6 s to 5.8 s |
| Its writes skip the inspection of the caller | 33 MB take 0.5 to 0.6 s |

## Not built

| Option | Reason |
|---|---|
| No lookup before other opens with `O_CREAT` | If the file exists, inotify reports a creation, or the call uses up its one repetition |
| None before `link` or `symlink` | With a trailing slash, the kernel gives `ENOENT` instead of `EEXIST` for an existing directory |
| None before `unlink` | The kernel would decrement the [link count](../bugs/link-of-live-file-enoent.md) of a wrong or outdated inode |
| No commit for a `chown` or `chmod` that changes nothing | It must still change the ctime. It would replace 2 of root's 8 syncs in `tar x` by queries |
| A barrier with five followers | The two successors make it six or seven, so it would save about a sixth of a query's messages |

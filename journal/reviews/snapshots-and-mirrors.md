# Review of snapshots, mirrors and six limits of FUSE

This is a model's review, by a model that wrote none of the code, so its verdicts are model-labelled.
Several clusters of 14 to 27 local nodes shared 4 cores, on Linux 7.3 and a host with a load average of up to 185. It measured no latency.

## Promises and cases

Snapshots were tested on 142de928, mirrors on da777e94, and the last row on 8b59c631. The second row passed again on f5fe4cf3, with another seed.

| Promise | Cases |
|---|---|
| A snapshot is one instant, with whole writes and renames | Five recorded writers renamed, linked, appended and recreated across partitions, during 82 kills and pauses of leaders and 9 backups. 379 snapshots of 29,862 changes each equalled a prefix of every history, at a common instant |
| It never changes | 720 random changes on two mounts, with write-once, temporary and buffered files. Its trees were compared again after compaction, a full restart, `admin restore`, 3 drains and 4 losses |
| The same at the limits | 256 snapshots, thousands of entries and extents, tree removal, a quota, a full cluster, data of 0.5.0, a converted volume |
| A recovery marks what it undoes | Partitions 0 and 1. The other snapshots stayed equal |
| Schedules keep their count and the held snapshots | Clocks that moved forward by 30 hours |
| No call in a snapshot changes a live file | The commands and the Python module, also through symlinks |
| Bad input names its cause | 38 arguments, 8 unusual names, an unfinalized cluster |
| A mirror equals its snapshot | Both kinds of target, during changes. One of two runs was counted: 101 comparisons and 33 kills |
| Later features work with them | ACLs in mirrors and restores; reads during takeovers of the mount |

Two failures were the test's own: it compared with a mount's cached directory times, and its `backfill wait` replaced the voters whose loss it meant to stage.

## Faults found

| Fault | State |
|---|---|
| After an io_uring transfer at offset 0, writes at offset -1 overwrote each other, and reads repeated their bytes. No entry was reused | Fixed in 9c9352be, and checked again |
| `snapshot restore --resume` replaced newer live files, and gave a nested volume mode 0755 and owner 0 | Fixed in 1ceec14b, and checked again |
| A killed `--resume` left temporary files for ever | The same |
| `fsck` called an intact live file unreadable when only its snapshot had lost data | The same |
| `.snapshots` kept its first listing after `rewinddir` | The same |
| Moving a directory out of a private parent exposes its deleted files. A new real `.snapshots` is hidden for 1 s | The first is [fixed](../bugs/snapshot-exposes-private-files.md). The second is documented |
| A sparse file of 32 TiB stops a mirror to ext4, even after its deletion, because each run first finishes the failed one | Fixed in 63f7919b, and checked again |
| A diff or mirror fails with `not_found` if a deleted file's retention ends during the comparison of its extents. A repetition succeeds | Fixed in 1373d28f, and checked again |
| In a snapshot, `df` shows the root volume and `access(W_OK)` succeeds. `read_snapshot_file` of a nested volume returns no error | Seen on 142de928, not checked again |

## Runs

The history checker had network faults, 2 library clients, 3 mounts and no `--load`. Its overload scenarios need more cores, and did not run.
The excused writes make its rules on availability weak here.

| Commit | Scenarios | Operations | Violations | Excused writes: failed, late |
|---|---|---|---|---|
| 142de928 | 30 | 212,988 | 0 | 159, 12 |
| ee8174a1 | 32, with `rolling_upgrade` and `absent_disks` | 340,322 | 0 | 77, 7 |
| 8b59c631 | 12 | 65,873 | 0 | 1, 0 |

pjdfstest 85a8aea passed all 8,798 tests on 142de928, with and without `-o writeback`, in a volume with a snapshot every 2 s.

Of 126 scripts that reproduce earlier faults, 115 passed on 142de928. The 38 on mounts and deployment ran again on 8b59c631, where 33 passed.

| Failure | Cause |
|---|---|
| A container after a mount's restart, an evicted file handle, queued appends | Faults. They pass on 8b59c631 |
| Locks on directories, `syncfs`, refusals after an outage | Known issues |
| autofs | The kernel lacks it |
| Two scripts with a mount in its own PID namespace | The mount refuses those callers. Copies without the namespace pass |
| A moved directory | One `EIO` without an injected fault, and 3 passes afterwards. Probably the host's load; the script keeps no logs |
| A hung disk beside two dead nodes | **Unexplained.** In 2 of 7 runs, a client had more than one failed write: 15 and 2. 0.5.0 passed 6 of 6, alternating with the last six |

## Limits of FUSE

The sources read were Debian's 6.12.124, and one later upstream version of `fs/fuse/file.c`. That of 7.3 was not read, so what is said of 7.3 rests on [earlier experiments](../decisions/mount-caller-rules.md).
Each row's mechanism is in the kernel as described. But each also has a part that the mount could avoid at a cost, which the known issues now list.

| Known issue | The kernel's part | A choice |
|---|---|---|
| `read-into-mapping` | `fuse_file_mmap` calls `invalidate_inode_pages2`, which ignores pins. A request has no address | A synchronous read from another mount: [a prototype](../bugs/read-into-mapping.md) lost nothing |
| `io-uring-read-offset`, `io-uring-write-offset` | `io_kiocb_update_pos` replaces -1 before FUSE sees it, and `fuse_direct_IO` advances only a local copy | 7.3 advances it without `FUSE_ASYNC_DIO`. By reading, ignoring idle rings would also refuse the tested write |
| `torn-io-uring-vector` | `fuse_direct_io` sends its requests one by one, and marks none as the last | A refusal |
| `torn-sendfile` | `splice_direct_to_actor` alternates between reading and sending, and the socket keeps page references | A refusal, [as there once was](../decisions/immutable-trees.md) |
| `stale-size-on-silent-mount` | `fuse_direct_IO` and `generic_copy_file_checks` use `i_size` without a request. A paused mount can do nothing | A running mount could notice that it is cut off |

## Changed tests

| Change | Verdict |
|---|---|
| `EntryWithoutAnInodeAndItsLeakedExtentAreFound` also expects `usage_mismatch` | Stricter: the list is still exact |
| The test of alert rules creates a volume with limits | As strict |
| The history checker's root is a volume | As strict. A run of all scenarios has `rolling_upgrade`, so its root is no volume, and it has snapshots only after that scenario |
| a2df9bea clears an earlier test's ring entry | As strict: no assertion changed, and the trigger became a strict expected failure. Its known issue was too narrow, as the first fault above shows |
| `GoodputOf3000ClientsStaysAtTheCapacity` | **Weaker.** It needs 95% of the capacity and under 5% of timeouts, instead of 98% and 1%. The [timeouts are 1 to 2%](../decisions/bursts-and-backoff.md), yet its known issue was deleted |

## A write, a read and a rename

These are the nodes' counters per call on a mount, over 200 calls on 142de928.

| Call | Requests | Log entries |
|---|---|---|
| Write of 13 KB | 14 shards, 1 commit | 1 |
| Python's `read_bytes` of 13 KB | 1 lookup, 1 watch, 2 for attributes, 2 for extents, 11 for fragments | 0 |
| Rename in one directory | 2 lookups, 1 mutation | 1 |
| Rename to another partition | Those, 1 prepare, 1 finish | 5 |
| Rename over a file of another partition | Those, 2 prepares, 2 finishes | 8 |

The write has no needless step. The others have these:

- A rename over a file visits the target's partition twice, because `MOVE_INODE` lies between the target's entry and its inode. Preparing a local `MOVE_INODE` first would save 3 entries.
- A rename to another partition is acknowledged after its fifth entry, although both entries have changed after the fourth.
- The open's watch returns a small file's extents, and each read asks for them again, even at the end of the file. That is the price of reads that are current without a lease.
- A read of 13 KB asks 11 nodes for 1.3 KB each.

# Review of takeovers, added partitions, backups and access control

This is a model's review, by a model that wrote none of the code, so its verdicts are model-labelled.
Several clusters of 14 to 23 local nodes shared 8 cores of a loaded host. It measured no latency.

## Promises and cases

These passed on 8209af6b, except the last row, which ran on 0a914b2e. Most ran once.

| Promise | Cases |
|---|---|
| A takeover keeps files, locks and mappings | 60 takeovers during additions of partitions, with git, temporary and write-once files and a locked mapping; lost locks; concurrent takeovers; a container's lock across a restart |
| It loses and repeats no write | 382 takeovers with paused leaders, 3 killed nodes and a full restart, on default, hard and writeback mounts. Two more gave `busy` |
| Caches stay coherent | 30 takeovers during remote appends, renames and `chmod`; `unpublish` |
| An addition finishes, and keeps snapshots and quotas | SIGKILL of all nodes, a restore and a killed restore, at three delays each |
| Incremental backups restore exactly | A chain of four across two additions, with released and discarded bases, and `gc run` |
| A revocation is final | A restore of an earlier backup; a recovery of all groups; buffered writes and lock waiters |
| Credentials allow only their rights | `O_TRUNC` with `O_RDONLY`; ordinary programs and 15 commands in a scoped volume |
| ACLs are inherited and copied | Five kinds of creation against a local file system; snapshots and both path restores |
| Handles persist | Renames, links, frozen and published files, added partitions, a restore |
| A healthy cluster refuses no append | Eight writers beside a stopped writer, 8 MiB appends, or 300 writers of another file |
| NFS clients can write new files | Ordinary, buffered and write-once trees |

One case was skipped: `O_RDWR` by handle on a frozen file gives `EPERM`, which the test's helper takes for a missing capability.

## Faults found

| Fault | State on ff1e0dc5 |
|---|---|
| `admin backup --base LINK` stored the symbolic link's name. Moving the link made the new backup unreadable | Fixed in 145365b7, and checked again |
| After a takeover that removes `writeback`, open descriptors stay buffered | Open |
| `getxattr` by path returns a stale ACL for `..` and for a bind mount's root. The latter's permission check is correct | Open |
| A live file's handle gives `ESTALE` while the generation of 7 rewrites earlier is open on that mount | Open |
| A takeover with `-o writeback` is refused for a mount with `-o rw` | Open |

## History checker

All runs had `--network-faults`. The four overload scenarios need 16 cores, and did not run.

| Commit | Run | Operations | Result |
|---|---|---|---|
| 0a914b2e | Seed 41, `--load 200` | 81,512 | **Failed** (`cluster`) in its fifth scenario: a paused recorder ended with SIGHUP. No other violation |
| ff1e0dc5 | Seed 42, `--load 200`, 18 scenarios | 139,189 | No violation; 1 late write excused |
| ff1e0dc5 | Seed 43, `--disks 2`, `add_partitions` and 17 others | 486,922 | No violation; 7 late writes and 1 failed write excused by stalls or pauses |

The SIGHUP coincided with the exit of the shell that had started the run, so an orphaned process group is the probable cause.
That is unproven, and does not explain why the other processes survived. Seed 41 was not repeated. `client_pause` passed with seed 42.

## Replaced tests

These verdicts come from reading the differences.

| Test | Verdict |
|---|---|
| File handles, `NodeTableTest`, `StragglerTest` | As strict, for the new behaviour |
| Queued appends, `StepRetryTest`, `SlowQueryTest`, `CatchUpTest` | Stricter |
| Unknown backup format, RocksDB's compression, `recovery_test.cpp`, the checker's directories | As strict |
| `BottleneckTest` with shared processors | The higher rate makes `SustainedRateIsNearTheCapacity` easier, and the others harder |
| `LeaderWithThreeTimesTheRoundTripOfOthersHandsOverWithinSeconds` (2e82c4ea) | **Weaker in one respect:** it no longer requires stable leaders after the hand-over |
| `GoodputOf3000ClientsStaysAtTheCapacity` | **Still weaker:** a miss of the old limits is now a known issue, not a failure |
| `test_only_an_unfinished_restore_is_resumed` | Stricter |
| The mirror's comparison of trees | Still exact, for a weaker promise: a directory target's root gains `u+rx` |

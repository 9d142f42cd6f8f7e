# Watcher records

**Problem.** After a change of leader, AIO reads and `copy_file_range` on a running, connected mount could end at the old size. There were five causes:

1. A new leader guessed the watchers from claims, which lag an open by 1 to 2 s. Claims also made the writers of files without a watcher wait for 300 ms.
2. A leader whose term ended answered its waiting writers with success.
3. A repeated request, an abort or a repeated `finish_branch` returned its result without a notification.
4. A mount asked one follower for the next leader, and that follower could be silent too.
5. An open returned after 2 s without a watch if the outage lasted longer.

## Options

| Option | Result |
|---|---|
| A new leader holds all writes for 300 ms | [Worked for cause 1](../bugs/reads-without-a-request.md#further-attempts), but defeats the hand-over from a slow leader |
| A log entry for each watch | Not built: 3,000 mounts that open 1,000 files would store 3 million records |
| One replicated bit for each file | Not built: the leader could not tell when all watchers have registered. A mount that writes its own `O_RDWR` file would wait 300 ms after each election |
| A record with up to 16 client ids, or "all clients" beyond that | Chosen. The wait ends with the last registration, and a popular file needs at most 17 updates |

Acknowledgements and registrations share one sequence of requests. A registration that waited for its commit would delay the acknowledgements, and a slow commit would then end the session.
So the leader answers at once, and the open awaits the commit with a second request.

Records are removed with their watches, because a lazy removal would delay the writers of recently closed files. Only the record for all clients stays, for 5 to 10 s.

## Cost

One host with a load average of 90 to 140, 18 nodes and two mounts on 4 cores, one partition. Three alternating runs; each number is the median of 300 calls with their `close`, in ms.

| Call | Disk, before | Disk, after | tmpfs, before | tmpfs, after |
|---|---|---|---|---|
| First open for reading | 1.05, 0.74, 0.90 | 4.93, 5.30, 6.01 | 0.52, 0.61, 0.80 | 0.87, 1.05, 0.84 |
| Repeated open | 0.72, 0.82, 0.55 | 0.65, 0.77, 0.73 | 0.43, 0.47, 0.62 | 0.33, 0.62, 0.57 |
| Creation, `O_RDWR` | 5.34, 6.06, 8.02 | 10.52, 9.38, 8.99 | 0.92, 0.87, 1.18 | 1.44, 1.20, 1.33 |
| Creation, `O_WRONLY` | 4.22, 4.01, 5.64 | 4.23, 4.57, 5.31 | 1.24, 0.84, 0.99 | 1.02, 1.02, 0.87 |

A first open now costs a commit, so one thread that reads many small files once is slower.

Each run also stopped the leader three times with `SIGTERM`, during writes of 4 KiB. This is the longest write around each hand-over: the median and range of nine, in ms.

| File | Disk, before | Disk, after | tmpfs, before | tmpfs, after |
|---|---|---|---|---|
| Write-only | 57 (26-185) | 125 (22-250) | 4 (3-13) | 5 (3-12) |
| Watched by the writer | 59 (26-148) | 105 (23-295) | 6 (4-14) | 4 (3-13) |
| Watched by the other mount | 61 (27-174) | 90 (23-279) | 8 (3-13) | 6 (4-12) |

The disk runs shared the disk with builds, and the cores with other tests. They were slower after the change. The runs on tmpfs were made to check that, and show no difference.

The simulator isolates the wait. These are truncations at the start of a term, as medians of 25 seeds, in ms. A watcher's update takes 30 ms there.

| Watchers | Hand-over or crash | Paused leader |
|---|---|---|
| None, only the writer, or only a claim | 0.5 | 0.5 |
| One other | 32 | 61 |
| One that is paused | 298 | 298 |
| 37 | 331 | 331 |

The last row is a loss: with claims, that wait could end at the last registration. A replicated list of sessions would shorten it, and was not tried.

A mount now sends four `wait_for_leader` queries per 10 s for each partition with watches, instead of one. That was not measured at scale.

## Tests

`FileWatchTest` runs each case with a hand-over, a crash and a pause, and passed with 25 seeds each. Eight parts of the fix were disabled one at a time, and each made it fail.
At first, a leader that waits for the writer's own watch passed, because the writer registered again within the timeout. That test's writer now never does.
On real mounts, `test_size_is_current_after_a_leader_failure[pause_nodes]` failed before the change and passes after it.

The [remaining limits](../../docs/design/file-watches.md#limits) need a mount that is slow or cut off from the leader, a write near its deadline, or a partition that commits nothing during the open.

## The records of 0.6.0

| Record | Meaning | Purpose |
|---|---|---|
| A file names a mount | The mount may watch this file | Only changes of this file wait for it |
| A mount is *unlisted* | It may watch any file | A burst of opens needs one log entry. At most 64 mounts are unlisted |
| A file names all clients | It has had over 16 recent watchers | Further watches need no log entry |

If a term ends before the acknowledgements, the writer repeats its request at the next leader, which notifies the watchers again.
A partition that is read-only after a recovery can store no record, so each of its files counts as watched by all clients.

An update that takes over 20 ms raises the kernel's size with `FUSE_NOTIFY_STORE`, which the kernel never ignores.

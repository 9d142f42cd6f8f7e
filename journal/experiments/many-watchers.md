# Appends to a file that 3,000 mounts have open

**Goal.** At most twice the time of an unwatched append, and no election. It was missed.

The notification now has the attributes, so a mount sends one request per change instead of two.
We ran 23 nodes and emulated mounts (a real `Client` and `FileWatcher`, no kernel) on 3 cores of a loaded host, with 5 appends per second. Each row is one run.

| Watchers | Median append, ms | Unwatched file of the partition, ms | Watch timeouts | Changes of leader |
|---|---|---|---|---|
| 100 | 9.5 | 3.2 | 0 | 0 |
| 1,000 | 61 | 15 | 0 | 5 |
| 3,000 | 148 | 21 | 1,352 | 1 |

0.5.0 needed 720 and 926 ms with 3,000 watchers, on 8 cores, with 25 elections. The two were not run alternately.

**Bottleneck.** The busiest node spends about 50 us per watcher and change, on one message and one request. Any protocol that updates 3,000 kernels before the response is far above twice a commit.

| Option | Why it was not built |
|---|---|
| Do not wait above some number of watchers | AIO reads and `copy_file_range` would end at the old size, which breaks P4 |
| Watch only files that are used with AIO | The first AIO read at the old size sends no request |
| Give an idle kernel a huge size, and stop notifying it | Reads would be right. But `lseek`, `execve`, mappings and `statx` with `AT_STATX_DONT_SYNC` also use that size, some without a request |
| Followers or mounts forward the notifications | It divides the leader's work, but adds hops and failure cases. It is the next step if such files matter |

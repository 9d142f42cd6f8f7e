# Jobs that start together on many mounts of one host fail

Found by a model that reran the earlier reproducers against 0.6.0.

**How it showed.** 250 mounts of a healthy cluster shared 8 CPUs with its 18 nodes. Each started a job that appends to a log and writes a frame of 4 MB.
40 to 245 jobs got `EIO` or `ETIMEDOUT`, after up to 5.3 s. With 0.5.0, none did.

**Causes.** 0.6.0 added two searches of `/proc`. Each takes time per process, so their sum grows with the square of the number of mounts.

1. `QueuedWriteMonitor` searched every 150 ms as soon as one write had taken 75 ms. Writes become slow when processors are short, so the search sustained its own trigger.
2. `MountTableMonitor` searched every 2 s after any request, with four path resolutions per process. A bisection had missed it, because the first cause hid it.
   With 120 mounts and the first cause removed, the mounts used 24 s of processor time in the burst, against 7.5 s with 0.5.0. A profile showed `fstatat`, `readlink` and `show_mountinfo` on a helper thread.

**Fix.**

- A slow write alone starts no search for waiters. The evidence is a write that directly follows one of another thread. The waiters that the first search then finds count as having begun with the earlier write, so the deadline holds as before.
- The mount tables are polled only after a lookup of an entry that exists, which `mount(2)` needs for its paths. A poll resolves one path per process.

**Result.** Six runs alternated with 0.5.0 on 8 CPUs of a virtual machine whose host was busy. Other tests ran beside the first three.

| Version | Jobs with an error | Longest write, s |
|---|---|---|
| 0.5.0 | 49, 56, 0, 0, 0, 22 | 0.7 to 2.2 |
| With the fix | 0, 50, 2, 0, 34, 36 | 1.5 to 2.5 |
| 0.6.0, one run | 250 | 4.9 |

So the collapse is gone, but three runs without a failed job have not been shown. 0.5.0 failed on that machine too, so these runs cannot exclude a smaller third cause.

**Options that were rejected.**

| Option | Reason |
|---|---|
| Remove `QueuedWriteMonitor` | 16 appenders on slow disks would again wait for 11 s |
| Poll at idle priority | A render machine is always busy, and a replaced file is retained for only 8 s |
| Poll only the namespaces of callers | A bind mount can be copied or moved to a namespace that has sent no request |

**Cost.** A file that is bind-mounted through its descriptor, on a mount without any successful lookup in the last 30 s, is claimed only after the next one.
Mounts whose jobs resolve existing paths still poll, at about a third of the earlier cost per process. That is negligible for one mount per machine.

**Test.** `test_slow_appends_to_a_new_file_start_no_search`. It asserts the absence of searches, because tests assert no speed.

## Why a write fails at all

There is no third regression. In the 2.5 s of the burst, 0.5.0 used 16.6 s of processor time and this version 17.4 s, with equal profiles and 3% idle time on the 8 CPUs.
Each logged failure was a part of a frame with 9 to 11 durable shards and no failed node after 1 s. That limit leaves 0.9 s for a commit, although a part has none.

**Fix.** A part whose nodes are only busy after 1 s waits for them until 1.75 s, and the commit of the parts gets its own timeout. Silent nodes still fail it after 1 s.

Five runs alternated with 0.5.0 on 8 CPUs. The host took 29 to 40% of their time during each burst.

| Version | Jobs with an error | Longest write, s | Steal time, % |
|---|---|---|---|
| 0.5.0 | 9, 4, 39, 19, 51 | 2.0, 2.4, 2.5, 1.7, 2.1 | 29, 39, 40, 31, 38 |
| With this fix | 0, 2, 0, 0, 0 | 2.3, 3.1, 2.1, 2.2, 2.2 | 35, 40, 33, 30, 32 |

**Rejected.** A part could also use the time that the earlier ones have left. But hung disks look like busy nodes, so the refusal would exceed 2 s.

**Cost.** On a starved machine, a write of over 1 MiB on a mount now succeeds late where it was refused sooner. The bound for N parts is 1.75 s x N + 1.9 s instead of 1 s x N + 0.9 s.

**Tests.** `PartsOfAWriteNeedNoCommitReserve` and `WriteInPartsIsRefusedInTimeDuringAnOutage`.

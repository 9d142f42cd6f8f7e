# Copies and asynchronous reads ended early on a mount that was cut off

**Fixed in part.** Found by a model that read the manual's limits against the brief. [An earlier fix](stale-size-in-outage.md) had left it.

**How it showed.** A mount lost its network for over 0.3 s while another client appended. `copy_file_range` and AIO reads ended at the old size, and reported success.

**Cause.** The kernel compares those reads with its own size, without a request. The leader stops waiting for a silent mount after 0.3 s.

**Fix.** The mount asks one voter every 60 ms, and all of them after a missed answer. After 180 to 240 ms it raises the kernel's sizes by 1 TiB, so that the reads reach the mount.

| Option | Finding |
|---|---|
| A heartbeat to every leader | Not built. 3,000 mounts would send each leader 50,000 requests per second, and every failover would change the sizes on all of them |
| Inflate a file once per fault | By reading, a registration can restore the size just before a second fault. We first blamed a failed test on that, but it had used `FIONREAD`, which cuts the size to 32 bits |
| Inflate files with writers or pages too | Not built. Appends take their offset from that size, and `sendfile` would return the zeros after the end of a cached page |

**Cost.** 17 small requests per second from each mount with such a file. `statx` with `AT_STATX_DONT_SYNC` shows the raised size.

**What remained.** A paused mount, a file that is mapped or open for writing on that mount, and a mount that reaches a voter but not the leader. [Leases](stale-size-without-a-lease.md) replaced this probe.

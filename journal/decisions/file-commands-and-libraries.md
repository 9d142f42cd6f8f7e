# Speed of the file commands and the Python module

Measured on an 18-node local cluster, on a 32-core machine at a load average of 100 to 200. Only large
differences mean anything.

| Path | Before | After | Cause |
|---|---|---|---|
| `get` of 3 bytes, median of 9 | 378 ms | 94 ms (42 ms of it is process start) | A new client's first read went to a follower, which on an idle group did not wake its reader; hedges then searched for the leader. Fixed in the replication layer. |
| Python, 500,000 lines in text mode | 1,008 ms | 103 ms | `TextIOWrapper` read 8 KiB per request; now 1 MiB. |
| `get -r` of 16,715 entries, three alternating runs | 14.3, 9.5, 8.3 s | 7.5, 10.0, 6.7 s | 16 threads for local files, now 4. Probably lock contention in the local file system; the gain is within the noise. |

Unchanged, from the less loaded of two runs: a 13 KiB append takes 3.3 ms from Python and 3.6 ms
through a mount, so the hand-off to the library's thread is not worth removing yet. `put` of 1 GiB takes
1.9 s, and `get` 3.0 s.

The largest remaining gap is `get -r` of small files: about 2,000 entries/s, where `cp -r` on the local
disk does 7,000. It spends about 0.2 ms of user time per file on one thread.

## Large writes and the fixed deadline

A 64 MiB write failed under load: its shards must be durable in about a second, whatever their size.
Where atomicity is not promised, data now goes in 4 MiB writes. `put` keeps eight in flight, which on
a slow network would all miss the deadline together, so each failure narrows the window, down to one
write. Its first retry policy, five attempts in 2 s, gave up on 29 of 26,690 entries during a
metadata failover on the overloaded machine; it now retries for 10 s.

## `put` and the congestion window

Once the client had congestion windows, `put`'s own window looked redundant. The test was a `put` of 96 MiB, in a network
namespace whose loopback device limited packets of 4 KiB or more with `tc htb`. The nodes' data was in memory. Cells are
the range of three runs unless marked, in seconds; the link needs 16, 9.4 and 4.5 s for the shards.

| Version | 70 Mbit/s | 120 Mbit/s | 250 Mbit/s |
|---|---|---|---|
| 0.1.0, without congestion windows | 29.1-30.6; one run fails | 14.8-14.9 | 6.3 |
| 0.2.0, with both | **Fails** with `overloaded` | 17.9-18.2 | 6.4-6.5 |
| Without `put`'s window | Fails (two runs) | Fails | 6.5-7.8 |
| The same, retrying while any chunk succeeds | 123 (one run) | 23.6-24.1 | 6.8-7.2 |
| That, with short writes after a failure (chosen) | 25.9-26.1 | 14.4-14.8 | 6.4-6.5 |

Wrong guess, then: without its own window, a chunk can lose the race for the congestion window for 10 s. And 0.2.0 had a
regression. At 70 Mbit/s one chunk takes 0.67 s, above the highest latency target, so the congestion window falls to 1/8 and
stays there. Only shorter writes help. After a failure, `put` now writes 256 KiB at a time, and doubles that after each
write that takes under 150 ms. This also bounds the bytes in flight, so its window is gone. Without a failure, the writes
are the same as before. The price is more extents: 355 instead of 24 at 70 Mbit/s.

At 30 Mbit/s, 0.1.0, 0.2.0 and that version all failed with `unavailable`. The congestion window is unlimited until a write
ends, so the first eight chunks were all sent. Their shards stay queued after the writes have failed, and occupy the link for
12 s, which is longer than the retries. `put` now starts with 4 MiB in flight, and raises that to what the observed rate
delivers in 3 s. Starting with short writes was not built: it would split the first chunks on every network.

This time the client was behind a veth pair with `tc tbf`, because the filter on the loopback device let some shards bypass the
limit. Cells are the range of three runs, in seconds, for 96 MiB unless marked.

| Version | 5 Mbit/s, 24 MiB | 10 Mbit/s, 48 MiB | 30 Mbit/s | 70 Mbit/s | 250 Mbit/s | No limit |
|---|---|---|---|---|---|---|
| Before | Not run | Fails | Fails | 27.5-28.1 | 6.5-6.7 | 0.14-0.21 |
| With the limit on bytes in flight | Fails | 205-216 | 44.3-44.8 | 21.6-22.9 | 6.3-6.7 | 0.15-0.23 |

At 5 Mbit/s the first chunk alone occupies the link for 9.4 s. At 10 Mbit/s the link needs only 56 s; the cause of the
difference was not examined.

## Rare cases in 0.6.0

`rm -r` and `buffering -r` leave a directory once another client has moved it out of the tree, but requests that were already sent still apply.
Unlike their namesakes, `rm -f` fails for a path below a file, `rm -r SYMLINK/` removes nothing, and `ls` shows a symlink that cannot be resolved.

- As with `cp`, a destination directory receives the source under its own name, and `DIRECTORY/.` copies the contents.
- A destination that is the source on a mount, or inside it, is refused.
- `put` replaces an existing file by a rename, so a failure leaves the old file or, after `outcome_unknown`, possibly the complete copy.
- `get` writes `.quorumfs-get-*` and renames it. It thus needs write permission on the directory, and other hard links keep the old contents.
- A client closes its least recently used connections while the clients of its process use over half of the soft limit of descriptors.
- If a thread of the library cannot allocate memory, every existing `FileSystem` stops, and keeps its memory and descriptors. Calls in progress fail with
  `outcome_unknown`, and later ones with `unavailable`. Create a new one. After `std::bad_alloc` or `MemoryError`, a call's outcome is unknown too.
  A new thread or connection needs 4 MiB of free memory.

| Case | Result |
|---|---|
| `get -r` by another user than root | That user owns the copies. Files whose owner cannot be kept lose their setuid and setgid bits |
| An ACL that the destination cannot store | Reported as an error |
| Attributes other than ACLs, `user.*`, `trusted.*` and `security.NTACL` | Skipped, with one warning for each name |
| FIFOs, sockets and device nodes | Reported as errors. The rest is copied |
| The source is `/` or `DIRECTORY/.`, and the destination exists | Only the entries are copied, and the destination keeps its own metadata |

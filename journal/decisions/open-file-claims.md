# Keeping deleted files for their readers

## Problem

`rm`, `install` or `tar x` over a library gave `SIGBUS` to the jobs that had it mapped. A rename did the same after its fixed hour,
and kept the space for that hour although nobody read it. An open must not cost a request, and unused space must be freed as before.

## Options

The rates are calculated for 3,000 clients that each have files open in all 256 partitions. None was measured at that size.

| Option | Verdict |
|---|---|
| Register each open | A log entry for each open and close |
| Send all open files every period, and wait three periods after a delete | One period sets both costs: 2 s is 384,000 requests/s, and 30 s delays all reclamation by 90 s |
| Report changes after 1 s, renew every 30 s, keep claims in the leader's memory | A new leader knows nothing, so it and `gc run` wait 90 s after each election and each start |
| The same with replicated, complete sets | A texture cache of 1,000 files would log all of them every second |
| **The same with replicated differences** | Chosen. Renewals are 26,000 small requests/s, or 100 per partition, without a log entry. Files that are open for under 1 s cost nothing |

The partition cannot know at the delete whether somebody has just opened the file. So every regular file is retained for 5 s: up to 2 s
until the report, 1 s of failover, and a margin. That is the price: reclamation starts 5 to 6 s later, `gc run` directly after `rm` waits
as long, and a dead client holds its open files for 90 s. The deletion checks the claims in the log, so a timer that is wrong loses a file
early but cannot produce wrong bytes.

## Recreation

A recreation keeps the inode, so two generations must coexist.

| Option | Verdict |
|---|---|
| Replace the inode, as a rename does | Other hard links would keep the old file, and its writers would not be fenced |
| Copy the extents to a new inode | Unbounded work in one command |
| **Give the old extent layers to a new inode** | Chosen. Under 20 store operations for 1,000 extents. The reverse index still names the original inode, so a swap also tries its claimed generations |

## What went wrong

- The 5 s moved an existing test's compaction so that its 15 s write timeout ended 25 ms after a crashed node returned. `gc run` then left
  two copies of the live data. Compaction now checks for 14 writable nodes first, instead of waiting for them inside the write's timeout.
- Python's `close()` did not release a file after a failed `write()`: the traceback kept a local variable with the native handle.
- The history checker found nothing while the mount made no claims, because its files are open for only 2 s. Longer opens are covered
  by the simulation and by a test with `gc run`.

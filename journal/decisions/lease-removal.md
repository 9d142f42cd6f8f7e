# Removal of write leases and of read leases on files

The last release with both is 0.5.0 (`77e9cc0`). The last commit with the code is `f44eb44`, and `a627971` deletes it.

## Problem

Both were off by default. [Write leases](write-leases.md) reached seven modules and caused five known issues. One is inherent: a client that is cut off
cannot refuse an append that it has sent, because a recovery may commit it. Quotas, snapshots and immutable files would each have had to handle
acknowledged writes that the partition has not seen. A read lease on a file [trusted the client's clock](../bugs/stopped-clock-stale-read.md).

## Options

| Option | Result |
|---|---|
| Keep them behind the switch | Every new feature pays for them |
| Ask the leader before the shards leave | 0 to 2 unknown outcomes in an outage instead of about 1,400, but recovery after a third loss stays ambiguous |
| Replace them by a lease for buffering, about 600 lines | Not needed: a buffered write is acknowledged at `fsync` or `close`, so no other client has to wait for it |
| Delete them | Chosen |

## Cost

Users of the defaults lose nothing. For those who had enabled write leases, from earlier measurements:

| Workload | With leases | Without |
|---|---|---|
| 30 storage machines, write p50 in ms | 11 | 18 |
| One machine, 1 writer, p50 in ms | 1.07 | 2.41 |
| One machine, 64 writers, writes/s | 14,490 | 9,434 |

With read leases on files, a repeated read or `stat` of an idle file took no request. It now takes one.

A buffered tree now buffers with default settings. In a prototype, a frame of 4 MiB in writes of 8 KiB took 0.10 s instead of 0.69 s.
Other mounts no longer wait for buffered data.

## The migration

- A gate that stops a whole partition until its leases are migrated would have left no trace in the read path. It was rejected: one torn append and one
  stopped node would then stop the partition for 5 minutes, and repair needs every partition's references. Only the file waits.
- No holder can be running, so fences and tokens are gone. The leader finds the headers with the storage nodes' ordinary reads, one copy per range.
- Every node has restarted, so the rule that 3 continuous nodes disprove an acknowledgement can never apply, and is deleted.
- A list of pinned segments became a lower reported watermark. A blocked lease now delays all newer reclamation instead of 4 segments.
- The state machine keeps grants and conflicts, also for read leases on files. Otherwise a replica that replays an old entry would apply a mutation that
  the others have refused.

## Simulations

Five whole-cluster suites had run with both kinds of lease. With the shipped settings, all pass with their seeds unchanged.
The workload of private appends had run only with leases, and now always runs. The tests of the lease protocol that used files now use directories.

## Buffered writes

An unknown commit used to drop a file's whole buffer after 2 s, although refusals were repeated for 10 s. The buffer now waits for the settlement within the same 10 s.
Waiting without a limit, as hard mounts do, would have ended the 12 s bound of `fsync`.

libfuse 3.14 has no callback for `FUSE_SYNCFS`. The session relabels it as `FUSE_BMAP`, which the mount never receives, and so keeps libfuse's replies and interrupts.
The first patch of `FUSE_HAS_SYNCFS` used bit 43; the merged one uses bit 44.

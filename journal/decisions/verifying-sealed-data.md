# Verify sealed data without probing it

## Problem

A restart probed all 14 nodes of each of the node's segments, and `backfill wait` did so for every segment. Each probe opened a file.
With 8 ms per open, the probes timed out, intact fragments counted as lost, and after 2 minutes they were relocated.
`gc run` listed every fragment twice. With rack labels, each new leader read all its segment records.

## Options for a restart

| Option | Assessment |
|---|---|
| An incremental digest per node and partition | One request, but a node does not know which of its ranges are sealed. It needs new stored state on both sides |
| The node proves continuity by a journal sequence | Every seal would have to record a sequence per disk, or an old disk would pass |
| Compare the node's index with the sealed ranges (built) | Exact, and no new format. It is linear in the node's fragments, as the node's own start is |

No method finds a truncated file without reading its inode. That was promised for `backfill wait`, and now holds only for disks with up to
1,024 files. Larger disks get a sample, which continues for as long as it finds losses. `fsck` still checks every file.

## Results

Local cluster of 20 storage nodes and about 20,000 segments, on 4 cores of a loaded host, one run each:

| | Before | After |
|---|---|---|
| Segments reported as damaged 15 s after a restart with 8 ms per open | 12,072; none after 150 s | 0 |
| `backfill wait` at a quarter of the segments, and at all | 0.7 and 1.7 to 2.0 s | 0.6 and 0.7 s, with samples of 4,096 files |
| Its CPU seconds on the metadata nodes | 1.7 | 0.2 |

Simulation with 300 segments (`SealedDataCostTest`):

| | Before | After |
|---|---|---|
| Probe requests of a restart and a wait | 168 | 2 |
| Relocations after a restart with a slow disk | 300 | 0 |
| Listings in `gc run`, with one orphan on 14 nodes | 56 | 1 |
| Reads of segment records after an election | 600 | 0 |

## What failed

- The first wait trusted any node whose incarnation was verified. Existing tests delete valid fragments by request, as a deletion from before
  a restore could. The wait now also compares fragment counts.
- A node that had just returned missed one probe, and its fragments moved at once, because their debt was as old as the outage.
  A nearly full cluster then refused writes. The timeout now starts when the node is up.

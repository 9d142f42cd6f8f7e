# Backfill: how debt is found, ordered and moved

Figures are from a shared 32-core machine with a load average of 50 to 360, so latencies mean
nothing here. Ages and byte counts do.

## Finding debt without the writer or a stripe index

A node knows only its durable ranges. Options considered for "which ranges should exist":

| Option | Verdict |
|---|---|
| Ask all reverse indexes at every check | Exact, but 256 requests and a scan of every extent every few seconds |
| Have commits notify the segment's owner | A message on the write path |
| Rebuild whatever ten shards hold; ask the indexes only about the rest | Chosen. It sometimes completes an unreferenced write, which is harmless |

The rule needs one guard. If fewer than ten nodes answer, an acknowledged write can be invisible, so
then the whole fragment counts as undecided. A sealed segment stores its ranges for the same reason.

A write in flight is on fewer than ten nodes and may be committed before the indexes answer. That
would be a false report of unavailable data, so the nodes are probed again after the answer.

## Delayed deletions

After a relocation the old fragment is deleted. If the same node later got the same shard index back,
a deletion from a paused former leader could remove a good shard unnoticed. One option was a token from
the listing that the deletion must present, another a layout version stored with each fragment. Both need
state on the storage node. Instead a retired (node, shard index) pair is never used again, so every
deletion is a permanent fact. The price: a 15-node cluster can run out of targets after two
relocations. Then compaction rewrites the segment, which the simulation test
`SegmentWithoutAnAllowedTargetIsRewritten` exercises.

## `backfill wait`

The cheap design compares node incarnations and looks only at pending segments. It says "complete"
for a node that died a second ago and is still up in the map. The command checks every segment
instead; it took 0.1 s on the small test clusters. Under load no check ever finds nothing missing, so each
segment's goal is frozen at its first check.

With 3 of 18 nodes killed, the command took 5.4 s, of which 5 s is the delay before relocation.

## Wrong guesses

- Admission first used the age of the debt. In a 14-node cluster, a node that returns after ten minutes
  turns old unpayable debt into old payable debt, and writers would be refused just as the cluster
  recovers. It now uses the time for which the debt has been payable.
- Segment updates were background proposals. Under load the log refused them with 14 unapplied
  entries, and `gc run` failed. The same refusal would have stopped relocation at peak load.
  They are few and small, so they are foreground now.
- A relocation timer in the leader's memory never fires if leaders change more often than it. With the
  replicated timestamps disabled, the test with a leader crash every 40 s fails.

## Result

`bench backfill --rate 300 --duration 1000`, 18 nodes, default settings, one slow node at a time, 199
client crashes, and one node killed for good at about 420 s:

| Period | Largest debt | Oldest age |
|---|---|---|
| Before the kill | 0.5 MB | 6 s |
| Until its fragments had moved | 140 MB | 138 s |
| Afterwards | 0.4 MB | 7 s |

All 10,729 files verified. This is below peak load, and shorter than the 20 minutes of the full scenario.

## Rules for backups, urgency and waits in 0.6.0

The cluster does not know the references of a backup. In a retained segment, a range counts as the backup's in any of these cases:

- It is sealed, or was found on ten shards.
- It would have 12 shards with the nodes that are silent or lack a disk.

While such a range is unavailable, no location is retired.

| Cause | Urgency rises from 0 to 1 |
|---|---|
| Fewest shards of the segment | From 12 to 10 |
| Time for which backfill has been payable | From 2 to 4 min, the second half of `admission_debt_age_ms` |
| Age of backfill's debt | From 4 to 8 min |

Debt is *payable* while it has ten sources and a target that works. Once debt has been payable for
4 min, writers are delayed by up to 200 ms per write; at 6 min they get `overloaded`. This applies
only to writers that gave up late shards of the partition's segments. Automatic compaction pauses at 45 s.

Each leader waits for its segments that are unsealed, damaged or being repaired, and for those on a node that is silent or whose index differs.
- The command starts again if a node fails or restarts.
- It does not return while data of a file or a retained backup is unavailable. `fsck` names the files.
- Only `fsck` finds a referenced segment that has no record.
- It shortens `relocation_delay_ms` to 5 s, so it starts the replacement of the fragments and voters of a node that is down.
  Repairs that have not begun are dropped when the node returns.

A segment has at most 64 locations. A partition serves 16 waits at once.

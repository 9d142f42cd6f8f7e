# Keeping repair from spreading corruption

## The problem

A model-labelled design review traced this path in the source. A bit flips while a shard waits in a node's memory.
The page checksum is computed later, from that memory, so the shard is wrong and valid. A rebuild decodes from exactly
ten sources and verifies nothing, so each repair that uses the shard adds a wrong one. The scrub checks only page
checksums. At five wrong shards the cell is lost while `status` reports 14.

`ParityScrubTest.RepairsDoNotSpreadAWrongShardBeforeAnyScrub` reproduces it: one wrong data shard, and then the four
parity shards lost and repaired one after another.

## The shard in memory

| Option | Result |
|---|---|
| Compute page checksums on arrival | No extra pass, but a block that shards complete out of order needs checksums to be combined, and the damage stays on disk until a scrub |
| A checksum computed by the handler | Leaves the wait between the frame's check and the handler uncovered, which is longest under load |
| **The client's CRC32C of the shard, carried with the bytes** | Also covers the client's buffer of late shards. One more pass on the client; on the node two for a large shard and five for a small one |

Every copy follows one rule: compute the copy's checksum, then verify the source. Journal records got a checksum of
their own, because a record waits for the previous batch before its batch has one.

## Verifying a rebuild

| Option | Network per rebuilt byte | Weakness |
|---|---|---|
| Ten sources | 10 | Verifies nothing |
| Eleven sources | 11 | The eleventh may have been decoded from the wrong source, and then agrees with it |
| All 13 sources | 13 | Cost |
| **Ten sources and digests of the others** | 10.05 | Errors in different rows of a block can cancel, for about one multiplier in 254 |

The digest is linear over the code's field, so 14 digests are a codeword if the blocks are. With all reachable sources
compared, a rebuild can be wrong only if fewer than ten reachable shards are correct.

With exactly ten sources nothing can be compared, and a node does not know the cell boundaries that the client's checksums
need. Refusing would leave the data one loss from its end to avoid a memory error, so the rebuild goes ahead and is counted.
It overwrites nothing. A wrong source among exactly ten is a fifth fault in one stripe.

## Repairing what the scrub finds

My first plan was to locate the shard that differs from the others, drop its block, and let repair rebuild it. That is
unsafe. If three shards were decoded from a wrong source, which 0.3.0 could do at any time, 13 shards agree on the wrong
value, and the one that differs is the tenth correct one. Dropping it would turn a readable cell into a lost one.
`CorrectShardSurvivesAMajorityThatWasDecodedFromTenSources` builds that state.

Only the client's cell checksums can decide, and compaction already reads with them and tries every ten shards. So a
mismatch drops nothing and requests a rewrite of the segment. That costs a segment's live data per memory error. The
located shard is logged, since it usually names the machine with bad memory, and a rebuild leaves it out.

## Who runs the parity scrub

| Option | Cost |
|---|---|
| One node fetches all shards | 0.93 bytes of network per stored byte |
| The owner's leader compares digests | All digests pass through the Raft loops, which know nothing of disk budgets |
| **The scrubber of one of the segment's nodes compares digests** | 13/14 x 64/4,092 = 1.5% of the stored bytes |

Each node still reads its own blocks, so that its scrub depends on no other node. A pass therefore reads every block twice,
and takes twice as long at the same rate.

## Later work

[Wrong shards of backups](../bugs/wrong-shards-not-corrected.md), and [errors in the client](../bugs/client-memory-errors.md).

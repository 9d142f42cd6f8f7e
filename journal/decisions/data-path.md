# The client's data path

Decisions that were made by reasoning or by simulated tests. Measurements are in `stragglers.md`.

## Checksums inside the shards

Extents could carry a checksum per stripe, but a 100-byte read of a 4 MiB stripe would then fetch all of it, and a
split extent would need new checksums. With a CRC per 4 KiB cell inside the data shards, that read fetches one cell
from one node, and parity protects the checksums. The cost is 40 bytes per small stripe: 0.3% at 13 KB, 40% at 100
bytes. The CRC is seeded with the cell's address, so zeros and misplaced cells fail too.

## One allocation per shard

The first codec returned 14 slices of one buffer. A shard that waits in a paused node's send queue would then have
retained 14 times its size, unseen by any limit that counts queued bytes. Each shard now has its own allocation.

## The chase buffer limits sends, not requests

The first plan was to cancel the oldest late shards when the buffer is full. Cancelling a call frees nothing: its
bytes are already in the connection's queue. So the limit applies before sending, per node, and a switch for
chasing was dropped because there was nothing to switch off.

## Refusing at once, without refusing too long

While fewer than 12 nodes are reachable, writes must fail at once, or N writers that the kernel queues on an inode
take N deadlines. But probes are up to a second apart, so the first write after a cluster restart would fail for no
reason. Waiting for a probe in every write brings the queue back. A refused write therefore triggers the probes and
waits for them until a time that all writers share: 50 ms in every 500 ms.

A probe is an empty shard that passes through the journal. A ping or a query of ranges would call a node with a
stalled disk healthy.

## Placement

Rendezvous hashing with a per-client seed gives a stable node set with no state, and a failure changes one member.
Seeds are reduced to 4,096, because otherwise every client restart adds a node set for ever. Per set, five
simultaneous losses among 600 nodes hit it with probability C(14,5) / C(600,5) = 3e-9, so 4,096 active sets and their
standbys give about 3e-5 (calculated, and before replacements add sets). A slow node is preferred to a third fragment
in one rack: durability before latency.

## Reads of many stripes

A node refuses a request if any byte is missing, and before backfill different stripes lack different shards. One
request for 500 stripes can thus fail on more than four nodes although every stripe is readable. Asking nodes for
their ranges first would cost every read a round; instead a failed batch is split in halves.

A hedged read first asked for 11 sources. With three slow nodes, a test of a partial read waited the full delay,
because two of the 11 were slow as well. A hedge now asks every healthy node; tokens bound the cost.

## Placement and node states in 0.6.0

- Draining and down nodes are used only when there are no others.
- In a cluster of up to 28 nodes, a node with a fourteenth of the free space ranks first. Free space could otherwise end up on too few nodes for a stripe.
- A write has nothing to compare if eight or more of its nodes are silent. It fails, and their requests' timeouts replace the segment.

Switches for slowness are rate-limited, unless three members are *stalled*: slow, with a shard that was overdue for 350 ms.

| Term | Meaning |
|---|---|
| Overdue shard | It is later than its stripe's median latency plus a tolerance of at most 350 ms |
| Slow node | Its shards keep being overdue. New segments avoid it for up to 2 minutes |
| Unreachable node | It gave an error, or was silent until a write's deadline. Only a successful probe ends this state |

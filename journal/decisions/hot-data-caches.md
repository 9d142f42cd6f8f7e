# Caches for hot data

**A design. Nothing of it is implemented or measured.**

## Problem

With [congestion control](read-congestion-control.md), 3,000 reads of one file succeed at the rate of its ten links. For 16 MiB that was 13 s on machines where all links need 0.7 s.
Stored bytes never change and clients verify each cell, so any node can serve a copy.

## Design

The unit is a *block*: an aligned 512 KiB of one fragment. Blocks are addressed by fragment, so a tree of small files that shares segments needs nothing else.

| Step | Rule |
|---|---|
| Detection | A source counts the distinct connections of its deferred reads per block, in a table of 4,096 blocks. Only a saturated node defers, so a cold cluster has no caches |
| Redirection | A ticket for a block with at least 32 waiting readers carries a `cache_count`: a power of two near a 16th of them, at most a tenth of the nodes per shard. It halves after 10 s without tickets |
| Choice | The caches of a fragment are the first `cache_count` storage nodes in rendezvous order of segment, shard and node. A client takes the one at its id modulo the count, and keeps the count for the segment for 10 s. A higher count keeps the earlier caches, and a client needs only ten new connections per segment |
| Request | `ReadFragmentRequest` names the source's node id. The cache's `ReadScheduler` applies as usual. It gives tickets while a fill is pending |
| Fill | One fetch per block and cache, for which concurrent readers wait. Cache `i` fetches from cache `i / 8`, and the first eight from the source, so no node supplies more than eight. Fills bypass the fair queue |
| Open segments | A fill returns the durable ranges of the block with their bytes. A read outside them refills once, and then gets `kRangeMissing` |
| Memory | Least recently used, 5% of the node's memory, and at most 60 s per block. Pending fills count, and a full cache refuses |
| Faults | A cache is the first location of its shard in `BatchRead`, with the source behind it. An error, a wrong checksum or a stall drops the cache for 30 s. None of them reports damage or marks the source |
| Credentials | The cache authorizes `kReadFragment` as the source does. It fills with the node key, so each check that depends on the segment must run on every hit |
| Version | A feature of version 4, because a node of 0.7.0 would ignore the source's id and answer `kRangeMissing` |

## Rejected

- **Clients serve each other.** They accept no connections, and their credentials differ.
- **Caches of decoded stripes.** A client would need one connection instead of ten, but the cache would have to decode and add checksums. It may still be the better design for small files, where handshakes dominate.
- **Additional stored replicas.** They need metadata, repair and reclamation, and arrive after the storm.

## Estimated cost with 3,000 mounts and 600 nodes

With 60 caches per shard, each node sends 50 readers 1.7 MB, and fills add 2%. A fill passes at most two other caches. Metadata is not involved.
Each source still gets 3,000 handshakes and first requests, about 1 s of one core. That alone would miss twice the limit, so the layout's response may have to carry the count.

## Tests that it needs

`ReadStormTest` with 60 nodes, for one file and for 1,400 small ones: caches that are paused, crashed, slow or corrupt; a source that fails during a fill; a map that changes;
a revoked credential; a segment that is reclaimed while cached; one fill per block; and the memory limit.

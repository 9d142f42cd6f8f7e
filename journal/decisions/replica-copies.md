# Copying the replica of a large, busy partition

## The problem

A model-labelled design review suspected that a hot partition never catches up. Reading the code gave five reasons to start again from zero:

1. Any failed request discarded the copied pages.
2. The leader kept a longer log only for a follower that had answered within 300 ms. A follower sends nothing while it flushes the installed snapshot.
3. A follower counted as healthy for 300 ms whenever it reached an earlier commit index, however far behind it still was.
4. Only the leader kept the longer log, so a transfer lost it.
5. That log was at most 256 MiB on any machine.

## Decisions

The leader publishes the lowest index that a responding or catching-up member has, and every member keeps the entries after it, within a budget per node.
A failed page is requested again. If another node leads by then, the old source gets as much time as the copy has taken so far, so a dead source at most doubles the lost time.
Pages are encoded and decoded on worker threads, and the next is fetched while one is written.

Transferring table files was rejected: the replicas of a node share them, and their keys contain a prefix that differs between replicas. Ingesting files
that the receiver builds gains little. A prefix in the middle of a store's keys goes to level 0, as the tool that populates test clusters showed by compacting for minutes.

## Measurement

`tools/measure_large_namespace.py copy --files 45000000 --seconds 270`, with 64 closed-loop appenders on the partition, and the receiver paused for 12 s.
The partition has 2.4 GB of table files. One run each, on a 32-core machine with a load average of 40 to 90 from other work, which was higher for the older binary.

| | Writes/s | Records copied | Nine healthy voters after | Failed writes |
|---|---|---|---|---|
| Before | 4,700 | Not counted | Not within 270 s | 0 |
| After | 8,100 | 5.0 GB, once | 152 s | 0 |

## Left open

A restart of the source or the receiver restarts the copy. The receiver's RocksDB delayed writes once, with 20 files in level 0.

## Checks, resumption and lineages in 0.6.0

A receiver that restarts within 30 s continues from its stored position, if the source still leads.

The source reads each page in ascending and in descending key order. A difference counts as a disk error of the source.

Every member keeps the entries that a catching-up member needs. Beyond `retained_log_bytes` per group, a node keeps up to an eighth of `memory_bytes` of them.

Scans ignore range deletions, because RocksDB 7.8 drops read errors while it applies them. A deleted data id is never used again.

Until a promotion is committed, every quorum includes a quorum of the previous voters. `proto/replication.proto` describes the requests.

`import_group` and `recover_group` start a new *lineage* of a group, with one voter. The controller assigns it beforehand, as 2^34 + 2^16 times the map's version.
Replicas ignore the messages of any lineage below the map's. An interrupted command therefore stops the old lineage, and a superseded one fails.

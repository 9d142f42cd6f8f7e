# The block cache follows the live data

In a 30-minute soak, the nodes' memory never levelled off. Gauges showed that only RocksDB's block cache grew, by
1 MB a minute and node, although each store held a few megabytes at most. Every checkpoint of a storage node writes a
table file, the next one reads the partial blocks in it, and a compaction then deletes it. RocksDB 7.8 leaves a deleted
file's blocks in the cache until newer ones evict them, so any fixed capacity fills with dead blocks.

| Option | Why not |
|---|---|
| A smaller fixed capacity | A metadata node with millions of files needs the 256 MiB |
| Erase a deleted file's blocks | The cache keys are not part of the public interface |
| No caching for the storage index | Metadata stores have the same growth, more slowly |
| **Capacity of 8 times the live table files, from 4 to 256 MiB** | Chosen. Dead blocks are the least recently used, so they go first |

The factor leaves room for decompression. It was not tuned. None of the other options was measured.

| `bench soak --rate 300`, MB in 18 nodes, minute | 6 | 12 | 18 | 24 | 30 |
|---|---|---|---|---|---|
| Block cache before | 107 | 241 | 354 | 466 | 581 |
| Block cache after (peak of 3 minutes) | 84 | 105 | 101 | 102 | 89 |
| Resident memory before | 1,224 | 1,328 | 1,451 | 1,570 | 1,699 |
| Resident memory after (peak of 3 minutes) | 1,117 | 1,204 | 1,202 | 1,225 | 1,228 |

A second soak, after unrelated changes to the write and read paths and to the nodes' threads, had the same block cache.
Its resident memory was higher and took longer to level off: 1,294, 1,390, 1,478, 1,510 and 1,523 MB. That difference
was not profiled.

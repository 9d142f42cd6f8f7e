# The stored size of metadata

## Problem

Each write is one extent, and a file was merged only after 16 extents below 64 KiB. The night's caches have 4 to 16 writes, so almost none qualified.
The budget is 90 to 200 GB on each of 72 metadata nodes, for 5 PB.

## Options

| Option | Result |
|---|---|
| One extent for a run of stripes | Rejected. A client interleaves the stripes of its files in one segment, so runs are rare |
| A hint after 4 small extents | Rejected. It would rewrite 38% of all new data within a minute, at the night's peak, scratch included |
| A hint with a longer delay | Rejected. Every pass would list the hints of 12 hours |
| A cursor over the inodes, which merges each file once at the age of 12 hours | Chosen. It stores one integer per partition, and also reaches the files of earlier releases |
| Zstandard for RocksDB's last level | Chosen. The other levels keep LZ4, so flushes cost the same |

## Measurements

One run per program, with 14 local nodes and 2 partitions:

```sh
quorumfs cluster up DIR --nodes 14 --mounts 0 --partitions 2 \
  --set maintenance.sweep_period_ms=240000 --set maintenance.reclamation_interval_ms=2000
quorumfs bench night --rate 1500 --clients 16 --duration 60 --scratch-fraction 0 --manifest FILE --verify-later
quorumfs fsck --json
```

Files had a mean of 370 KB. The bytes per record come from writing the nodes' rows into one table file with a filter. An extent includes its row in the reverse index.

| Change | Data per extent | Per file | Per extent | Extrapolated per metadata node, for 5 PB |
|---|---|---|---|---|
| None | 48 KB | 70 B | 36 B | 590 GB |
| Zstandard alone | 48 KB | 53 B | 24 B | 410 GB |
| Merging alone | 275 KB | 71 B | 40 B | 210 GB |
| Both | 275 KB | 53 B | 28 B | 155 GB |

## Costs

The run rewrote 0.64 bytes per surviving byte, once. A retained backup keeps the old copies until it expires.
The effect of Zstandard on the time of a cache miss, and that of merging on write latency, were not measured.

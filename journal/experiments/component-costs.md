# Measured costs of the components, up to 0.5.0

These measurements were in the design pages of the manual. They predate 0.6.0, and each names its command.

## A hung disk

`tools/measure_hung_disk.py` sends 3,500 shard writes/s and 500 reads/s to a node with 12 disks, and freezes the file system of one.
These are the p99 latencies of the other 11, which share one ext4, in three alternating pairs of runs on an idle 32-core AMD EPYC VM:

| Operation | All working, ms | One frozen, ms | Median ratio |
|---|---|---|---|
| Write | 1.67, 1.61, 1.70 | 1.68, 1.49, 2.37 | 1.01 |
| Read | 1.11, 1.09, 1.24 | 1.23, 1.01, 1.41 | 1.11 |

## Rebalancing

`tools/measure_rebalancing.py` adds 6 nodes to 18 under 500 writes/s. They then move about 65 MB/s. These are three alternating runs on an idle 32-core AMD EPYC VM:

| All 24 nodes store on | Write p99 without rebalancing, ms | With it, ms | Ratio of medians |
|---|---|---|---|
| tmpfs (`TMPDIR=/dev/shm`) | 3.76, 3.34, 3.14 | 3.57, 3.46, 3.28 | 1.03 |
| One shared disk, measured only with copies in pieces of 1 MiB | 8.64, 5.50, 6.37 | 9.47, 11.58, 12.48 | 1.82 |

Nodes with disks of their own have not been measured.

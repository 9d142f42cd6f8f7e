# One tree copy for `put`, `get` and the restore of a path

Undoing one mistaken `rm -rf` needed `admin restore`, which discards every later change of every show. Separately,
`put -r` and `get -r` could not migrate data: they dropped owners, times, attributes and hard links, and wrote holes
as zeros. Each of the two commands had its own traversal and its own chunk pipeline, and a third was about to be added.

## How restored files get their data

These options were weighed by reading the code, not measured.

| Option | Verdict |
|---|---|
| Put the backup's inode records back | Old handles would work again, which breaks P3 |
| New inodes that refer to the old extents | No data moves. But reclamation relies on the references of a closed segment only disappearing, so a mark that overlaps the restore could delete restored data. It needs a new protocol between all partitions |
| **Read the old extents and write new files** | Chosen. It is an ordinary client, so it can corrupt nothing, and an ended retention gives an error. It costs the time and the space of a copy |

Layouts come from the live segment table, so fragments that have moved need no handling.

## Reading the backup

A backup of five billion files does not fit into memory, and one pass over it per directory level would be slow. Its
pages are sorted by key within a partition. So the pass that verifies the checksums also records each page's first key
and offset, and a `GroupStore` over that index serves the partition's own query functions, extent layers included.

A backup is one instant, but that instant can lie inside a rename between partitions. A full restore finishes such
transactions by itself; a reader of the file must do it too. With that step removed,
`test_file_that_was_being_renamed_is_restored_once` failed on its first run. Entries of decided transactions are
now applied in memory, unless their branch has finished, because a later change of the same name may follow it.

The copy is made under a temporary name and renamed, so that a job never starts on half a show.

## Cost

Seconds, in 3 alternating runs, each release on its own 14 local nodes, on a 32-core machine with a load average of up
to 49. The new binary also had other changes.

| | 0.3.0 | Shared copy |
|---|---|---|
| `put -r`, 5,000 files of 13 KB | 1.38, 1.32, 1.57 | 1.97, 1.95, 1.87 |
| `get -r` of them | 1.03, 1.08, 1.12 | 1.42, 1.49, 1.16 |
| `admin restore-path` of them | | 1.94, 1.87, 1.95 |
| `put`, 256 MiB | 0.58, 0.58, 0.55 | 0.56, 0.58, 0.47 |
| `get`, 256 MiB | 0.47, 0.53, 0.69 | 0.37, 0.46, 0.40 |

A small file now takes a third log entry, which sets its times, and `get -r` asks for its attribute names. Times in the
write's commit would save the first, but would change the record of the main job's path for the sake of a migration tool.

The nodes' cost turned out to be mostly per batch of entries. With three steps per file, 128 files in progress give smaller batches than with two.
These are four alternating runs of the same upload, at a load average of 35 to 50:

| `put -r` | Files in progress | Seconds | Nodes' CPU seconds |
|---|---|---|---|
| 0.3.0 | 128 | 1.19, 1.29, 1.42, 1.51 | 4.3 to 5.3 |
| With times | 128 | 1.87, 2.09, 3.04, 5.11 | 6.8 to 8.5 |
| With times | 256 | 1.49, 1.60, 1.67, 1.86 | 4.8 to 6.1 |
| **With times** | **512** | 1.12, 1.23, 1.39, 1.57 | 3.6 to 4.5 |

512 is now the default of `put`. The third entry remains, and 0.3.0 would probably gain from 512 too.

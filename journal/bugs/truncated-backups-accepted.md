# `admin restore` accepted the worst truncated backups

Found by a model that reviewed the fix of [scans-omitted-records.md](scans-omitted-records.md).

## Symptom

A backup without any inode, segment or reference was reported as intact. So was one without any number of directory entries.

## Cause

The check compared three tables with their counters, and took an absent counter for 0. The header sorts after the inodes, so a scan
that ends early loses both.

## Fix

Every table is compared with rows elsewhere in the key space.

| Rows | Evidence |
|---|---|
| Entries | The sizes of the directories, and the sum of all link counts |
| Extents and references | The header's counter, and each other |
| Inodes | The header's counter, and the highest id that an entry of any partition names |
| The root, which has no counter | Any entry or linked inode |
| Segments | The counter, the references of all partitions, and the indexes of fragments and pending segments |
| Extended attributes | The counts in the inodes |
| Transactions, garbage ranges, retained files | The header's counters |
| The header | Any other namespace row |

Sums of key checksums replace a join, so memory grows only with the number of segments. `fsck`'s join needs memory per inode, and
reports transactions in flight.

## Intact backups that look incomplete

- A transaction in flight makes links and entries differ by 1. The comparisons within a partition stay exact.
- A lossy recovery leaves entries without inodes, references without segments and, up to 0.5.0, wrong directory sizes. After a fence, a
  missing segment must therefore be newer than the fence or unallocated, and a deficit of entries must also show in the link counts.
- A new partition has no header. With one partition, a scan that fails at the first row gives the same file, except for the log index.
  That was 4 or 5 in a new cluster of 0.5.0; the limit is 32. This is the only heuristic.
  From feature version 2 on, the first leader raises the format version, which writes the header.
- A first version required a segment table header for every lowercase tag. It refused each second backup, because of the first one's retention scope.

Missing sessions, locks, claims, hints, mark requests and branch records are not detected by themselves (`backup-check-misses-rows`), and no fix was built.
By reading, none is possible: such rows expire or are erased without a counter, so a released backup that lacks them looks like one that was taken just after their end.
The check only reads the backup, and costs the cluster nothing.

## Tests

`backup_completeness_test.cpp` removes every run of rows from a backup after each step of each kind of transaction.
`test_truncated_backups.py` uses the released backups. 25 further backups that 0.5.0 took during renames, links and appends all passed.

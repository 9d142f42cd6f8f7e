# Snapshot diffs and mirrors

## Problem

File data had no second copy. A walk finds changes at 1,600 files/s through a mount, which is 36 days for 5 billion files.
The index of preserved rows names the changed inodes, but a file's inode had no reference to its names.

## From an inode to its paths

| Option | Verdict |
|---|---|
| A reverse index of entries | Not built. It doubles the rows of each name |
| One directory id per file | Not built. Each change of a file with two links would walk the volume |
| One directory id per link, up to 32 | Chosen. Other files, and those of earlier releases, cost one walk |

`partition_benchmark --files 200000 --volume` gave these table bytes. The volume's id is part of the growth.

| | Empty file | File with four extents |
|---|---|---|
| Format version 1 | 44.6 | 237.8 |
| The whole directory id | 48.2 | 245.4 (1.032 times) |
| Only the counter of a local directory | 47.1 (1.056 times) | 243.5 (1.024 times) |

The plan was to list each changed directory in both snapshots. The partition instead scans the versions once, and returns only the
entries that differ or that name a requested inode. For 100 changes, that takes 0.09 s among 1,000 directories of 1,000 files, and
0.85 s in one directory of a million. An index row for each new entry would remove that scan, but would cost every creation.

## The mirror's targets

The local destination of `get` was not reused. Its temporary files would remain after a kill, it does not sync new files, and it follows
symlinks in directories that the source's users own. A mirror opens each component without following links, and syncs each file.
`syncfs` was not tried, because it also waits for unrelated writers.

A volume target confirms its lock before each change. Without that, a run that continued after a pause failed the simulation.

## Wrong guesses

An independent tester found these in the first version.

| Guess | Failure | Fix |
|---|---|---|
| Only metadata can be refused permanently | A sparse file of 32 TiB stopped a mirror to ext4 for ever, because each run must finish the same snapshot | Report the file, and finish the run |
| An inode that two snapshots show stays in both | An unlinked file is visible until its retention ends, so a diff gave `not_found` at random | Compare extents only if both sides have a link |
| `restore --resume` may accept any existing path | It replaced newer live files | Require the hold of an unfinished restore |

A full target still stops a mirror until it is enlarged.

## Do the tests fail?

| Temporary defect | Failed simulations |
|---|---|
| No confirmation of the lock | 1 of 6 |
| A repeated run starts again at the staging | 2 of 6 |
| An interrupted run is not finished first | 2 of 6 |
| Holes are not cleared | 4 of 6 |
| Further hard links are not created | 3 of 6 |
| No index row for an entry with an older stamp than its directory | 0 of 6 at first |

The last defect stayed hidden even from dense renames across the cut: the moved file's directory id led the diff to the same directory.
It shows only if the file's own change is late too. A test of that case fails with 5 of 6 seeds.

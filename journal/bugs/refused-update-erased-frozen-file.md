# A refused `O_RDWR` made programs erase a frozen file

**Found by** a model that ran 23 programs in a write-once tree of 0.7.0. Each added a record to one file three times.

| Result | 0.7.0 | Now |
|---|---|---|
| Only the last record remains, without an error: `zipfile`, Pillow's TIFF writer, `fopen` `r+` then `w+`, `fstream` | 4 | 0 |
| A run fails | 16 | 0 |
| All records remain | 3 | 23 |

**Cause.** [The fix for discarded stores](discarded-stores-to-frozen-file.md) refused `O_RDWR`, but accepted `O_TRUNC`. These programs take any failure of the first for an absent file. A local immutable file refuses both.

**Fix.** An open for writing starts a generation with the same contents; [the design](../../docs/design/immutable-files.md#updates) has the steps.
Where the open still fails, as before the finalization, the mount also refuses that process's truncating open.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Readers of the frozen contents | Unfreezing in place. They have no watch, so their pages would be wrong. `ESTALE` for overwritten ranges would break P3 and end mappings with `SIGBUS` | They keep their generation |
| When | At the first write. Two descriptors on two mounts would then have to follow each other into the new generation, with their pages and locks | At the open |
| Which generation keeps the extent rows | The old one, as after `O_TRUNC`. Snapshots would preserve every row, and a mirror would copy an unchanged file | The new one. The copy is deleted after about 9 s without readers |
| Sharing the rows until a write | Each overwrite, truncation and deletion would first copy rows for a chain of generations, without a bound | A copy in batches of 512 |
| Skipping the copy without readers | A claim arrives up to 2 s after its open | Always copy |
| Which request changes the cluster | The first OPEN. Samba's open through `/proc/self/fd` would change the generation and still fail. The first LOOKUP would have to infer the flags and the permission | The LOOKUP of the repetition |
| Freezing an updated file again | A log beside the frames would copy all its extents and change its inode number at every line, and `tail -f` would stop each time | Only an unchanged generation freezes again, so `touch` does not end the caching |
| The same inode number for the new generation | Programs that compare `fstat` with `stat` would take old contents for current | Another number |

## Mistakes

`test_write_once_histories.py` found these in the first version:

- The repeated lookup recognized its call by the entry. After a rename and a replacement, the open gave `ESTALE`. It now compares the system call, which each lookup of a frozen file reads anyway.
- The registration ended 10 s after that lookup. On a hard mount in an outage, the file froze again before the OPEN.
- An update that lost its file to a rename made another thread's render give `EPERM`. Errors that an ordinary file has too now affect only their own thread.

One run also gave `ENOENT` for a `link` through an outage. By reading, that is older: if the query for an ended generation's link count timed out, GETATTR reported 0. It now fails, or is repeated. No test forces that timing.

## Cost

With 3,000 mounts and 5 billion files, nothing is added for a file that is only rendered and read: no row, field or request.
An update of a frozen file takes two more lookups and three log entries: the unfreezing, the registration and its end. It writes and later erases two rows per extent.
Each further 512 extents take one more entry: by calculation, 49 in all for 100 GiB in stripes of 4 MiB. The caller holds its directory's lock in the kernel for that time.

A program that opens with `O_RDWR` only to read, as SQLite does by default, pays that for each open that overlaps no other, and reads without the page cache. In 0.7.0 it fell back to `O_RDONLY`.
If 3,000 machines do so at once, they share one generation, and each costs its leader three entries.

## Limits

- The gateways open without a lookup, so they [still refuse](frozen-files-through-gateways.md) both the update and the truncation.
- The kernel repeats an open once. If another cause has used that repetition, the open gives `ESTALE`, and the thread's truncation is refused.
- A fallback in another process is not recognized. It matters only where the update fails.

## Tests

`test_frozen_file_updates.py` has the 23 programs. `UpdatesKeepAllRecordsAndFrozenGenerationsNeverChange` runs copies of two batches under faults.
`test_write_once_histories.py` and the history checker overlap updates with renders, renames and deletions.
On nodes of 0.7.0, a mount of 0.7.0 lost a zip member, and the changelog's `find` listed that file. After a takeover by this version, the same append gave `EPERM` and kept the member.

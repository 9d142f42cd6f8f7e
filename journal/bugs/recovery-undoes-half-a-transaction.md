# `admin recover` undid one half of a transaction

## Symptom

Found by a model testing the operator's procedures, after the loss of 5 voters and a recovery from 4 that lagged.

| Undone half | Result |
|---|---|
| A new directory's inode | Its name could never be deleted or used again |
| A rename's removal of the old name | Two names and one link. Removing either deletes the file, with its later writes |
| A rename's new name | The file has no name |

## Cause

A recovery rolls back one partition. The others keep no record of finished transactions, so nothing can undo or repeat them.

## Fix

The removal of a name no longer needs its inode, so `quorumfs rm` deletes a dangling entry.

A first version of the repair only raised link counts, after three scans of the running cluster had agreed. It could not lower a count or remove an entry,
because a wrong scan would then have deleted a file. It [miscounted beside renames](link-counts-beside-renames.md), and a removal before it still deleted the file.

Now no existing name changes between a recovery and the end of its repair, so the scan is exact, and the repair corrects everything that it finds:

| Found | Decision |
|---|---|
| A file with two names | It keeps both. Nothing records which is the newer |
| An inode without a name | It gets one in `/lost+found.ID`. The old name is stored nowhere. An undone deletion looks the same as an undone new name, so a deleted file can appear there; deleting it instead could destroy the only copy |
| A directory with two names | It keeps one that is reachable from the root, preferably in its recorded parent. A first version ignored reachability: a model testing the repair found that it removed the only path if the old parent was an orphan |
| A name of a deleted file that is retained for its readers | The name is removed |
| A name of a lost inode | It stays, so that `fsck` reports the loss |

The root's partition creates the directory itself. An ordinary `mkdir` is refused on nearly full metadata disks, which no removal could then relieve. Its name has the
repair's id, because any user can create `/lost+found`.

`--skip-repair` exists because a partition without a replica or a backup would otherwise block the removals in all others for ever. Backups are refused meanwhile, because their restore
would allow removals with the wrong counts.

A partition that has no leader during the recovery learns of the refusal only from the cluster map. By reading, a leader that it elects with an older map can still remove a name
in one of its own directories. The recovery has not returned that name, so the removal has the result that the acknowledged history requires.

## Tests

`test_recovery_inconsistencies.py`.

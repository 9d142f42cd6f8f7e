# The recreation of an unlinked frozen file made replicas diverge

Found by a model reviewing the design, and reproduced by another: 200 truncations beside an unlink left 43 uncounted rows, and `admin backup` failed from then on.

## Cause

The owner of an unlinked temporary file may still change it, so it could recreate it. That file is itself retained, under its old generation, and the copy of that generation replaced it in the index in memory.
A restarted replica indexed both rows, and later deleted a file that the others kept. A link of such an `O_TMPFILE` inode would have aborted every replica, also at replay.

## Fix

- From version 3 on, the recreation of a file without links gives `file_gone`.
- Before that, the leader refuses it, and holds it back while an unlink that keeps the file is in progress.
- An entry that is in the log already applies as in 0.6.0, and the index is then rebuilt from the store. So it equals that of a restart, and nothing aborts.
- The command that activates version 3 deletes the files that only some replicas have kept, counts the rows again, and stamps the usage rows alike.
  They are recognized without a clock: unlinked, owned, unclaimed, empty, and of a later generation than the first.

## Tests

`UnlinkedRecreationTest`. A real cluster that 0.6.0 had damaged was also upgraded node by node. Its replicas still differed then, and a backup failed in one of two runs. After the finalization all nine were equal, and the backup succeeded.

## Cost

At the finalization, an empty, recreated temporary file that was opened and unlinked within the last 2 s, before its claim has arrived, is deleted too.

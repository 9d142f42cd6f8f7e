# `unpublish` left an empty listing for a process that had entered before `publish`

**Found by** a model testing volumes.

**How it showed.** If its mount had not used the directory since the publication, the process got an empty listing and `ENOENT` instead of `ESTALE`.

**Cause.** The inode was deleted, so nothing said that it had been published.

**Fix.** From version 3, the removal of a published directory leaves a key without a value. A lookup or listing of an absent directory reads it.
`ESTALE` for every directory that another client has removed would fail concurrent runs of `rm -rf` and `find`, which ignore only `ENOENT`.

**Cost.** A key of 9 bytes per unpublished directory, for ever. No timeout would be safe, because a process can stay in a directory for any time.

**Test.** `test_process_that_entered_before_publish_gets_estale`.

# One entry stopped a mirror for ever

Found by a model reviewing the design, and reproduced by another, and by models testing mirrors.

## Symptom

A lost entry or lost data, a default ACL on XFS, a refused `chown`, a hard link in an unsearchable directory, a write-once target or a full target failed every later run.

## Cause

Each run had to finish the recorded snapshot, which never changes. A step's success was the only evidence that the target was right.

## Fix

The steps of the diff now only save copying. A comparison of the target with the snapshot follows, copies what differs, and reports each failure without stopping. The state then advances. An inode whose update has failed stays recorded as stale, because its size and mtime can hide that. A replaced file stays until its successor is complete. A target that is too full for the state first loses what the source no longer has.

## Rejected and wrong

- A list of omitted paths in the state: moves invalidate it, and it cannot find what 0.6.0 has left wrong.
- Continuing by itself after the source's snapshot is lost: after a restore, that would delete the only newer copy. It needs `--copy-all`.
- A failing test was first blamed on the new code. A leader change had restarted the killed run's lock timeout, as in 0.6.0; a run now waits 30 s for the lock.

## Tests

`test_mirror_failures.py`

## Cost

Each run reads the metadata of both trees. `--trust-target` keeps the cost proportional to the changes. An interrupted update in place is followed by a whole copy of that file.

# One unreadable fragment file stopped its disk's other work

Found by a model testing storage and repair.

## Symptom

With one corrupt inode, all 47 fragments of a node counted as missing, none was ever deleted, and no scrub pass ended.

## Cause

The first error ended each batch of length checks and of removals.

## Fix

Both handle errors per file. The fragment is reported as unanswered, so it is relocated. A file that cannot be removed
is logged, and tried again in each scrub pass.

## Tests

`DamageDetectionTest.InaccessibleFileStopsNoQueryWriteDeletionOrScrub`.

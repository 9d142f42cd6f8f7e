# `admin recover` beside renames leaves wrong link counts (open)

Found by a model that tested the correction of link counts.

## How it showed

Files that lacked 2 links were renamed during the command, which added 1. A repetition on the idle cluster reported the other as added, but changed nothing, for 33 and 27 of 48 files. In the same runs, 3 and 1 of 48 intact files got a link too many, and accepted writes after their removal. That effect is new with the correction.

## Cause

A scan can miss a moving name or count it twice. The repetition uses the first command's session and `link_index`, and gets the stored result.

## Fix

None was tried. The sequence could be derived from the expected link count, and the scan needs one instant.

## Rejected or failed

A test of a removal before the repetition was dropped: with 10 of 27 nodes running, repeated `backfill wait --timeout 3` did not let the removal succeed within 180 s in 7 of 8 runs. The cause is unknown. The eighth run showed the deletion.

## Test

None yet.

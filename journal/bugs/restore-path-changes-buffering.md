# `admin restore-path` made unbuffered logs buffered

## Symptom

Found by a model testing the operator's tools. A restored directory below a buffered one had `quorumfs.buffered=1`, and a crash of
the mount lost 17 of 20 successful writes.

## Cause

The copy did not set the flag, so each new inode inherited it from the destination.

## Fix

`restore-path` sets it together with the other attributes. `put -r` still inherits it, because local files have none.

## Test

`test_copy_keeps_buffering_instead_of_inheriting_it`.

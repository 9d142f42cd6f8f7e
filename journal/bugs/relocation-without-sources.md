# Fragments were relocated while nothing could be copied

Found by a model testing the core, by reading.

## Symptom

If nodes started gradually after a long outage, fragments got new locations on the first nodes that were up, and were
copied there after their own nodes had returned.

## Cause

A dead node's fragment moved at once, even without any recoverable range.

## Fix

It stays while the nodes that may return could make a range recoverable.

## Tests

`BackupRepairTest.UnsealedSegmentStaysOnItsNodesWhileAllAreDead`.

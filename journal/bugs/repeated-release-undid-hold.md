# A repeated release undid a later hold

Found by a model reviewing the design, and reproduced by another.

## Symptom

After a failover, the client's retry removed the hold that another client had added meanwhile. The snapshot could be deleted.

## Cause

Holds, releases and changes of the schedule stored no request id.

## Fix

From cluster version 3, a volume's list has its last 1,024 such ids.

## Tests

`RepeatedReleaseKeepsALaterHold`

## Cost

Up to 8 KiB per volume.

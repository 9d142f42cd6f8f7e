# A repeated conversion changed another volume's snapshot

Found by a model testing volumes and mirrors.

## Symptom

After an interrupted inner conversion and a finished outer one, the root volume accepted a snapshot. The repetition then took its inodes.

## Cause

The outer conversion changed the inner record's parent, on which the refusal of snapshots relies. A repetition skipped the check for snapshots.

## Fix

A conversion refuses a tree with a converting volume. In each pass, it also checks that every volume from which it takes inodes has no snapshots, which covers the states that 0.6.0 has left.

## Tests

`ConversionRefusesATreeWithAnUnfinishedVolume`, `RepeatedConversionTakesNoInodeFromASnapshot`

## Cost

One query per pass. The checks are in the client, so they work before the finalization, but not for the command of 0.6.0.

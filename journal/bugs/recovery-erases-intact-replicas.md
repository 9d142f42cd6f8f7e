# `admin recover` erased intact replicas before they had a copy

## Symptom

Found by a model testing the operator's tools. With 3 members lost and 6 restarted, the loss of the recovery's source during the
copy lost 40 of 40 backfilled files.

## Cause

The first message of a higher lineage replaced a replica with an empty one and erased its records. The group had one copy until
the first snapshot ended.

## Fix

The empty replica's descriptor contains the superseded one. The descriptor write that installs a snapshot drops it, and until then
`admin recover` can continue from it. A node holds two copies of the partition meanwhile, as during any snapshot installation.

## Failed attempts and alternatives

Keeping matching logs would avoid the copy, but the new lineage's first term can equal a term that a lost member used with other
entries, and it does not cover a restore. It was not built.

## Test

`DurabilityTest.SupersededReplicaSurvivesLossOfTwoRecoverySourcesAndARestart`.

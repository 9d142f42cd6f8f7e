# A short network outage lost a deleted open file

Found by a model that checked recorded histories.

## Symptom

A reader's packets were dropped for 2 to 2.8 s, from 1.7 s after its open. The file, which had been deleted, gave `file_gone` in 17 of 22 trials. 3 s are promised.

## Cause

The retention of 5 s equalled the delay of the first claim plus the outage. It left no time for TCP's next retransmission. The claim timeout of 90 s had the same mistake.

## Fix

Both have a margin of 3 s. Space is freed that much later.

## Failed attempts

Two simulated tests passed without the fix, because the simulator's retransmissions have no backoff. So did the first real test: it dropped the packets of only half of the nodes.

## Test

`test_deleted_file_survives_an_outage_just_before_its_first_claim`. The outage of 60 s has no test in the suite; a model testing the fix ran it 12 times without a failure.

# A failed link count repair stalled, exited with 0 and could not be repeated

## Symptom

Found by a model testing the repair with 4 metadata nodes. `admin recover` took 74 s for 4 surplus names, corrected none, and exited with 0.

## Cause

Each correction retried for 15 s against a read-only partition. Every failure was only a warning, because the command did not tell it apart from another
partition that awaited its recovery. A repetition was refused with "needs no recovery".

## Fix

The repair sends no change to read-only partitions, and its failure fails the command. A first version also failed for their lost inodes, which need no correction.
For a working partition that was once recovered or restored, the command
runs only the repair. Link indexes now descend: otherwise a repetition would get the session's stored result for a link that it has not added.

While another partition cannot elect a leader, the command names it and still exits with 0, so that a script which recovers each partition in turn continues.
If that partition returns without a recovery, only a repetition corrects the counts.

The finder's script treats exit status 1 as a set-up error. An adapted copy accepts it, and repeats the command after new nodes have joined.

The link indexes were [later replaced](link-counts-beside-renames.md) by absolute counts, and no partition is corrected while any is read-only.

## Test

`test_read_only_recovery_fails_and_its_repetition_corrects_link_counts`.

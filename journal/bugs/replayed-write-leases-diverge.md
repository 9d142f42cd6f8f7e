# Replicas diverged in the replay of write leases

Found before release 0.6.0, by one model that tested the upgrade and by another that read the removal of write leases.

## Symptom

A write lease holder of 0.5.0 had crashed before the upgrade. Afterwards `admin verify-replicas` reported differences
in 3 of 4 partitions, and `admin backup` failed with `corruption`. No file was wrong.

## Cause

The removal kept the replay of what the migration reads, and dropped what only holders read: the records of ended leases,
`grant_log_index` and `session_epoch` of live ones, and the attributes with `write_lease_id` in session results and
transaction steps. A replica that had flushed under 0.5.0 has those bytes. One that replayed its log lacked them.

No test saw it. `ReleasedLogTest` generated no write lease command and skipped the session rows. The compatibility tests
never compared replicas, and the archive `0.5.0-leases` passes that comparison even without the fix.

## Options

| Option | Outcome |
|---|---|
| Erase ended leases at the first command of 0.6.0 | Live leases, sessions and transaction records still differ |
| Omit those rows from the digest | Hides the loss of sessions and transactions in a truncated copy |
| Replay as 0.5.0 did | Chosen. It restores about 90 lines |

## Tests

`LogsWithLeasesGiveTheReleasedState` checksums every result, and every row after each step. Its expected values come from
the same source file, compiled against the libraries of `77e9cc0`. To locate a mismatch, print the argument of
`add_to_checksum` in both builds and compare the output. The test failed under each of 12 planted deviations, among them each
restored field of the records, and an ignored read lease on a file.

The first mismatch after the fix was blamed on a changed `kConflict` message. That was wrong: such a result is never stored.
The generator had leased one inode both as a file and as a directory, which no leader does.

In the archive `0.5.0-partly-flushed`, only the nodes of partition 0 have flushed. It fails without the fix.

## Limit

Sessions store error messages, so the message of a stored result is part of the replicated logic. A comparison of the
string literals of 0.3.0, 0.4.0 and 0.5.0 with today's found one such change: 0.4.0 reworded the `kFileGone` of a write to a
file that a rename has replaced. A `CommitWrite` entry does not name its release, so a replay cannot select the wording.
After an upgrade from 0.3.0, that session's row can differ until it expires, about 15 minutes later. This was not reproduced on a cluster.
`ReplayedWriteToAReplacedFileHasTheErrorOfRelease03` shows the other wording, and is expected to fail.

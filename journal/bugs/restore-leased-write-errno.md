# After a restore, a leased write to a discarded file gave `ETIMEDOUT`

## Symptom

Found by a model running a studio's workloads. The first append after the restore gave `ETIMEDOUT`, and only later ones `ESTALE`.

## Cause

The restored partition had no record of the lease, so it could not report a final size, and the client called the write unknown.

## Fix

The response also says that the inode is absent, and the write fails with `file_gone`. For a file that the backup has, that append
is still unknown, although it is never applied.

## Failed attempts and alternatives

The original script and three versions of the test passed without this fix. Timing was the wrong guess: a backup now stops lease grants
for 10 s, so their writers had no lease. The test restarts the leaders, and an adapted copy of the script waits 11 s.

## Test

`test_leased_append_to_a_file_that_a_restore_discarded_gives_estale`.

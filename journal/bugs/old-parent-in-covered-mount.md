# One old `..` in a covered mount, not diagnosed

`test_parent_in_a_hidden_mount_follows_a_move[covered-True]` failed once on `4bba08a`, at a load average
of about 100. After another mount had moved the directory, `..` led to the old parent instead of giving
`ENOTCONN`. The test took 0.5 s, so it failed in one of its first calls, and not after the 2 s for which
a caller waits for a relocation.

The likeliest cause is the known issue `directory-cache-after-pause`: the kernel starts the 20 ms of a
directory's attributes when the caller next runs, so a caller that was not scheduled skips the GETATTR.
That is a guess. Twelve repetitions passed. So did 56 moves with 30 calls each, 20 of them with six busy
processes on the caller's core. The test is unchanged.

A later loop of 238 moves, with six busy processes on the caller's core, did not repeat it either.

# An asynchronous write was given the flags of another call

**Found by** a model testing the clients, in three forms.

| How it showed | Cause | Fix |
|---|---|---|
| An AIO overwrite was appended, if its thread next appended the same bytes with `RWF_APPEND` | Equal bytes attributed the request to the thread's current call | An append blocks its thread, so it cannot be followed by more bytes than it has left. The mount drains the kernel's queue and checks that |
| About 1 in 5,000 AIO writes with `O_APPEND` overwrote another mount's record, beside a `stat` loop | A thread in `io_getevents` was taken as proof of `RWF_NOAPPEND`. But an append does not block either, if a reply raises `i_size` between `generic_write_checks` and `fuse_direct_IO` | The mount records the sizes that the kernel can have. A request with `O_APPEND` at one of them is an append. |
| With a reused buffer, a finished io_uring entry turned an overwrite into an append, or the reverse | The [first fix for io_uring](bug-io-uring-appends-and-offsets.md) assumed that an entry with the request's offset was the right one, and accepted an append at any offset | An append must be at one of those sizes. If both kinds of entry still match, the write succeeds at the true end of the file, and is refused with `EOPNOTSUPP` elsewhere |

**Cost.** An AIO write with `RWF_NOAPPEND` at exactly a size that the file had since this mount last extended it is now appended. That was chosen over losing plain appends.

**What remains.** In the second race, an AIO write with `RWF_APPEND` still overwrites. Refusing such a request on a descriptor that had used the flag was built and removed:
the history checker's plain AIO overwrites at an earlier size of the file got the refusal too.

**Tests.** `test_overwrite_in_progress_is_not_taken_for_an_append_of_the_same_bytes`, `test_aio_appends_beside_stat_calls_overwrite_nothing` and
`test_finished_io_uring_entry_does_not_misdirect_a_write_of_the_same_buffer` in `tests/cluster/test_asynchronous_io.py`.

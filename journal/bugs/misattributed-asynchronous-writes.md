# An asynchronous write was given the flags of another call

**Found by** a model testing the clients, in three forms.

| How it showed | Cause | Fix |
|---|---|---|
| An AIO overwrite was appended, if its thread next appended the same bytes with `RWF_APPEND` | Equal bytes attributed the request to the thread's current call | An append blocks its thread, so it cannot be followed by more bytes than it has left. The mount drains the kernel's queue and checks that |
| About 1 in 5,000 AIO writes with `O_APPEND` overwrote another mount's record, beside a `stat` loop | A thread in `io_getevents` was taken as proof of `RWF_NOAPPEND`. But an append does not block either, if a reply raises `i_size` between `generic_write_checks` and `fuse_direct_IO` | The mount records the sizes that the kernel can have. A request with `O_APPEND` at one of them is an append. |
| With a reused buffer, a finished io_uring entry turned an overwrite into an append, or the reverse | The [first fix for io_uring](io-uring-appends-and-offsets.md) assumed that an entry with the request's offset was the right one, and accepted an append at any offset | An append must be at one of those sizes. If both kinds of entry still match, the write succeeds at the true end of the file, and is refused with `EOPNOTSUPP` elsewhere |

That left two wrong offsets. In the second race, `RWF_APPEND` still overwrote, and `RWF_NOAPPEND` at an earlier size of the file appended. A refusal was built and removed,
because the mount never forgot a size, so the history checker's plain overwrites were refused too.

## The lost append of the same mount

The test once lost an append of its own mount, and its expected failure was widened without a check of the cause. With numbered records, 3 of 15,520 submissions returned before their completion, and exactly 3 records
were lost. One was the mount's own previous record. That append had been stored behind another client's, so the kernel's size was its start. The cause is the same race, and the widening was right.

Reading showed three more faults:

- The list of sizes dropped its oldest beyond 64, so a descheduled `O_APPEND` write could be taken for an overwrite.
- An ambiguous write checked the size and then appended. Another client could append in between.
- A GETATTR that was answered from its thread's lookup could restore the size from before another thread's write.

## Fix

An append starts at a size that the kernel has had, and a write beyond all of them blocks its thread. So the set of sizes must be complete and small.

| Part | Rule |
|---|---|
| `PossibleSizes` | Merges its oldest sizes into an interval instead of dropping one |
| Barrier | After a refresh, a thread of the mount calls `removexattr`, for which the kernel takes the inode's lock. Every earlier write has then arrived, and the replaced sizes are removed. A SETATTR does the same |
| Prevention | Once a file has had an asynchronous write, the barrier comes first and lasts through the refresh, so no submission overlaps it. It is awaited for only 10 ms, because `SEEK_END` holds the lock |
| Ambiguous writes | One at a possible size whose flags cannot be read is committed only if that is still the file's size. The partition checks it. Otherwise it gets `EOPNOTSUPP`, and the kernel's size is refreshed |

The history checker found a fault of this fix. A write that does not block leaves the kernel's size alone, even if another client's truncation has lowered it meanwhile. The mount assumed that the size rose,
and stored the next append as an overwrite. That size now stays possible. And a request that matches an append at an unrecorded size is ambiguous, so another gap would cause a refusal.

**Options that were not built.**

- Clear `FUSE_ASYNC_DIO`, so that every write blocks its thread. Plain io_uring reads then [return wrong bytes](../decisions/mount-system-calls.md).
- Change the size only under the lock. A GETATTR does not say whether its caller holds it, as in `chmod`, and `stat` would wait for writes during an outage.

**Cost.** An AIO write at exactly a size that is just being replaced is refused, also a plain overwrite or one with `O_APPEND`. While a file is open for writing, each refresh of its size
starts one more thread and briefly excludes writes.

**What remains.** By reading: with all 4,096 background requests in progress, the kernel can queue a write behind the barrier although it was submitted before.
`fuse_get_req` blocks at that limit, so the write must also race with the request that reaches it. A run did not reproduce it: with the limit lowered to 2 and three processes keeping it full, 1,055 `RWF_APPEND` writes beside `stat` calls and another mount's appends lost nothing in 30 s.
[Without `FUSE_ASYNC_DIO`](io-uring-file-offset.md), no such write is a background request.

**Tests.** `tests/cluster/test_asynchronous_io.py`.

# A vectored io_uring write tore, and a first read at offset -1 was repeated

**The write.** An entry with 1,024 buffers of one byte was reused while its submission waited for a page fault. 768 bytes became visible without the rest.
The mount refused an unreadable write only if its last request had 1 MiB, but a request is also full at 256 buffers.

| Option | Result |
|---|---|
| Refuse every unreadable write of 256 bytes or more | It refuses ordinary programs whose ring is smaller than their queue |
| Read the ring's `fdinfo`, which waits for a submission | Workers submit without that lock |
| Wait until the thread's `wchan` shows that it has left the submission | Chosen. An unknown function gives a refusal after 10 s, never a tear |

The wait also replaces the refusal of large unreadable writes, which now succeed whole. Up to Linux 6.12, a write without `O_DIRECT` is synchronous, so there is
nothing to wait for: [that case has no exact fix](torn-large-writes.md).

**The read.** Only a read that repeated an offset was inspected, so the first one at offset -1 succeeded, and a following `read` returned its bytes again.
Every direct read is now inspected, while its data is fetched. A read whose entry is reused or names a registered file still cannot be told from one with an
explicit offset. Clearing `FUSE_ASYNC_DIO` [was tried](../decisions/mount-caller-rules.md): it gives wrong short reads on 6.12, and makes AIO reads 30 times slower.

**Tests.** `test_waiting_io_uring_write_whose_entry_is_reused_is_not_torn` and `test_io_uring_read_at_the_file_offset_between_other_reads_is_refused` failed before.

**A write that is still missed.** `test_direct_io_uring_writes_at_the_file_offset_in_a_process_with_aio` once ended with the second write in place of the first.
A finished entry with the same descriptor, buffer and offset gives that result every time, and an earlier test leaves such an entry. The tests now clear it.
Ignoring idle rings would narrow the case, but a finished entry of the same ring cannot be told from one in progress.

**A finished entry hid a readable one.** After one transfer at the explicit offset 0, three writes at -1 overwrote each other, and three reads returned the same byte. No entry was reused.
Any matching entry with an explicit offset had won. Now the entry that its ring has consumed last wins, and idle rings count as oldest.
Refusing whenever both match was rejected: a program that falls back to explicit offsets, or has used -1 on a socket with that descriptor number, would keep failing.
`test_finished_entry_does_not_hide_a_later_one` failed before in all four cases.

## Drained rings and registered files

| Wrong answer | Fix | Test that failed before |
|---|---|---|
| A finished entry of another ring hid reused entries with offset -1, so writes overwrote each other and reads repeated for ever | The entries of a ring with as many completions as submissions prove no explicit offset while another ring is busy | `test_finished_entry_does_not_hide_a_reused_one_at_the_file_offset`, `test_finished_read_does_not_hide_a_reused_one_at_the_file_offset` |
| A read of a registered file at offset -1 was not refused | Refuse it if such an entry has its length, no entry has its offset, and that offset is 0 or a descriptor's | `test_read_of_a_registered_file_at_the_file_offset_is_refused` |

Both rules can refuse a correct call, which `test_read_whose_entry_is_reused_succeeds_beside_a_registered_socket` shows for the second. Neither applies [without `FUSE_ASYNC_DIO`](io-uring-file-offset.md). Completions of multishot requests can make a busy ring look drained. And a reused entry at offset 0 can have the length of a read from a registered socket.
fio 3.33 had no error with three threads and `--rw=randrw` on files of 64 KiB: with libaio, and with io_uring with and without `--direct` and `--registerfiles`.

**What stays open.** A program overwrites an entry with offset -1 by one with the same buffer and the file offset. Its request, rings and descriptors then equal those of an ordinary write at that explicit offset,
because `io_kiocb_update_pos` has replaced -1 before FUSE sees it. `test_entry_with_an_explicit_offset_does_not_hide_its_predecessor` builds that state.
A refusal would fail every second write to offset 0 of a program that only uses explicit offsets, as fio does in each pass. Refusing the first unreadable read would likewise fail programs with a small ring at the start of a file.

ext4 on Linux 7.3 has the same result with `O_DIRECT`: a read and a write of 4,096 bytes at offset -1 succeeded, and left the file offset at 0.

# Copies and asynchronous reads ended early, and `sendfile` returned old bytes (fixed, except during faults)

**Found by** a model reviewing the kernel's source. Another reproduced it.

**How it showed.** A descriptor stayed idle while another mount appended. `copy_file_range`, AIO, io_uring and `FIONREAD` then reported the old end, for any length of time. On Linux 7.3, `sendfile` and `splice` returned overwritten bytes
if the file had been mapped since its last open, or if the caller could not be inspected.

**Cause.** The kernel answers before any request: `generic_copy_file_checks`, `fuse_direct_IO` and the `FIONREAD` case of `do_vfs_ioctl` read `i_size`, and `filemap_splice_read` reads cached pages.
So the mount can neither correct nor refuse the call.

**Options that were not built.**

| Option | Why not |
|---|---|
| `FUSE_NOTIFY_INVAL_INODE`, or any attribute timeout | These paths never check whether the attributes are valid |
| Drop `FUSE_CAP_ASYNC_DIO`, or answer `ENOSYS` to copies | In 6.12.124, both size checks come before the capability is read |
| Keep a huge size in the kernel | `FIONREAD`, the offset after an append, loop devices and `SIGBUS` beyond the end would be wrong always instead of rarely |
| Open without `FOPEN_DIRECT_IO`, so that the kernel sends GETATTR before each read | It covers only AIO and io_uring, and plain reads would use the page cache and lose their atomicity |
| Poll every open file | It shortens the interval without closing it, and recalls every write lease |
| Read leases | A recall precedes the change, so it cannot carry the new size. A lease also costs a log entry, and a renewal every 180 ms while the file is idle |
| Open-file claims | They are reported after 1 to 2 s, and each change is a log entry |

**Fix.** [File watches](../../docs/design/file-watches.md): the leader answers a change after the mounts that have the file open for reading have updated their kernels.
The notification is sent when the command is applied, so a change whose writer has given up is notified too.

Three cycles of waits had to be avoided. An update does not wait for the mount's buffered writes, whose commits may be waiting for the other mount's update. Dropping pages writes the dirty ones,
so a mount that writes pages acknowledges before its update has ended. And an append that is notified gets no write lease, which the update would have to recall from the waiting writer.

A model that tested the first version found two more cycles. A creation for reading waited 2 s for an update that needed its own reply; that reply now carries the new attributes.
And the kernel ignores sizes during a truncation or an extending `fallocate` or copy, so two such calls waited for each other until the timeout. The mount now acknowledges after 20 ms, and finishes the update after its call.

That model also slowed a reader's mount to 20 ms of running in every 220. It never timed out, so 64 queued appends of another mount took up to 4.7 s. Exactness and the deadline cannot both hold there.
A limit on the sum of a mount's delays cut that to 0.9 s, but was [removed again](slow-watcher-skipped.md).

**Cost.** One request to the leader per open for reading, and one per 5 s for each partition with such files: at most 600 per second and partition from 3,000 mounts.
A write to a file that another mount reads waits for two more round trips and a refresh of that kernel, and costs each such mount two requests. A silent reader delays one write by 300 ms.
A mapped file is read again after each change. None of this was measured.

## After a change of leader

A new leader knew no watches, and a mount noticed the exit of the old one only at its next renewal, up to 5 s later. The mount now checks its connection every 50 ms, and for 300 ms a new leader holds
the changes of a file that has more claims than watches. Claims are already replicated. Holding all changes would have delayed every write of the partition at every change of leader.

The cost is that delay for files that a library has open, which never registers, and a burst of registrations after a failure.

## Beside the mount's own calls

| How it showed | Cause | Fix |
|---|---|---|
| Too large a size in 4 of 20 races of an extending write with a remote truncation | `fuse_write_update_attr` raises `i_size` whenever the writer next runs | After a truncation, the mount takes the inode's lock and updates again. A first version skipped that refresh if the size was already recorded, and still failed sometimes |
| An old size after 10 of 30 pairs of concurrent `fallocate` calls or copies had returned | Both mounts acknowledged after 20 ms | Only the one whose own range ends at least as far does, so its own call sets the size. Two mounts cannot both wait |

The first wait cannot be part of the update loop: two mounts with writes in progress would each wait for the other's acknowledgement.

## After a page write

Once a page write had overlapped an update, the file's updates were 5 s apart, so that two mounts with dirty pages would not keep flushing each other.
Removing that interval failed: three mounts that each stored to 4 MiB of one file needed 38 s for 52 passes instead of 1.7 s for 200, because each drop writes the pages that are dirty again one by one.
It now applies to overwrites within the size, so a change of the size is no longer deferred. Exempting registrations too brought the stall back. Single stalls of 7 to 8 s occurred before and after this change.
With eight such clusters on 8 cores, 21 of 38 runs still stalled for 11 to 35 s.
Beside another mount's constant appends, one pass over 1 MiB of a mapping now takes over 6 s instead of milliseconds. That was kept, because the old size gave `SIGBUS` and short copies.

## An old size without a fault

A model testing the mount saw a short `FIONREAD` in 1 of 18 runs, at a load average above 100. Its script is lost, so its cause cannot be proved.
The symptom was reproduced with appends on one mount, `FIONREAD` on another, and a leader's event loop on a CPU with 40 busy processes. 4 of 27 newly opened files had old sizes, each in a round in which a leader changed.
No watch timed out, and those appends took at most 83 ms. So this is not a silent mount, but the known change of leader before a file's first claim, which load alone can cause.

## Further attempts

| Prototype | Result |
|---|---|
| A mount with watches keeps a `wait_for_leader` query open at one follower | After a pause of the leader, a claimed file's size was current in 6 of 6 runs, against 0 of 3 (`test_size_of_a_claimed_file_is_current_after_the_leader_is_paused`). Applied. It costs a mount one request per 10 s for each partition with watches, and a connection to a follower |
| With that, a new leader holds the changes of all files, claimed or not | `test_size_is_current_after_a_leader_failure` passed 4 of 4 runs, against 0 of 4, and the ten `FailoverTest` simulations of starvation passed. Not applied: every write of the partition waits up to 300 ms after each change of leader, also after the transfer that is meant to hide a slow node. That cost was not measured |
| Store the size before the dirty pages are written | With 16 MiB of dirty pages, the size was current after one truncation, but old after a second one directly after it, in 2 of 2 runs. The second update waits for the page writes of the first |
| Do not acknowledge during the mount's own change of attributes | Two truncations waited for each other until the watch timeout, and the size was still old |

## Still open

[A later change](../decisions/mapped-pages.md) raises the size in the first and the last of these cases.

- A change of the size makes `fuse_change_attributes` write the dirty pages, so a mount acknowledges while it writes them. Waiting if the change is no page write was not tried.
- A paused or cut-off mount's kernel still answers, so a write could only be exact by missing its deadline.
- A leader whose machine fails closes no connection, and a file has no claim in its first 2 s. Renewals every 100 ms and a log entry per open would cover them. [Watcher records](../decisions/watcher-records.md) later did.
- Of two concurrent resizing calls, one returns first. The other's kernel then has `FUSE_I_SIZE_UNSTABLE` set, with which `fuse_change_attributes` and `fuse_read_update_size` store nothing (6.12.124).
  Only `fuse_notify_store` changes the size regardless. It cannot lower it, and it waits for a page lock while it holds `/dev/fuse` open, so it was not used.

**Tests.** `tests/cluster/test_file_watches.py`. Its tests of the open cases are expected to fail, but require that the kernel is updated later.
One of the others failed in 2 of 10 runs on an overloaded machine. The suspected cause is the balancing of leaders after a start, so their cluster now keeps its leaders.

# `write-once -r on` froze a file under its writer

**Found by** a model testing the documented exceptions.

**How it showed.** A program had opened an ordinary file for writing. After the command, its writes gave `EPERM`.

**Cause.** Only the writers of write-once files register, so the cluster had no record of that descriptor.

**Fix.** Any other writer claims generation 0 of its inode, which retains no file. Claims are reported in the background, and only for files that stay open for over 1 s.
The command sets the attribute everywhere, waits as long as a deleted file waits for a first claim, and then freezes. From version 3, no file with such a claim freezes.
The first version checked the claim only for the command. A model testing it froze the file by the close of a later writer, and through a descriptor that a takeover had inherited from 0.6.0.

| Rejected | Reason |
|---|---|
| Registering every writer | Each ordinary open would cost a commit |
| Skipping recently changed files | It would only narrow the window |
| Skipping every claimed file | A write-only descriptor had no claim, and a reader would prevent the freeze |

**Cost.** The command takes 8 s longer, and 16 bytes of memory per file. A mount's write-only descriptors now cause claims and a session, as its readers and all library handles did. A library writer has two claims in one request.

**What remains.** A client of 0.6.0 makes no such claim. `put` makes one, and [so does a restore](freeze-of-unfinished-files.md). That of a client that is cut off arrives late or expires, as a reader's does. That is the known issue `freeze-under-silent-writer`.

**An attempt at that issue.** A mount reported a writer's claim at once, and answered the open only after its commit. On real mounts, on a loaded machine:

| Case | Unchanged | Attempt |
|---|---|---|
| The mount is paused just after the open (the test) | Frozen | Skipped |
| It is paused 4 s after the open, and the command starts 20 s later | Skipped | Skipped |
| The same with 100 s | Frozen | Frozen |
| Median of an open for writing, two runs | 0.6, 0.7 ms | 2.0, 2.1 ms |
| Median of a creation, two runs | 1.9, 2.4 ms | 2.7, 3.4 ms |

It was not kept. It would make the test pass and leave the bug, because a claim expires after 93 s of silence, and the cluster cannot tell a paused client from a dead one.
Without that expiry, a dead client's files could never freeze. The command cannot refuse instead, because no record of the expired writer remains.
The attempt also adds a commit to every open for writing, in all trees, for the sake of one administrative command.

**Test.** `test_recursive_command_skips_a_file_that_was_opened_before`. `test_recursive_command_skips_the_file_of_a_paused_mount` is expected to fail.

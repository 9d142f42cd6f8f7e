# A former lock holder renamed, deleted and overwrote files

**Found by** a model that tried the limits in [the record of lock fencing](../decisions/lock-fencing.md) on a real cluster.

**Symptom.** A mount was paused for 13 s, and another took its locks and wrote. The first holder then renamed over one locked file, deleted a second, and
overwrote a file that a third protected, all without an error.

**Cause.** Only mutations that name the locked inode were checked. A lock says nothing about the files that it protects, and those can be in any partition.

| Fence | Verdict |
|---|---|
| Renames and deletes of the locked inode | Misses every lock file |
| The whole mount | One idle process with a lost lock would stop all jobs of its machine |
| The process that took the lock | Misses `flock file command` and `(flock 9; ...) 9>file`, where other processes make the changes |
| Its process group | Misses `flock file timeout ...` |
| Its session | The first fix. A model testing it found that one idle holder failed all later jobs of a dispatcher, as did a lock in a failed partition |
| **In that session, the processes that took the lock or have its file open, and their descendants** | Chosen. It covers the three uses above |

**Fix.** Before each attempt of a change, the mount renews the exclusive locks of the caller's session, and their leaders confirm that they are held.
A renewed lock lasts 11 s, and [a mutation cannot start after its deadline](late-write.md) of at most 10 s. The request lists few locks however many
the session has: an expiry releases them in inode order, so an older lock on a lower inode stands for the others.
Trusting a recent renewal would save the request, but not for a machine whose clock stops during the pause.

A model testing the first version found that a deleted lock file fenced its holder after 5 s, if it was open only for writing: nothing claimed it, and
its removal ended its locks. A descriptor now claims its file when it requests a lock.

Another model read that a write in several parts was checked only at its start. Nine pauses did not reproduce a loss; the check is now repeated every 2 s.

Reading `/proc` for every change would be slow, so the whole session's locks are checked first. Only a failure, or no answer within 100 ms, starts the narrower check.
Whatever cannot be determined stays fenced: a caller that cannot be inspected, an orphan that is younger than the lock, and page writes.
The first version fenced all descendants of any orphan, which is every job of a daemon whose session leader has exited. Repeating the test in the background showed that.

**Cost.** A session with an exclusive lock pays one more request for each change, except for writes to its only locked file. A write sends it together with its shards; other changes take a round trip longer. A holder's changes are refused
while a lock's partition is unavailable, because the holder cannot tell that from being cut off while the lock passes to another client. Meanwhile, each change by another process of its session takes 100 ms longer.

**Not covered.** Shared locks fence only their own file. So does a lock that a child holds for its parent or siblings, which looks the same as an unrelated job's. Page writes of mappings belong to no process, and buffered writes are checked when they enter the buffer.
Another mount or a library in the same process is another client, which does not know of the lock; a model reproduced that, and no fix was tried. It would need a registry of locks that all clients of a machine share.
A change that is under way when a pause begins can pass if the machine's clock stops, or if `metadata.lock_timeout_ms` is below `client.operation_timeout_ms`.

**Tests.** `tests/cluster/test_lost_locks.py` and `ClientLockTest.VerificationFindsALostLockAmongNewerOnesOfItsSession`.

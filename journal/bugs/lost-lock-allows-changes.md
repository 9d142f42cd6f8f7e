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
Other clients of the machine [were covered later](lost-lock-on-other-clients.md).
A change that is under way when a pause begins can pass if the machine's clock stops, or if `metadata.lock_timeout_ms` is below `client.operation_timeout_ms`.

**Tests.** `tests/cluster/test_lost_locks.py` and `ClientLockTest.VerificationFindsALostLockAmongNewerOnesOfItsSession`.

## Why a lock in a failed partition still fences its holder

The holder sees the same silence in two cases: the partition has no majority, or a majority that the holder cannot reach has given the lock to another client.
A change must be refused in the second case, so it can be accepted in the first only with proof that no majority exists. These options were considered, and none was built.

| Option | Objection |
|---|---|
| Accept changes while the partition is silent | Two holders change the protected files |
| Ask the controller, or the leader of the changed partition | They can be on the holder's side of a network partition, and their answer is old on arrival |
| Trust the last renewal until the lock's timeout | It helps for under 10 s, and makes every change depend on the client's clock, which stops in a suspended machine |
| Let the remaining voters promise not to expire the lock | They are a minority, so the other five can expire it without them |
| Record each expiry in all partitions before the next grant, and check it in their logs | Safe, but then one failed partition blocks the takeover of every dead client's locks. It also changes the stored format |
| Record it only in the partitions that the holder has registered with the lock | Safe, but the first change in a further partition still needs the lock's partition. It needs a new format and a transaction per expiry |

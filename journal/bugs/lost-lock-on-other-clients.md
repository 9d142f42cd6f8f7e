# A former lock holder wrote through another mount or the library

**Found by** a model that tried the limits of [the fencing of lost locks](lost-lock-allows-changes.md).

**How it showed.** A mount was paused for 13 s, and another machine took its lock and wrote. The first holder then replaced that data through a second mount, and through the library.
By reading, the commonest case was a third: the mount crashes, is started again, and the holder opens its files by path.

**Cause.** Only the client that had taken a lock knew of it.

**Fix.** A mount keeps an empty file per exclusive lock below `/run`, in a directory of the cluster and the process session. Before a change, every mount, library and file command looks for that directory.
It applies the mount's own rule of ancestry, and renews the locks at their partition with the other client's id. A mount that has ended holds no lock on its directory, so its locks count as lost while their files are open.
A process that has locked one of those files again, through another mount, acts as the next holder, and none of the first mount's locks fence it elsewhere.
The first version excepted only that file, which failed a script that plays both holders of three locks.
A model testing it found two gaps, which `test_foreign_lock_attribution.py` covers. Opening a file that a sibling had locked counted as locking it again; now the new lock's process must be the caller or an ancestor.
And after a mount's end, a library did not count a holder whose descriptors it cannot read. It now does, so that holder's jobs stay fenced there until it exits or a new mount removes the record.

| Option | Why not |
|---|---|
| Let the changed partition enforce the lock | It does not have the lock, and a request names no process. [The other record](lost-lock-allows-changes.md) has the designs that copy expiries to it |
| Ask the lock's mount through a socket or an extended attribute | A paused mount is the usual cause of a loss. It would block the unrelated processes too, and a dead one would fence nobody |
| Publish the time of the last renewal, and send no request | It leaves 1 s for a change that can take 10 s, and trusts a clock that stops in a suspended machine |
| Read `/proc/locks` | FUSE does not enter its locks there |

**Cost.** One failed `open` per change. Taking and releasing a session's first lock creates and removes two directories and a file. A change through another client reads the caller's ancestry and takes one more round trip.
That renewal keeps all locks of a paused mount in that partition, for as long as one of its holders works through the other client.

**What remains.** A client in another PID namespace, or with another `/run`, finds no record. Root's clients do not read the records of other users' mounts, whose symlinks could make them wait for any file system.

**Tests.** In `tests/cluster/mount/test_lost_locks.py`: `test_former_holder_is_fenced_on_another_client`, `test_holder_whose_mount_has_died_is_fenced_until_it_closes_the_file`, and two that guard against too wide a fence.
`test_former_holder_is_fenced_in_a_container_with_its_own_run_directory` is expected to fail.

**Still open.** A model testing that fix found that a shell stays fenced if `flock(1)` takes its new lock while the old descriptor is open, because the locking process has exited. It errs on the safe side, and no fix was tried.
The test is `test_new_lock_of_a_shell_ends_its_fence`.
A lock's record could also name the file's opener. That was not built: an opener can have passed the descriptor on and closed it, so the rule would need another inspection, and a mistake would end a valid fence.

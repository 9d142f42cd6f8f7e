# A killed holder's write through another client replaces the next holder's

**Found by** a model testing the core.

**How it showed.** As in [the bug of one mount](lock-passes-before-settlement.md): the lock and the data are in different partitions, the route to the data has a delay of 400 ms, and the holder is killed in a write.
It showed in 3 of 3 rounds through the library, through a second mount, and for a child of the holder of an `fcntl` lock. It did not show without the kill.

**Cause.** A release waits only for the changes that the lock's own client has already abandoned. A child's write is abandoned up to 50 ms after its parent's unlock.

| Option, judged by reading | Objection |
|---|---|
| A release also waits for its client's running changes | It covers only the child, and only once its commit is sent. Each unlock then waits for unrelated writes |
| A mount answers a killed writer only after the settlement, if the lock is on another mount | It covers only the second mount |
| The lock's leader delays a release until the deadline of the last renewal by another client | It covers both other clients, but delays each of their ordinary unlocks by seconds, unless they also report their finished changes |

| The other client records each change in `/run`, and the lock's mount waits for the records | Chosen |

The leader's state would not have survived a failover, and each change would have needed a second request. The fence already covers only the clients of one machine, so they can share a directory.

**Fix.** Before it checks another mount's lock, a client creates an empty file in `/run/quorumfs-locks/changes`, and removes it once the change is settled.
A release of an exclusive lock waits for the records of its process session that exist at its start.
A record outlasts a killed client. The mount then waits for the deadline in its name, after which no leader proposes the change, and for one log entry of that partition, which follows the change if that was proposed.
A mount's records name no partition, because one request can change several. If that mount dies too, the release waits for 20 s.

For the child, a release by `close` or exit waits for the requests of the session that are running on the lock's own mount, for at most 2 s. By then a killed child's write is abandoned, and the existing wait covers it.
An explicit unlock does not wait for those, so a database's unlocks do not wait for the writes of its other processes.

An advisory lock on the record was rejected: it ends with the client, which is when the record is needed.

**Cost.** It is local to a machine, so it does not grow with 3,000 mounts, 1,000 nodes, 256 partitions or 5 billion files.
A change under another mount's lock costs two more system calls on tmpfs, and a release of an exclusive lock lists one directory. A `close` that releases such a lock can wait for one write of a sibling.
A library client that is killed in a write delays the release by up to 2 s, and in another change by up to 10 s.
The directory has mode 1777, because a library runs as any user. So a local user can delay each release by up to 20 s. Only names are read there.

**Not covered.** A client that cannot write that directory, and clients or mounts of 0.7.0.

**Test.** `test_write_of_a_killed_holder_precedes_the_next_holder` stored the killed holder's bytes in all three cases without the fix.
A first version dropped packets instead of delaying them, and passed for both mounts without the fix: the commit and its abort then arrived together.

# A killed holder's write through another client replaces the next holder's

**Found by** a model testing the core. It is still open, and no fix was built.

**How it showed.** As in [the bug of one mount](lock-passes-before-settlement.md): the lock and the data are in different partitions, the route to the data has a delay of 400 ms, and the holder is killed in a write.
It showed in 3 of 3 rounds through the library, through a second mount, and for a child of the holder of an `fcntl` lock. It did not show without the kill.

**Cause.** A release waits only for the changes that the lock's own client has already abandoned. A child's write is abandoned up to 50 ms after its parent's unlock.

| Option, judged by reading | Objection |
|---|---|
| A release also waits for its client's running changes | It covers only the child, and only once its commit is sent. Each unlock then waits for unrelated writes |
| A mount answers a killed writer only after the settlement, if the lock is on another mount | It covers only the second mount |
| The lock's leader delays a release until the deadline of the last renewal by another client | It covers both other clients, but delays each of their ordinary unlocks by seconds, unless they also report their finished changes |

The last option, with those reports, is the one to try.

**Test.** `test_library_write_of_a_killed_holder_precedes_the_next_holder` is expected to fail. The other two cases have no test.

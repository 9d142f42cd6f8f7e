# A mount kept a directory's old times

**Found by** a model that checked histories against the promises.

**Symptom.** One mount renamed a frame into a directory from another partition, while a second created a file there. Five seconds later, the second still had the `mtime` of its own creation, so a poller missed the frame.

**Cause.** A transaction stored the time of its start, which was before the creation. The client took every response with an earlier `ctime` for an outdated one.

**Fix.** The partition stores 1 ns more than the directory's `ctime` if a change has an earlier time. A difference above one minute is not corrected, so that one wrong clock does not leave a directory in the future.
The client keeps its own time only against a request that it sent before its change. Cost: one more attribute request when a client's changes of a directory are answered out of order.

**Tests.** `RenameThatCommitsAfterALaterCreationIncreasesTheDirectoryTimes` and `CachedDirectoryTimesFollowAClockThatWasSetBack` of `ContentionTest`.

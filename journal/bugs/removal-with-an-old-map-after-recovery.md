# `rm` of one link deleted a file with two names

**Cause.** Only a transaction's coordinator checked for a pending namespace repair. One that was cut off during `admin recover` had an old map, and the
recovered participant lowered a link count that had been rolled back.

**Fix.** The fence command stores the repair id, and participants check it. A second path had the same effect: the commit of a branch whose preparation
the recovery had lost. Such a branch is now skipped if it removes a link.

## The refusal failed creations

It was `unavailable`, which clients retried for 9 s under the kernel's directory lock. It is now `busy`. A final error must hold for all attempts, so it is stored as the session's result,
and the leader's check without a log entry is gone. Retries had also hidden that leaders learn the end of a repair late; the command now stores it in each partition.
The cost is that a rename during a short repair fails instead of waiting.

## Temporary files

`put` and `admin restore-path` could neither rename nor remove their copy. Allowing the removal of new inodes would not help a copy that began before the repair.
They check the map first, and wait if the refusal starts during the copy.

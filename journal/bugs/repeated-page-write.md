# A repeated page write undid another client's write

**Found by** a model testing the mount. 0.6.0 has it too.

**Symptom.** A mount stored 1 to a mapped flag, and was cut off for 3 s after it had sent the commit. Another mount read 1, and wrote 0. After the cut the flag was 1 again, and `msync` succeeded, in 3 of 3 runs.

**Cause.** `PageWriter` repeated a commit with an unknown outcome, and relied on its comparison to notice an applied one. The other client had restored the compared bytes.

**Fix.** The commit waits for its settlement, as those of buffered writes do, and is repeated only after a definite refusal. The finder's script then passed in 3 of 3 runs.

Comparing the extents instead of the bytes was rejected by reading: a hole punch restores those too.

**Cost.** A commit whose outcome is unknown for 10 s gives `EIO`, also while the page writes of other partitions succeed.

**Test.** `CommitWithALostResponseDoesNotUndoALaterWrite` failed without the fix.

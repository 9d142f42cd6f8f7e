# A cluster without a reserve frees nothing of packed files

**Found by** a model testing [the discard of garbage](compaction-without-reserve.md). It is still open, and no fix was built.

**Symptom.** Of 1,800 compacted files of 50 KB, 1,600 were deleted. Each node freed 8 KB of 9 MB, and `gc run` gave `no_space`.

**Cause.** Compaction packs many files into one stripe, and a reference covers its whole stripe. Each stripe kept a live file, and a copy needs space on 14 nodes.

**Test.** `GarbageOfPackedFilesIsFreedWithoutAnySpace` is expected to fail.

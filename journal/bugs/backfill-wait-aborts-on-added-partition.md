# `backfill wait` aborted if partitions were added

Found by a model testing stored data.

**Symptom.** SIGABRT with `std::out_of_range`.

**Cause.** The requests were indexed by the partitions at the time of the survey, and the polls used the current map.

**Fix.** The survey is repeated when the count changes.

**Cost.** One more survey.

**Tests.** `PartitionAdditionTest.BackfillWaitContinuesWithAnAddedPartition`.

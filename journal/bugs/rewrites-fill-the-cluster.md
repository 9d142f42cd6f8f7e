# Merging and compaction took space that they could not give back

Found by a model testing stored data.

**Symptom.** Merging took a cluster from 82% to full, including the reserve that compaction needs. Under a backup it filled an idle cluster from 55%. Compaction exhausted the reserve of a node with a tenth of the others' capacity.

**Cause.** Merging checked the space once per pass, wrote into the reserve, and ignored backups. The size of segments followed the mean capacity, and compaction started a segment without checking that it fits.

**Fix.** `rewrite_space.h` gives each rewrite a limit by its purpose. A pass of merging takes a quarter of the space above a floor, so that a map that lags by a few passes still cannot cross it. Segments are sized for the 14th largest node. A rewrite after damage that repair can fix in place counts against the limit for retained data.

**Rejected.** Charging merges to `duplicated_bytes`: that counter belongs to another partition and counts whole segments, so a few logs would use up compaction's limit. Keeping the hints of skipped files: each pass would read them again, and never reach newer files.

**Failed.** A simulation of the small node passed without the fix too, so the limit has a direct test.

A cluster that 0.6.0 has already filled [recovers in another way](compaction-without-reserve.md).

**Cost.** With less than a third of the capacity writable, data that a backup may retain is not merged. A model testing the fix found that it then lost its hint for good; the cursor of aged files now stops at such a file. `gc run` merges only a part on a nearly full cluster.

**Tests.** `RewriteSpaceTest`, `SegmentByteLimitTest`.

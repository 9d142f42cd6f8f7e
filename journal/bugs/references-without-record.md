# A sweep warned of references to a reclaimed segment

Found by a model checking histories.

**Symptom.** The log said "has references but no record", and records were recreated, without any loss.

**Cause.** By reading, a partly successful swap marks all its expected segments as unconfirmed, even reclaimed ones, and the sweep counted that mark as a reference.

**Fix.** Only live bytes make the sweep adopt a segment. The mark still delays the deletion of the fragments.

**Cost.** None.

**Tests.** `FalseDeletionTest.SwapThatNamesAReclaimedSegmentDoesNotBringItsRecordBack`.

# `gc run` fails while leaders keep changing

**Found by** a model that ran the history checker on a busy machine.

**Symptom.** With a load average of 200 on 32 cores, `gc run` ended after 430 s with `the leader changed during the step`. That partition's term rose from 18 to 59 meanwhile. The history had no other violation.

**Cause.** A new leader starts a step again, and the command gives up after 30 s without deleted or rewritten data.

**Partial fix.** An election restarts that timeout, at most 10 times per step, so the command [still ends](../decisions/proof-before-deletion.md#gc-run-could-repeat-a-step-for-ever).
The first analysis asked for replicated progress. Hints, mark requests and swaps are replicated already; only the counts of a deposed leader are lost.
A limit of 100 would have covered the symptom, but the command then exceeds the 3 minutes of `RunEndsWhileLeadersChangeFasterThanAStepTakes`.

**Tests.** `StepRetryTest.LongStepOutlastsLeaderChanges` and `ReclamationTest.RunOutlastsAMinuteOfElections`.

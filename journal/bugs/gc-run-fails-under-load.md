# `gc run` fails while leaders keep changing

**Found by** a model that ran the history checker on a busy machine.

**Symptom.** With a load average of 200 on 32 cores, `gc run` ended after 430 s with `the leader changed during the step`. That partition's term rose from 18 to 59 meanwhile. The history had no other violation.

**Cause.** A new leader starts a step again, and the command gives up after 30 s without deleted or rewritten data.

**Not fixed.** That limit is what [makes the command end](../decisions/proof-before-deletion.md#gc-run-could-repeat-a-step-for-ever) under constant leader changes. A step would have to continue on the next leader,
which needs replicated progress. Nothing is lost, and the command can be repeated.

**Test.** `StepRetryTest.LongStepOutlastsTwoLeaderChanges`, expected to fail.

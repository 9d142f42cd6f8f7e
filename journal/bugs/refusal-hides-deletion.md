# Writes to a deleted file give EIO just after an outage (open)

Found by a model that tested the journal's suspicions.

**How it shows.** Five voters resume after a pause, with a network delay of 300 ms. Another client's deletion is acknowledged, and a write that starts afterwards gives `EIO` instead of `ESTALE`. Nothing is written.

**Cause.** The writer's circuit breaker is still open. A refusal waits 150 ms for a probe or a query, and the partition needs longer to answer.

**Options, none built.** A query that stays outstanding only narrows the race with the deletion. Only a write that waits for its own query until its deadline closes it, and that gives up the immediate refusals during an outage, which keep queued writers within 2 s.
Letting only the first write after a quiet period wait is left to try.

**Test.** `DoesNotHideADeletionThatEndsAnOutageOfSlowVoters`, which is reported as skipped while it fails.

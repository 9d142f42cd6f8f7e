# Writes to a deleted file give EIO just after an outage

Found by a model that tested the journal's suspicions.

**How it shows.** Five voters resume after a pause, with a network delay of 300 ms. Another client's deletion is acknowledged, and a write that starts afterwards gives `EIO` instead of `ESTALE`. Nothing is written.

**Cause.** The writer's circuit breaker is still open. A refusal waits 150 ms for a probe or a query, and the partition needs longer to answer.

**Options.** A query that stays outstanding only narrows the race with the deletion. Only a write that waits for its own query until its deadline closes it, and that gives up the immediate refusals during an outage, which keep queued writers within 2 s.

**Fix.** A write that follows no refusal within 100 ms waits for its own query for the 1 s that its shards would have. The query that no write waits for has 2 s instead of 150 ms, so a slow partition can answer it.

**Cost.** In an outage of a partition, such a write is refused after 1.15 s instead of 0.15 s.

**What remains.** A program that writes without a pause gets `EIO` until that query is answered, which is one or two round trips after the deletion. The mount cannot tell its writes from queued ones, which must not wait.

**Tests.** `DoesNotHideADeletionThatEndsAnOutageOfSlowVoters`. `RefusalsWithoutAPauseDoNotHideADeletion` shows what remains.

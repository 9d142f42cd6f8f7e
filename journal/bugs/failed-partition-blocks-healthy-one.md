# A transaction with a failed partition blocked a healthy one

**Found by** a model testing leases and metadata. Another model, testing the core, confirmed the two variants that the first had suspected.

**Symptom.** A participant lost its majority while a transaction was committing. That client could no longer use the coordinator's partition, and lost its locks
and, after 90 s, its open deleted files there. Separately, repeated renames that involved the failed partition stopped all transactions between two healthy ones.

**Cause.**

- A client's requests wait until its unknown mutation is settled. The abort of a committing transaction had no answer until the participant returned. Renewals waited like any request.
- Each aborted attempt keeps its branches until every participant has answered. Only a transaction's first branch was limited, so the attempts used up the 1,024 branches of the healthy partition that they visited first.

**Fix.**

- The abort reports that the transaction is committing, which settles it: its locks order the later requests that it concerns. That needed [locks that also hold back reads and writes of a file](late-rename.md).
  A hard mount keeps asking for the result. Renewals of locks and claims never wait.
- The limit counts the transactions whose last branch is at a participant, and applies to every branch. The leader marks new requests, so old log entries apply as before.

**Cost.** None. Sixteen failed participants can still fill a coordinator's 16,384 records. A hard mount that waits for a result can make 65,536 further mutations in that partition.

**Tests.** `tests/simulation/client/partition_outage_test.cpp`.

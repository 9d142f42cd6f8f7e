# A lasting backlog of requests delays backfill beyond 10 minutes

**Found by** a model that reviewed [the overload fixes](overload.md), which had caused it.

**Symptom.** Of 14 nodes with 28 partitions, one missed 8 to 9 GB of writes. It returned while 2,000 writers created files without a pause, and signals let it run for only a third of the time.
It rebuilt 0.1 to 1 MB/s for over 3 minutes. After 688 s it had 804 of about 895 MB.

**Cause.** While requests queued, the pacer allowed 1 MiB/s of sources, which is 0.1 MiB/s of shards. Urgency only scales that rate, so it helps little before it is full, after 4 minutes.
Repair, compaction and the scrub usually have no urgency, and were slowed without an end. A piece whose length had been chosen before a backlog of 50 ms also blocked its class for 10 s.

**Fix.** That rate applies for at most 30 s in 2 minutes, which covers a failover. One piece delays the next by at most 1 s, or by its time at the usual floor.
The same run then ended after 392 s, for 846 MB. These are single, concurrent runs on a host with a load average near 200. The rate then applied for 0.5 s after a backlog, and now does for 5 s, within the same 30 s. With that, a run on a less busy host ended after 251 s.

**Cost.** In an overload of over 30 s, background work competes with a leader's commits again, as in 0.4.0.

**Tests.** `LastingBacklogLeavesThreeQuartersOfTheFloor` and `LargePieceInAShortBacklogIsChargedAtTheFloor`.

# A drain waited for another node that was down

**Found by** a model that ran drains in the history checker.

**Symptom.** With one other node down, a drain took 280 s.

**Cause.** Only a seal retires a location, and it needed all 14 fragments complete. A sealed fragment on a node that is down is rebuilt only once that node is dead.

**Fix.** A sealed segment retires its old locations once their successors are complete. That rule existed for fragments without a target, and now applies always.
A segment that is not sealed yet still waits for the other fragment's relocation, by default 2 minutes.

**Test.** `BackfillTest.DrainDoesNotWaitForAnotherNodeThatIsDown`.

## Slow drains with all nodes up

Two drains of the checker's `absent_disks` once took about 240 s on a busy machine, and their logs were not kept. I suspected twice `relocation_delay_ms`, but the checker sets that to 8 s.
In a simulation of the scenario, 168 drains took at most 12 s. Ten drains of real processes took 7 to 71 s, except one that still ran after 450 s. The machine's
load average was then above 240 on 32 cores, and partitions were without a leader. [Slow nodes also prevented the rewrite](slow-node-blocks-backfill.md) that repeated drains
of a small cluster need. Either can explain the 240 s; neither is proved.

A further 65 drains of real processes in 8 runs, with 2 or 3 disks and partly with load and write leases, did not repeat it: 63 took at most 7 s, one 12 s and one 35 s. In the last, at a load average
of about 100, the replicas had moved after 2 s, and the logs do not show what the fragments waited for.

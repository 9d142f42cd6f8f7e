# Recovering one writer's leases overloaded the cluster

**Found by** a model testing leases and metadata.

**Symptom.** A killed writer with 250 open logs blocked them for 8 to 17 s, and four such writers for two minutes. Other clients' writes failed meanwhile.

**Cause.** All recoveries started at once, and each made 14 nodes read and search the same 4 MiB. An attempt that timed out discarded its answers and logged the revocation again.

**Fix.** Concurrent fences of a fragment share one scan, which starts after all of them and searches for all their lease ids. A leader runs 64 attempts at once, and keeps the answers of continuous nodes
between the first attempts. It asks again after about 5 s, because a node can lose what it has reported. A cache of headers was rejected: a header can only be found by its lease id.

**Cost.** None measured. The 250 logs were blocked for 0.4 s.

**Test.** `LeaseRecoveryTest.ManyLeasesOfOneHolderShareTheScansOfItsFragments`.

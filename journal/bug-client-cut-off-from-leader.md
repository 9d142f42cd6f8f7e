# Writes failed while a client could not use its leader

**Found by** a model that checked histories against the promises, and one that imitated the studio's faults.

**Symptom.** A client without a route to one node, its partition's leader, had all writes refused. When a leader's link dropped large packets, a third failed, because one large response blocked the connection.

**Cause.** Mutations were never forwarded, so that a paused follower could not deliver one late.

**Fix.** `LeaderRoute` finds a follower that reaches the leader, and that follower relays the calls. Its probe returns the leader's clock, against which a relayed request states its deadline.

**Rejected.** Passing the deadline from connection to connection fails if the follower's clock stops during its pause. Deposing the leader would let one client with a bad route disturb all others.

**Cost.** The first write after the fault takes about 0.5 s. A client of a slow leader sends it two probes per second.

**Tests.** `LeaderRouteTest`.

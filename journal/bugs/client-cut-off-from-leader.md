# Writes failed while a client could not use its leader

**Found by** a model that checked histories against the promises, and one that imitated the studio's faults.

**Symptom.** A client without a route to one node, its partition's leader, had all writes refused. When a leader's link dropped large packets, a third failed, because one large response blocked the connection.

**Cause.** Mutations were never forwarded, so that a paused follower could not deliver one late.

**Fix.** `LeaderRoute` finds a follower that reaches the leader, and that follower relays the calls. Its probe returns the leader's clock, against which a relayed request states its deadline.

A relay cannot carry a large request to a leader that drops large packets: with one `setxattr` of 4,000 bytes per second, a sixth of the writes still failed. A relayed probe therefore
makes the leader check its packet size with three peers, and hand over if that fails.

**Failed attempts.** At first, every call that took 300 ms started a check. On overloaded leaders the probes cost goodput, and relays won by chance and repeated the calls: 3 of 6 simulated failovers
with write leases had unknown outcomes, against none before. The checks of late heartbeats took a seventh of a congested node's link. Now a leader that answers other calls or has just been elected
is not checked, nor is the controller, and the direct probe gets twice the relay's latency as a grace period. A successor first had 1 s without a check. A model testing the fix
found that this outlasts the send deadline of a commit, so it has 300 ms.

**Rejected.** Passing the deadline from connection to connection fails if the follower's clock stops during its pause. Deposing the leader would let one client with a bad route disturb all others.

**Cost.** The first write after the fault takes about 0.5 s. A client of a silent leader sends it up to two probes per second.

**Tests.** `LeaderRouteTest` and `LeaderWithARelayedClientHandsOverOnlyIfItLosesLargePackets`.

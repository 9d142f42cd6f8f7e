# One broken link stopped backfill

Found by a model testing deadlines, and a model testing the core.

**Symptom.** A node that could not reach the controller's leader counted as down, and got no backfill. With 14 nodes, a node that could not reach a partition's leader got none for over 600 s either.

**Cause.** Calls to the controller used no relay. Probes and rebuild requests go directly from the partition's leader to the node, and there was no spare node.

**Fix.** Calls to the controller look for a relay after 1.5 s of silence, or after 10 s while the connection is open. A partition's leader hands over if a fragment cannot be relocated, and its node is up but answers neither probes for 20 s nor a status request.

**Failed.** With 1.5 s in all cases, the probes added load to saturated storage nodes, and `SaturatedStorageNodesGiveOverloadedAndLeaveTheCircuitBreakerClosed` failed. With no probes on an open connection, the simulated node stayed down.

**Cost.** A node whose link breaks can count as down for some seconds before it has a relay. If a node reaches the controller but no replica reaches it, a partition with debt there changes its leader about every 30 s.

**Tests.** `BrokenLinkTest`.

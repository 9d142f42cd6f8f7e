# `maintenance start` succeeded while other nodes were down

Found by a model testing the operator's tools.

**Symptom.** A repeated `start` printed that the rack can be stopped while nodes elsewhere were down. Files then had 9 to 11 shards.

**Cause.** The checks ran only before the map first named the rack, and trusted the map.

**Fix.** While any node of the rack runs, the command ends with a survey of the nodes, and repeats all checks on it. A voter counts only if its leader lists it as healthy, and a storage node only if it is not full. The duration is set in any case.

**Cost.** A refusal takes 10 s, and leaves the maintenance in place.

**Tests.** `RackMaintenanceTest.RepeatedStartIsRefusedRightAfterAFailureElsewhere`, `StartIsRefusedWhileVotersThatAreUpCannotStoreEntries`.

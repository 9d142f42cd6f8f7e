# A recovery of the controller undid a confirmed revocation

**Found by** a model that tested the manual's exceptions.

**How it showed.** All nodes were killed just after `credential revoke`, and the controller's replicas were lost. After the recovery, the revoked key read a file.

**Cause.** A node confirmed a map from memory, and stored it up to 1 s later. A restarted node without a controller accepted the key again for the same reason.

**Fix.** The command asks each node to store its map before it answers. A creation and a finalization wait likewise.

**Cost.** One sync per node. `revoke` names a node whose disk refuses the map.

**Test.** `ConfirmedRevocationSurvivesACrashOfAnIsolatedNode`.

# 0.8.0 runs only beside 0.7.0

**Problem.** Fallbacks for the programs of 0.6.0 stood in the mount, the leaders and reclamation, and no test ran such a program.

| How to recognize an older program | Outcome |
|---|---|
| Raise the lowest feature version to 3 | A cluster that was never finalized, and every stored cluster of 0.6.0 or earlier, could not start |
| Refuse a `max_feature_version` below 3 | It also refuses a current program with that setting, with which the tests create clusters of versions 1 and 2 |
| Compare the release in the hello | Chosen |

A server sends no hello, so a client reads the nodes' releases in the map. After the upgrade of a stopped cluster, the map has the old releases until the first heartbeats, and without a controller for ever.
So the client waits until its connection deadline, and ignores a map that no controller confirms.
The state of a mount of 0.6.0 has the same format version as that of 0.7.0, but one member fewer in its context, which identifies it.

**Deleted:** 102 lines of source. They were the leader's refusal to recreate an unlinked frozen file, which only kept replicas of 0.6.0 equal; the claim of each locked file; the checks of a node's version before
`discard_blocks` and the headroom; and the writers in the takeover state of 0.6.0. The refusals add as many lines.

**Kept,** because a cluster of version 1 or 2 needs it until its finalization: every branch of apply logic, the single removals of `rm -r`, and renames that name no inode.
The clearing of set-id bits under root squash is no fallback, because version 3 needs it too.

**Run.** A cluster of 0.7.0 at version 2 was upgraded node by node beside an appending mount, whose process was then replaced. It was finalized to version 4, with all appends, a clean `fsck` and equal replicas.
A copy of 0.7.0 with the release 0.6.0 in its hello was refused as a client, and as a node. The refusal of a takeover has not run against a mount of 0.6.0.

**Cost.** One comparison per connection, and one per node at a client's start: 1,000 comparisons for each of 3,000 mounts.

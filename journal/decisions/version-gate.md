# The version gate

## Problem

Up to 0.5.0, only an equality test of the frame version kept two releases apart, so each upgrade stopped all machines. Five unrelated fields
served as version numbers: `retains_ended_generation`, `skips_lease_wait`, `limits_last_branches`, `is_complete_fence` and the presence of
`namespace_repair` in the header. A sixth, `has_recovery_checks`, appeared while this was written. A leader set them whatever its followers ran.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| How a peer reports its version | ALPN; bits in each frame header; a field of the map request; a hello frame | The hello. The simulator has no TLS, the header has no free bits, and the map request reaches one node only. The hello shares the first request's packet |
| What happens to an older client | Close its connections; refuse its requests | Refuse. Closing would turn every running commit into `outcome_unknown`, and the client would reconnect with a TLS handshake for each attempt |
| How an older node learns of a finalization | From a refusal; from the map | From the map, which is served to every version. A refusal can come from a seed of another cluster with the same key |
| When it exits | From a task that watches the view; inside `ClusterView::update_map` | Inside. A controller replica applies a batch of commands without yielding, and would otherwise apply later ones without their new fields |
| Where a command's release is | A field; the first byte | The first byte. It costs no log space, and 0.5.0 exits at it. That matters on a full disk, where the identity cannot be rewritten |
| Old logs | Replay only those of the previous release; keep all | Keep all, because every release opens all earlier data. `log_revision.cpp` is the only reader of the old flags |
| The map's header in a delta | Extend the list of fields; copy by reflection | Reflection. An older node relays deltas, so it must also copy fields that it does not know |

A feature version cannot replace the log revision: all four revisions exist within format version 1, and a transaction of 0.4.0 can finish under 0.6.0.

The design had only branch *requests* carry the format version. The other direction is needed too. A participant at version 2 returns steps with
new fields, and a coordinator whose leader has an old map would have to ignore them while it decides. So the response carries the version as well.

## Testing without a second release

`max_feature_version = 1` makes a process act as the previous release. The limit reaches the state machine, so a limited node ends the process,
and with it a simulation, if anything of version 2 reaches it. This tests the gate, but not differences between the code of two releases.
The next release must add a test with the real 0.6.0 programs.

## What the tests found

- After a forced finalization, an older client reported `unavailable: ... Connection refused` when its partition's leader had also been
  killed. The search for a successor took the refusals for silence. `GroupClient` now compares its own version with the map first.
- A mount that starts before its cluster answers repeats `Client::connect` until it succeeds. That call had failed only at its deadline, but
  `unsupported_version` returns at once. An older mount therefore looped without yielding, ignored SIGTERM, and logged 61 GB in 10 minutes of a
  manual run. The loop now repeats only after `unavailable`. No other caller of `connect` has a loop.
- `TestPartition` set only one of the three request flags, so the metadata unit tests ran a mixture of the logic of 0.3.0 and 0.4.0.
  `DirectoryRemovalAndAnEntryInItExcludeEachOther` aborted a transaction in `AWAITING_LEASES`, which no leader has produced since 0.3.0.
  It now aborts between the participant's preparation and its report.
- A random log with recoveries made the state machine of 0.5.0 throw in `RetainedFileTable::erase_file`. That log combined the encoding of 0.4.0 with
  `delete_retained_before_ns`, which only 0.3.0 wrote, so the generator was wrong.

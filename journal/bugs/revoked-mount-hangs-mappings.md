# A revoked mount hung the programs with mappings, and refused a new key

**Found by** a model testing credentials. The hang came from [the watch leases](stale-size-without-a-lease.md).

**How it showed.** After `credential revoke`, a load from a mapping never returned. That load, or one unwritten store, made every takeover fail with `busy`.

**Cause.** Page faults and the commits of stores wait without a limit while no leader confirms the watch, so that an outage kills no program. A revoked mount's heartbeat is refused for ever.

**Fix.** A heartbeat that is refused for the key or the program's version ends those waits. The requests then get the cluster's error.

Making such requests transferable would let a takeover save them, but the programs would hang without one, and the state would need the pages.

**Cost.** The load gives `SIGBUS`, and the store is lost, which `msync` reports.

**Test.** `test_revocation_fails_the_accesses_to_a_mapping`.

# A lease outlasted its watch

**Symptom.** In 2 of 24 seeds of the relays' random fault test, a reader had a lease and lacked an acknowledged change. The test had just got a second writer. With one, 60 seeds had passed.

**Cause.** No relay was involved, and 0.7.0 has the same protocol. A leader confirmed a session while the timeout of a notification was running, because its response had that change.
The lease lasted 225 ms from that heartbeat. The timeout could end at once, and dropped the watches. If the mount did not hear of that, the *next* change was acknowledged without it.

The model had one change, which such a response always delivers.

| Option | Result |
|---|---|
| Confirm nothing while a change is 50 ms old | Not built: a mount that always needs 60 ms for the changes of a busy log would never have a lease |
| Shorten the lease by the age of the oldest change | Not built: mounts count leases in intervals of 75 ms, and those of 0.7.0 would ignore it |
| Keep the session if the acknowledgement arrives after all | Wrong: page merges take an unchanged registration as proof that no change has timed out |
| Answer the writer, confirm nothing more, and drop the watches one timeout after the last confirmation | Chosen. It needs no new message, so it also protects mounts of 0.7.0 |

A registration starts a lease too, so it counts as a confirmation.

**Cost.** No change waits longer than before. A mount that sends heartbeats but no acknowledgement delays changes for up to 600 ms in all instead of 300, and its leases expire. A silent mount has no later confirmation, so it costs nothing more.
The state is one time and one flag per session, whatever the size of the cluster.

**Tests.** `LeaseThatWasRenewedDuringATimeoutCoversTheNextChange`, at feature versions 3 and 4, and the model's variant with two changes.

# Writes are refused just after a network outage (open)

**Found by** a model testing the runtime and the transport.

**Symptom.** After all packets of a client were dropped for 2.5 to 9 s, writes that begin up to 1.3 s after the end are refused with `unavailable`.

**Cause.** The circuit breaker's probe waits for TCP's next retransmission, or for a connection attempt of growing length. A write waits only 150 ms for the probe.

**Not fixed.** Two changes were considered and not built. Letting a refused write reopen silent connections cannot tell an outage from an overload, in which it would
add handshakes to nodes that are already late. Letting the write wait longer gives up the immediate refusals during an outage.

**Test.** `OutageRecoveryTest`, which is reported as skipped while it fails.

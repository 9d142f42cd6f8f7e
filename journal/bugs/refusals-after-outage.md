# Writes are refused just after a network outage

**Found by** a model testing the runtime and the transport.

**Symptom.** After all packets of a client were dropped for 2.5 to 9 s, writes that begin up to 1.3 s after the end are refused with `unavailable`.

**Cause.** The circuit breaker's probe waits for TCP's next retransmission, or for a connection attempt of growing length. A write waits only 150 ms for the probe.

**Failed attempt.** Every connection attempt got 200 ms instead of a growing time. The outages of 4.2, 8 and 9 s then had no refusal, but those of 2.5 and 3.3 s still had 3, up to 0.6 s after the end.
Their connections were probably still open and in TCP's backoff. The change was dropped, because no client with a round trip above 200 ms could connect, which a full link can cause.

Two other changes were considered and not built. Letting a refused write reopen silent connections cannot tell an outage from an overload, in which it would
add handshakes to nodes that are already late. Letting the write wait longer gives up the immediate refusals during an outage.

## A prototype that detects the outage with datagrams

When a circuit breaker opens, the client pings one storage node per 100 ms with a datagram for method 0, which needs no disk. Five unanswered pings and then an answered one mean that an outage has ended.
The client then restarts its connection attempts, closes the connections that have pending calls and no response, and expedites its node probes.
Slow disks and four paused nodes caused no reset.

| Test | Before | Prototype |
|---|---|---|
| Refusals in five outages of 2.5 to 9 s, real processes, three runs on a loaded host | 7, 3, 4 | 0, 0, 1 |
| Refusals 200 ms after 101 simulated outages of 2 to 12 s | Not run | 0 |

The remaining refusal began 0.2 s after its outage, and its cause is unknown. The prototype is not in the product, because it closes connections and has not run against the overload and fault tests.

## Fix

`OutageDetector` is that prototype with one more condition: a ping counts as lost only while no connection of the client has a response either. An overload therefore closes no connection.
The five outages on real processes then had no refusal, against 5 before, in one run each.

**Cost.** Ten datagrams per second while a breaker is open, and one handshake per silent connection after an outage.

**What remains.** Where UDP is blocked, or round trips exceed 100 ms, the first response on any connection ends the outage, so refusals can last as before.

**Test.** `OutageRecoveryTest`.

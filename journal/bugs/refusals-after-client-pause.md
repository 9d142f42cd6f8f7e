# A client refuses writes after its own pause

**Found by** the history checker: three appends were refused within 4 ms each, at the end of `client_pause`. That run recorded no cause. A simulation gives the same symptom.

**Cause.** After a pause, a write's deadline fires before the client reads the responses in its sockets. The timeout then counted against the peers in two ways.
It opened a circuit breaker, unless it came over 0.5 s after the deadline. It also marked every member with a pending shard as unreachable, after a pause of any length.

**Fix.** `PauseDetector` runs a timer every 200 ms while writes are in progress. If that timer has been 200 ms late, the timeouts of earlier requests are no evidence.

**Test.** `TimeoutDuringAPauseRefusesNoLaterWrite`. Four of its six pauses failed the next write without the fix.

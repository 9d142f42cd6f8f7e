# Dividing the write deadline

## Problem

A write must end within 2 s, and should end with a definite result. Only a commit that was sent and
not answered is indefinite, so the commit needs time for an election; but opening a segment can meet
the same election first.

## Choice

1.0 s for the shards, at least 0.9 s for the commit, and 0.1 s to return through the kernel. An
election takes 300 to 450 ms plus the retries, so each phase survives one. In the simulation, crashing
all leaders at eight points of a write fails none.

## Unknown outcomes

An unknown mutation is aborted in the background, and later requests wait for that. Waiting per file
would be the minimum, but a lookup also returns a file's size without naming its inode beforehand, so
the wait is per partition. It costs nothing extra: the partition was unreachable anyway.

`session_expired` was the awkward case. After a long pause the client's epoch is too old, and the
refusal says nothing about earlier attempts. Reporting it as unknown would fail the first call after
each pause. `GroupClient` knows whether any attempt is unanswered, so it reports unknown only then,
and otherwise the client resends. My first test of this could not fail: a write's shards take longer
than the arrival of the new map. Disabling the resend showed that, and the test now uses a create.

## Refusing after a missed deadline

The kernel queues the appenders of one inode, so without a circuit breaker the Nth waits N timeouts.
A plain breaker has three faults, found by reasoning and not by measurement:

| Fault | Remedy |
|---|---|
| One huge write misses its deadline on a healthy cluster, and small ones are refused | Stay closed if another write succeeded in the second half of its time |
| The client was paused, so its deadline passed | Stay closed if the failure is noticed over 500 ms late |
| The first write after a recovery races the probe | After 100 ms without refusals, wait up to 150 ms for the probe. Queued writers arrive back to back, and never wait |

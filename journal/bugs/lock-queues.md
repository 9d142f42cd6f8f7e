# Many lock waiters failed their own calls and other files' writes

**Found by** a model testing limits. 0.4.0 had both bugs.

## How it showed

Each figure is one run on a loaded machine.

| Load | 0.4.0 | Before the fix | After it |
|---|---|---|---|
| 2,000 range locks, 1,000 `F_OFD_SETLKW` on one mount: calls with `EIO` or `ETIMEDOUT` | 528 | 618 | 0 |
| 3,000 range locks and 3,000 waiters on 50 mounts: failed appends to another file | 768 | 0; 1 in another run | 0 |
| The longest of those appends | 1.90 s | 1.64 s | 0.21 s |

## Cause

- Every lock request, even a refused one, woke all waiters of the partition. Each parsed its inode's whole list then, and twice per poll of 300 ms. That saturated the leader's loop.
- A client sends one lock request per inode at a time, and the time in that queue counted against the timeout of 10 s.

## Fix

Only an applied change wakes waiters, and only those whose inode and range it overlaps. The leader keeps a parsed list of 16 or more locks until it changes.
Each response on an inode restarts the timeout of the requests queued for it, so they fail only when the partition stops answering.
The cost is that a call in a long queue can take over 10 s, and only a fatal signal ends that wait.

## Not changed

An exclusive `flock` passed to 9 waiters per second with 256 waiters on 2 mounts, and to 4 with 3,000 on 50 (before the fix). After each release, every waiter of a mount makes one
logged attempt, and the next unlock queues behind them. No call failed, all 256 got the lock, and other files' appends took at most 0.07 s, so this is only slow.

## Tests

`ClientLockTest.RequestsSucceedInAQueueThatExceedsTheTimeout`, `QueuedRequestsFailAfterOneTimeoutInAnOutage`, `WaitAmongManyLocksEndsWithTheReleaseOfItsRange`
and `FileLockWaitersTest`. No test asserts the leader's processor time.

# The history checker excused failures by stalls that had not happened

Found by a model that listed the stalls beside each unknown outcome of a run: writes of 2 s had up to 38 s of them.

**Cause.** A recorder samples the largest total run queue time among its client's threads. If one thread exited during a sample, the loop ended, and the sample could miss the busiest thread.
The next one then rose by that thread's whole total. It was recorded as one stall of that length, which excused every late or failed write within it. Overlapping records were also added up.
In that run, only the mounts had such records.

**Fix.** A sample skips only the thread that has exited, and time that several records cover counts once.

**Other excuses that were narrowed.** The brief allows a definite error at any time, but no unknown outcome while 12 nodes answer.

| Case | Before | Now |
|---|---|---|
| A partition that cuts off up to 4 nodes, but not the client | Any result | Only a refusal |
| A stall that ended before the write began | Any result | Only a refusal |
| `-o writeback` | No deadline | 24 s |
| The report | Counted only the excuses by stalls | Counts each by its reason |

Refusals with 3 or 4 failed nodes stay allowed, because a client's segment can then have fewer than 12 nodes. So do all failures during a stall of 0.5 s, when no node answers in time.

Two runs on 4 busy cores had no violation of the new rules. One had 17 partitions of up to 4 nodes. In those, clients that were not cut off had 2 unknown outcomes, both during a stall of 1.7 s.

**Tests.** `test_exit_of_a_thread_does_not_hide_the_delay_of_others`, `test_failed_write_is_a_violation_or_a_counted_excuse`.

**Cost.** None in the product.

# A large write on a mount exceeds 2 s (open)

**Found by** a model comparing the manual with the brief. The manual had it as the scope of P2.

**Symptom.** With 100 ms of delay on every disk, one `write` of 32 MiB took 3.7 to 3.8 s in three runs. With 200 ms it took 7.0 s.

**Cause.** The kernel sends the call in parts of 1 MiB, one at a time. The mount stores each part before it answers, and gives each its own deadline.

**Not fixed.** No fix was built. One deadline for the call would refuse every write that a slow link cannot deliver in 2 s, which succeeds today.
Answering a part before it is stored would hide the disks' latency, but not a slow link.

No answer keeps both the deadline and the write. 32 MiB are 45 MiB with parity, which a link of 100 Mbit/s needs 3.8 s to carry. At 2 s, the mount could:

| Answer | Effect |
|---|---|
| Success | Acknowledges data that is not stored |
| An error | Every repetition fails too, so the program can never write that buffer |
| A short count | Commits a prefix, which [tears the write](torn-large-writes.md). A program that ignores the count loses the rest |

**Cost.** None, because nothing changed.

**Test.** `test_large_write_on_slow_disks_meets_the_deadline` is expected to fail.

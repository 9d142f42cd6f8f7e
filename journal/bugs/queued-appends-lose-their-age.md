# Queued appends exceed the deadline, because the mount underestimates their age

**Found by** a full run of the tests on an overloaded machine, in which `test_concurrent_appends_on_slow_disks_meet_the_deadline` took 4.14 s. It tests [an earlier fix](queued-appends.md).

**Symptom.** 16 threads append to one file on disks with a delay of 200 ms. The slowest call exceeded 2 s in 5 of 12 runs. Beside 32 busy loops on the same two cores, it took up to 3.84 s.

**Causes.** A log of each search, write and refusal showed the first three. The fourth was inferred from the durations.

1. A search that fell between two writes of the file skipped it, and so forgot all waiters. The next one counted their ages from the last write. A busy machine, or a `chmod` in the queue, widens that gap.
2. A thread that writes again usually takes the kernel's lock a second time, before the woken waiter runs. The ages covered only its last write.
3. A write counted as queued only within 20 ms of the previous one. Woken threads waited for up to 100 ms for a core.
4. A woken waiter does not sleep, so a search dropped it. The last waiter of a queue was then admitted too late.

**Fix.** While any waiter is known, each search covers all recently written files. A waiter stays known until its call ends.
The ages cover two writes of the previous thread, except for that thread's own next call. The 20 ms grow to half of the previous write's duration.

| Build | Slowest call of each run, beside 32 busy loops | Runs |
|---|---|---|
| Before | 1.73 to 3.84 s | 12 |
| Causes 2 and 3 fixed | 1.59 to 3.48 s | 16 |
| Also 1 | 1.61 to 2.27 s | 16 |
| Also 4 | 1.41 to 2.25 s | 16 |

Without those loops, the second row's build had none of 16 runs over 2 s. The fourth fix took the slowest *acknowledged* append of the new tests from 2.28 s in 24 runs to 1.77 s in 48. It has no test of its own, and neither has the third.

**Wrong guess.** That slow searches were the cause. They took about 10 ms.

**Rejected.** Counting the ages from the start of the previous thread's whole series of writes. After an hour of one writer, two new ones would be refused on a healthy cluster.

**What remains.** Each refusal wakes the next waiter, which then waits for a core. On a starved machine, 45 refusals in a row take up to 0.6 s, and the last ones exceed the deadline.

**Cost.** On slow disks, a waiter that arrived late can be refused up to two writes too early, where it was one.

**Tests.** `test_queued_appends_keep_their_age_while_no_write_runs` failed in 3 of 3 runs without the fix, and `test_age_of_queued_appends_covers_two_writes_of_the_first_thread` in 2 of 3.
Both use the median of three files, so that one stall of the test process fails neither.

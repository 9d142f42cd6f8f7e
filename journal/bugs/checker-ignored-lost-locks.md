# The history checker reported the fence of a lost lock as a violation

**Found by** a model that checked histories of 0.7.0. Two runs of nine `client_pause` scenarios each then both failed, so the short run in CI could fail about once in nine.

**Cause.** A mount that is paused beyond `metadata.lock_timeout_ms` loses the lock of its recorder's critical section. As documented, all changes of that process are then refused until it unlocks.
The checker's excuse ended with the pause.

**Fix.** A mount's refusal is excused until the last call under a lock that spans its pause, plus 0.25 s for the unlock, which is not recorded. It is counted separately. An unknown or late result is not excused. The three failed histories now have no violation.

**Failed attempt.** The first version excused every refusal for 2 s after a pause. A reviewing model rejected it: only 2 of 18 pauses had lost a lock, and it also covered the library, which takes none.

**Cost.** The checker misses a needless refusal in the 0.25 s after a mount's pause.

**Test.** `test_lock_that_spans_a_pause_excuses_refusals`.

# The history checker reported the fence of a lost lock as a violation

**Found by** a model that checked histories of 0.7.0. Two runs of nine `client_pause` scenarios each then both failed, so the short run in CI could fail about once in nine.

**Cause.** A mount that is paused beyond `metadata.lock_timeout_ms` loses the lock of its recorder's critical section. As documented, all changes of that process are then refused until it unlocks.
The checker's excuse ended with the pause. For the library it lasts 2 s longer, because that recorder is paused too, and records a stall.

**Fix.** A refusal is excused for 2 s after a pause of its own client of at least 1 s, and is counted separately. An unknown or late result is not. The three failed histories now have no violation, with 8, 24 and 21 such excuses.

**Not built.** An excuse for exactly the time of the lost lock would need records of the unlocks. A separate process for the lock workloads would need no excuse.

**Cost.** The checker misses a needless refusal in those 2 s.

**Test.** `test_pause_that_can_lose_a_lock_excuses_only_the_next_refusals`.

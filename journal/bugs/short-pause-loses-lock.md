# A pause of 8 s lost a lock

**Found by** a model that tried suspected faults on a real cluster.

**Symptom.** The manual promises that locks survive a pause below 10 s. Pauses of 8.1 and 8.7 s lost one.

**Cause.** The leader counted the timeout from the last renewal, which could be 2.5 s before the pause.

**Fix.** The leader adds the renewal interval. That interval is now 1 s, so a dead holder blocks others for 11 to 12 s and not for up to 13.5.

**Cost.** A dead holder's lock lasts about 1.75 s longer on average. A holder sends one renewal per second and partition instead of 0.4.

**Test.** `ClientLockTest.LockSurvivesEveryPauseBelowTheTimeout`.

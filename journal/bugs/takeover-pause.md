# Writes wait during a takeover (open)

**Found by** a model comparing the manual with the brief.

**Symptom.** With 100,000 cached inodes, a write waits for about 0.4 s. With a mock successor that takes 4 s to load the state, it waits for 4 s.

**Cause.** No process reads the connection between the encoding of the state and its acceptance, and the kernel's requests carry no time.

**Not fixed.** No fix was built. A predecessor that answered meanwhile would invalidate the state that it has sent. Refusing the waiting writes afterwards would not make their answers earlier.
A transfer of the inodes before the pause, and of only their changes during it, would bound the wait.

A wrong guess in the manual: that calls wait up to 20 s for a slow request. `Drain` resumes the service after at most 0.8 s, and tries again later.

**Cost.** None, because nothing was changed.

**Test.** `test_write_meets_the_deadline_while_a_successor_loads_the_state` is expected to fail.

# The history checker reported a late write during a stall of the machine

**Found by** a run of CI, once, in `test_history_of_a_rolling_upgrade_has_no_violation`. The same code had passed just before.

**Symptom.** One append was refused after 8.8 s. Less its client's recorded stalls, that is 2.047 s, against a limit of 2 s. The other 66,000 operations had no violation.

**Cause.** The kernel logged a fork of its virtual machine in that interval, and the checker's own process stalled for 7.2 s of the write. Only the client's records are subtracted, and they had 6.7 s.

**Not changed.** Subtracting the checker's stalls too would excuse more late writes, and needs an independent review. So such a stall can fail this test again.

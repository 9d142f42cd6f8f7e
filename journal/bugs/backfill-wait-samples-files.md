# `backfill wait` checked only a sample of the fragment files

Found by a model checking suspected bugs.

**Symptom.** With 2,500 files per node, the command succeeded beside a truncated file in 5 of 6 runs, and later in none of 5.

**Cause.** The sample ended after 1,024 intact files, and started at the cursor of the periodic check, which advances by 256 files every 10 s. By reading, the result therefore depended on where that cursor stood relative to the damaged file, which explains the differing runs.

**Fix.** The survey has a cursor of its own, and the command repeats the request until each node has checked every file. If a survey fails, the checks of the awaited segments verify the lengths instead of trusting the index.

**Cost.** One `stat` per fragment file for each wait, on all disks in parallel. With a cold cache on hard disks, a million files per disk take hours, by extrapolation. A 0.6.0 node still answers from its sample.

**Tests.** `LostFileTest.SurveyFindsALostFileAmongThousands`.

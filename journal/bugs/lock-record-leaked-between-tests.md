# A lock record of one test turned off the buffering in later ones

**Found by** a model that ran the whole Python suite three times at once. In one run, three tests of `syncfs` got `ESTALE` from a `write` that should have been buffered.

**Cause.** An earlier test of that worker had ended a mount of the shared cluster while it held an exclusive lock. Its record stays below `/run/quorumfs-locks` until a new mount has its device number, or its session has ended.
No mount buffers the writes of a session with such a record, and all tests have one session. The result depended on how the tests were distributed, and on the device numbers that other workers took.

**Wrong guesses.** A full disk, and an inherited flag on the shared root.

**Fix.** Before each test of the shared cluster, a fixture removes that cluster's records of ended mounts. The product is unchanged: such writes are slower, but correct.

**Test.** Six earlier tests of that worker, followed by the first failed one, reproduced it. That order passed twice with the fixture.

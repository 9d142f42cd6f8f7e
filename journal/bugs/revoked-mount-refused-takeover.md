# A revoked mount could not load a new key

**Found by** a model that tested the suspects of a design review.

**How it showed.** After a job had closed a file, every takeover gave `busy`.

**Cause.** `ClaimReporter` repeated its report after every error, so the client never became quiescent.

**Fix.** After a refusal of the key or of the program's version, the claims count as unreported. The successor reports them with a new holder id. Merely dropping the report would leave an open file unclaimed. It costs nothing.

**Test.** `test_takeover_gives_a_revoked_mount_a_new_key`.

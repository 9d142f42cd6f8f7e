# Commands reported a credential's refusals as lost nodes

**Found by** a model testing the credentials.

**How it showed.** With a volume's credential, `inspect` printed `UNAVAILABLE`, `status` printed `WRITES FAIL`, and `backfill wait` never ended.

**Cause.** These commands count every error of a node as no answer.

**Fix.** They check the credential first. A revocation ends any running cluster command.

**Cost.** `inspect` needs a credential without volumes.

**Test.** `test_survey_without_the_right_is_refused`, `test_revocation_ends_a_running_command`.

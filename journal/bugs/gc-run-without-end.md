# `gc run` did not end while leaders changed

## Symptom

Found by a model that read the project's own records. In simulation it still ran after 3 minutes with a leader failure every 3 s.

## Cause

A new leader started the step again on the next poll, which the command's limit on retries never saw.

## Fix

Only the first request starts a step. A later poll of another leader is a failed attempt.

## Tests

`ReclamationTest.RunEndsWhileLeadersChangeFasterThanAStepTakes`.

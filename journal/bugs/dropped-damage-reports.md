# Damage reports beyond 1,024 were dropped

Found by a model that read the source.

## Symptom

A report was lost if 1,024 others for its partition were undelivered. The daily sweep finds missing ranges, but not a
segment that needs a rewrite.

## Cause

The queue was limited to one request.

## Fix

It is sent in several requests. The number of segments bounds it.

## Tests

`DamageReportTest.ReportBehindMoreThanOneBatchIsDelivered`.

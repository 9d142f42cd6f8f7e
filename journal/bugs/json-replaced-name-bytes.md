# `--json` printed paths that did not exist

Found by a model testing volumes and mirrors.

## Symptom

Two Latin-1 names got identical records. Final error messages also printed control characters.

## Cause

Bytes that are not UTF-8 became U+FFFD.

## Fix

They become lone surrogates, as in Python's `os.fsdecode()`. Error messages are escaped.

## Tests

`test_reports_keep_the_bytes_of_names`

## Cost

A strict JSON parser can refuse such a name.

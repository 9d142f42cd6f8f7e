# `--release=ID` released every backup

Found by a model testing the administrative commands.

## Symptom

The command printed "Released all backups", and reclamation then deleted a file that only another backup had. `partitions add 010` added 8.

## Cause

`--release` was a flag. CLI11 read the id's leading digits as true, and no id meant all. It also reads leading zeros as octal, an empty value as 0 or absent, and takes the next argument as the value of `--option=`.

## Fix

`--release` takes a value, and `--release-all` is separate. One function applies the rules to every option of every command: flags take no value, integers are decimal, and values are not empty.

## Rejected and wrong

Accepting a bare `--release` while only one backup is retained: an unset variable would still release it.

## Tests

`test_only_release_all_releases_every_backup`, `test_flag_refuses_a_value`, `test_integers_are_decimal_and_values_are_not_empty`

## Cost

Scripts that release all backups need the new flag.

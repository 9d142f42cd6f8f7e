# The timer deleted the files of retained backups

Found by a model testing the administrative commands.

## Symptom

It deleted the base of a retained incremental backup. With `RETAIN_HOURS=036`, it deleted files after 30 hours.

## Cause

The script deleted by name and age alone, with the shell's octal arithmetic.

## Fix

It passes the old files to `admin prune-backups`, which keeps the retained ones and every base of a remaining backup.

## Tests

`test_timer_keeps_retained_backups_and_the_bases_of_others`

## Cost

A file can stay one day longer, because a retention runs some minutes over.

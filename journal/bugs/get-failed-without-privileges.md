# `get -r` failed without privileges

Found by a model testing the file commands.

## Symptom

It stopped after some hundred files that Samba had written. A hard link into a directory without search permission failed too.

## Cause

Only root may set `security.NTACL`. A directory got its mode before the links to its files were made.

## Fix

Other users skip such attributes with one warning. Those modes are set last. A refused `chown` is accepted for root too.

## Tests

`test_unprivileged_get_skips_the_attributes_of_root`, `test_get_links_a_file_of_a_directory_without_search_permission`

## Cost

None.

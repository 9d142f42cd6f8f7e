# `put` made a private file readable by everyone

Found by a model testing the file commands.

## Symptom

A file of mode 600 with an ACL got the caller as its owner, mode 644 and no ACL.

## Cause

The replacement was derived from the source and the umask alone. A symlink at the destination was replaced instead of followed.

## Fix

Without `-r`, `put` follows the symlink and gives the new file the old one's owner, mode, ACL and extended attributes, without set-id bits. Every copy with metadata is accessible only to its owner until it is complete, because an inherited ACL applied meanwhile.

## Tests

`test_put_keeps_the_permissions_of_the_file_that_it_replaces`, `test_put_follows_a_symlink_as_cp_does`

## Cost

Two or three more requests per file. An earlier test required the replacement of the symlink, although the manual promised the behaviour of `cp`.

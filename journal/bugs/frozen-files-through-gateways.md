# Frozen files through the gateways

Found by two models testing NFS and Samba.

## A refused NFS write failed another user's read

Ganesha kept the descriptor of the refused write, and reopened it with `O_RDWR` for the next reader. The mount now refuses Ganesha's open for writing of a frozen file, so it has no such descriptor.
The test is `test_refused_write_does_not_fail_the_read_of_another_user`.

## Still open: overwriting

Both gateways open the file without `O_TRUNC`, by a handle or through `/proc/self/fd`, and then call `ftruncate`. That descriptor is on the readers' kernel inode, and with `O_RDWR` it would admit discarded stores again.
An NFS client would also keep the handle of the old generation. Nothing was built. The refusal is definite, and a deletion followed by a creation works.
The test is `test_smb_client_overwrites_a_frozen_file`.

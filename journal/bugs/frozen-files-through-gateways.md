# Frozen files through the gateways

Found by three models testing NFS and Samba.

## A refused NFS write failed another user's read

Ganesha kept the descriptor of the refused write, and reopened it with `O_RDWR` for the next reader. The mount now refuses Ganesha's open for writing of a frozen file, so it has no such descriptor.
The test is `test_refused_write_does_not_fail_the_read_of_another_user`.

## The old handle of a frame stayed valid

A workstation keeps the handle of a name until the directory changes or the file has no links. A recreation changes no directory, and the mount reported the retained generation with the links of the new one.
So a workstation would read the old frame for 8 s, or for as long as any mount had it open. Ganesha's GETATTR of a recreated generation now has no links, and its open gives `ESTALE`, except during a listing.
A first fix gave `ESTALE` for the GETATTR, which failed 19% of the NFS 4 listings beside a render (`test_listing_succeeds_while_frames_are_rendered_again`).
It was shown with libnfs, not with the kernel's client. The test is `test_handle_of_a_frame_has_no_links_once_it_is_rendered_again`.

## Shared locks were refused

Ganesha opens a file with `O_RDWR` for any lock, so the refusal of that mode also refused the shared locks of HDF5 and SQLite. Snapshots had always refused them.
`fsal_find_fd` repeats the open with the workstation's mode only after `EACCES`, which Ganesha now gets. It knows that mode only for NFS 4.
Admitting the open would also serve NFS 3, but an NFS 4 workstation could then map the file and lose its stores. The test is `test_workstation_takes_a_shared_lock`.

## Still open: overwriting

Both gateways open the file without `O_TRUNC`, by a handle or through `/proc/self/fd`, and then call `ftruncate`. That descriptor is on the readers' kernel inode, and with `O_RDWR` it would admit discarded stores again.
In Samba, `open_file` of `source3/smbd/open.c` always removes `O_TRUNC`, to truncate later under its share-mode lock. In Ganesha 4.3, the truncation is `vfs_setattr2` on the descriptor of a handle. Neither has a setting for it.
An NFS client would also keep the handle of the old generation. Nothing was built. The refusal is definite, and a deletion followed by a creation works.
The test is `test_smb_client_overwrites_a_frozen_file`.

An SMB open with `MAXIMUM_ALLOWED` is refused too, although that client may only want to read.
Admitting `O_RDWR` for Samba alone was considered, and not built. It needs another rule that recognizes a program, and the `ftruncate` could only recreate a file that no other descriptor of the gateway has open.

## Cost

NFS 3 workstations cannot lock a frozen file, and no gateway can overwrite one.

# A rewritten file keeps its inode number, and every seventh handle collides

Both were listed as known issues, and are still open. The options below were checked against the source, but none was built.

## The inode number

`st_ino` could hold 4 bits of the generation above the 60 of the inode id. But a directory entry has no generation, so `d_ino` would then differ from `st_ino` for every frame that was rendered again.
The classification of writes, the commands' checks for the same file and mirrors to a mount also compare `st_ino` with the inode id. A fix must change all of them together.
The test is `test_recreated_file_has_another_inode_number`.

## The handle

A node id has 3 bits for the generation. `fuse_get_dentry` gives `ESTALE` without a request if it has an inode with the handle's id and another generation, so only ids that do not collide can help.
More bits would have to come from the inode id. They would make the collision rarer, and the handles that NFS clients hold from 0.6.0 stale.
The test is `test_handle_is_valid_beside_an_open_earlier_generation`.

# Over NFS, a user could link another user's private file

**Found by** a model testing the gateways.

**How it showed.** The link succeeded, although `fs.protected_hardlinks` refuses it on a mount. It granted no access, but kept the file after its deletion.

**Cause.** `fsal_link` of Ganesha 4.3 checks only the destination directory, and `linkfile` of its VFS module calls `linkat` as root, so the mount never learns the user.

**Fix.** A gateway's mount refuses a link by root unless the kernel's rule admits every user who may write the directory.

**Cost.** That also refuses an owner's link of a file with mode 644 in a directory that others may write. The fix was rejected for this reason at first, but a gateway must not grant more than a mount. Each link needs two more queries.

**Test.** `test_workstation_links_only_what_every_writer_of_the_directory_may_link`. `test_owner_links_a_file_in_a_shared_directory` shows the cost, and is expected to fail.

# Jobs wrote to the local directory under the mount point

**Cause.** The command connected before it mounted, and gave up after 15 s. A client that booted before the cluster stayed unmounted, and a failed unit still satisfied `After=`.

**Fix.** It mounts first, and each request waits for the first cluster map. The unit has `Type=notify`, and is ready once it has mounted.

- Waiting for the cluster without a limit was rejected: the directory stays exposed meanwhile, and `remote-fs.target` blocks logins.
- Returning at once would hide a wrong key or seed. So the command still waits for `--timeout`, and then prints the cause.
- `umount -f` in the unit was rejected, because it also unmounts an idle dead mount, for the 2 s until the restart. The unit writes to fusectl's `abort`, which calls the same `fuse_abort_conn`.

**Related faults.**

| Fault | Fix |
|---|---|
| A user's mount detached a dead one before mounting, because `fusermount3` cannot cover it | It refuses, and names `fusermount3 -u` |
| Root's replacement needed a directory in `/tmp` | `fsmount` creates the new mount without a mount point |
| Under autofs, `setsid` before mounting made the process wait for its own mount | `setsid` follows the mount |

The test kernel has no autofs and runs no systemd. So the tests check the process group, the `READY=1` datagram and the unit's `ExecStopPost` command.

# The mount polls the mount tables for bind mounts and nested mounts

**Problem.** Containers bind single files, and mount volumes below other volumes. A bind-mounted file gave `ESTALE` 10 s after its source was replaced, because only opens claim a file.
On Linux 6.1, a lookup that failed in an outage detached the mounts below that name for good.

| Option | Result |
|---|---|
| Claim every file whose inode the kernel has | Rejected. The kernel keeps unused inodes until memory is short, so deleted files would keep their space |
| Confirm the old entry when a lookup fails | Rejected. [It trades an error for a wrong answer](../bugs/failed-lookup-breaks-getcwd.md) |
| Fail every repeated lookup with `ENOMEM` | Rejected. Nearly all errors of an outage would be misleading |
| Wait for changes of `/proc/self/mountinfo` | Misses the namespaces of containers |
| `stat` each mount point through `/proc/PID/root` | Rejected. It can hang on another file system, and makes a concurrent `umount` fail with `EBUSY` |
| Read the tables of all namespaces every 2 s, and match paths with the node table | Chosen |

Polling stops 30 s after the last request. A replaced file is retained for 8 s, so one that is bound and replaced at once is still found, by its last name.

**Limits.** A file with several hard links is missed if another of its names is looked up before the next poll. So is a namespace without a process, [on older kernels](../bugs/bind-mount-without-process.md).

**Tests.** `test_related_mounts.py`. Its nested mount needs an old kernel to fail: it failed on Debian's 6.1.197 under QEMU before the change.
Afterwards the emulated nodes were too slow for its set-up, so the same steps ran from a script against nodes outside the virtual machine, and kept the mount.

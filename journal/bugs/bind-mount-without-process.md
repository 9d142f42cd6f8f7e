# A bind-mounted file lost its contents in a namespace without a process

**Found by** a model testing the mount.

**How it showed.** A mount namespace was kept only by a descriptor. Another client replaced a file that was bind-mounted there, and 8 s later its reads gave `ESTALE`.

**Cause.** The mount [claims the bind-mounted files](../decisions/related-mounts.md) that it finds in `/proc/PID/mountinfo`, and no process showed that table.

**Fix.** Each poll also walks the kernel's list of namespaces with `NS_MNT_GET_PREV` and `NS_MNT_GET_NEXT`. It reads those that `/proc` has not shown with `listmount` and `statmount`.
Only the claims use that result. libmount 2.38 has no interface for it, and the headers of Linux 6.1 lack the structures.

| Rejected by reading | Reason |
|---|---|
| Keep a claim after its mount has left the tables | It misses a namespace whose process ends before the first poll. And `FORGET` comes only when memory is short, so deleted files would keep their space |
| Search `/proc/*/fd` for namespaces, and enter each with `setns` | Every poll would read all descriptors of the machine |

**Cost.** Three system calls per namespace and poll, and one per mount of a namespace without a process.

**Still open.** The calls need Linux 6.12 and `CAP_SYS_ADMIN`. Later kernels can refuse the walk in a container.

**Tests.** `test_bind_mounted_file_survives_in_a_persistent_namespace`. `test_bind_mounted_file_survives_without_listmount` is expected to fail.

# The NFS gateway admitted users whom an ACL or a snapshot's ancestors refuse

**Found by** a model that compared the mount with NFS-Ganesha's source.

**How it showed.** After `setfacl -m u:1001:rw` on a file of mode 600, a member of the owning group read and overwrote it over NFS. Another user read `DIR/.snapshots/NAME` although `DIR` had been below a directory of mode 700.

**Cause.** Ganesha 4.3 looks up and opens files as root, and decides from `st_mode` (`fsal_check_access_no_acl`). With an ACL, the group bits are the mask. The check of a snapshot's ancestors admits root.

**Fix.** A gateway's mount reports a mode that is safe for every user of each class, and mode 0 for a version with restricted ancestors. It also hides execute-only bits, because NFS permits reads for them, and clears set-id bits at Ganesha's truncations.
`device_minor` marks a gateway. So does Ganesha's first `opendir`, because an export works without that option.

| Rejected | Reason |
|---|---|
| Reduced modes only in the replies to Ganesha | The kernel shares cached attributes between callers, so every cached path would have to be found |
| `EACCES` for the lookup of a restricted version | Ganesha fails a whole listing if one lookup fails |
| Keeping the mask when `chmod` repeats the reported bits | `chmod 600` would then leave named users their rights |

**Cost.** Named users and groups gain nothing over NFS, and can lose access on the gateway's own mount. `chmod u+x` there can reduce a mask.

**Test.** `tests/cluster/access/test_nfs_permissions.py`.

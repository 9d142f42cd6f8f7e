# Three statements about NFS were untrue

Found by a model testing the gateways. The tests are in `test_nfs_documented_behaviour.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A deleted file of a tree for temporary files stayed readable over NFS 3, and kept its space | Ganesha's descriptor claimed it | Ganesha's descriptors claim no file that has a name |
| A workstation would keep its listing of `.snapshots` | The directory's times were always 0 | On a gateway, they are the present time |

## Still open: hard links

A workstation's user can link a file that the user may not read or write. `fsal_link` of Ganesha 4.3 checks only the destination directory, and `linkfile` of its VFS module calls `linkat` as root, so the mount never learns the user.
The mount could refuse every link that is unsafe for some writer of the directory. That would also refuse owners' links of files with mode 644 in shared directories. The link grants no access to the contents.

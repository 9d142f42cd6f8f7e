# Three statements about NFS were untrue

Found by a model testing the gateways. The tests are in `test_nfs_documented_behaviour.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A deleted file of a tree for temporary files stayed readable over NFS 3, and kept its space | Ganesha's descriptor claimed it | Ganesha's descriptors claim no file that has a name |
| A workstation would keep its listing of `.snapshots` | The directory's times were always 0 | On a gateway, they are the present time |

The third was that [hard links](nfs-unprotected-hard-links.md) ignored `fs.protected_hardlinks`.

**Cost.** Workstations do not cache the listing of `.snapshots`.

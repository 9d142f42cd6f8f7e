# Six older records of the mount, run again

A model testing the mount ran what the journal had only argued. The tests are in `test_concurrent_replacements.py`.

| Record | Result | State |
|---|---|---|
| `setxattr` of `quorumfs.buffered` beside recreations | `ESTALE` in 170 of 271 calls | Fixed: it follows the replacement, as other attributes do |
| `setxattr` beside replacements with another mode | `ESTALE` in 1 of 463 calls | Open. The kernel has checked the old file's permissions, and has used its one repetition |
| `..` of a moved directory | The old parent, beside 4 loops of `mkdir` in it | Open. An error after 2 s would also fail every call in that directory that does not use `..`. It was not built |
| A bind-mounted file in a namespace without a process | `ESTALE` | Open. The mount finds namespaces through `/proc`. No fix was tried |
| Truncating opens of a moved file | 138 of 200 refused with disks of 30 ms | Open. The refusal is definite. No fix was tried |
| A removal in the root after a move | Did not repeat in 8 variants | |

`ENOTCONN` in a covered mount still occurs. It is the refusal that replaces a wrong `..`, and `test_parent_in_a_hidden_mount_follows_a_move` asserts it.

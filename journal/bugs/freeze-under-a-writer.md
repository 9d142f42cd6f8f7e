# Files froze under a writer, or after its death

Found by models testing the connectors, the gateways and the documented exceptions.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A killed program's partial file | The kernel closes its descriptors like any others | A close by a thread that a signal is terminating counts as a failed write | `test_file_of_a_killed_writer_does_not_freeze` |
| Python's `r+b` | The open registered no writer | It does | `test_update_mode_of_the_library_prevents_the_freeze` |
| A restart of an NFS gateway | Ganesha's descriptors do not follow an NFS 3 client's opens | A file that Ganesha writes does not freeze | `test_file_does_not_freeze_when_the_gateway_closes_it` |

Such files stay unfrozen, and are read like ordinary ones. Each close of a write-once writer reads one file in `/proc`.

## Still open

`write-once -r on` freezes a file that was opened for writing before it had the attribute. The cluster has no record of such a descriptor, and a registration of every writer would cost each ordinary open a commit.
Skipping recently changed files would only narrow the window. Neither was built. The test is `test_recursive_command_skips_a_file_that_was_opened_before`.

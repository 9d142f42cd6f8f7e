# Files froze under a writer, or after its death

Found by models testing the connectors, the gateways and the documented exceptions.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A killed program's partial file | The kernel closes its descriptors like any others | A close by a thread that a signal is terminating counts as a failed write | `test_file_of_a_killed_writer_does_not_freeze` |
| Python's `r+b` | The open registered no writer | It does | `test_update_mode_of_the_library_prevents_the_freeze` |
| A restart of an NFS gateway | Ganesha's descriptors do not follow an NFS 3 client's opens | A file that Ganesha writes does not freeze | `test_file_does_not_freeze_when_the_gateway_closes_it` |

**Cost.** Such files stay unfrozen, and are read like ordinary ones. Each close of a write-once writer reads one file in `/proc`.

A fourth case was a [writer that precedes the attribute](freeze-under-earlier-writer.md).

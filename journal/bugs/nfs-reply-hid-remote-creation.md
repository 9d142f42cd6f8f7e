# An NFS reply said that a changed directory was unchanged

**Found by** a model testing the gateways, also in 0.6.0.

**How it showed.** Another mount had just added a file. In 6 of 6 tries, the earlier attributes in the reply to a CREATE equalled those that the workstation had cached.
By RFC 1813, a client may then keep its cached entries, including the absence of that file. No kernel client was available to show that.

**Cause.** A directory's times are up to 1 s old under a read lease.

**Fix.** A mount with `device_minor` takes no read leases. The script then found 0 of 6. Ganesha reads those attributes in a call of its own, so a change between that and the creation is still hidden, as on any file system that it exports.

**Cost.** Each use of a directory's attributes on a gateway takes a query. A model testing the fix measured it over NFS 3, in one run each on a loaded machine:

| Operation | Before, ms | After, ms | With 1 ms of delay on all nodes |
|---|---|---|---|
| LOOKUP of a file | 1.8 | 3.3 | 16 and 38 |
| LOOKUPs of 8 nested directories | 1.2 | 17 | 2 and 375 |
| READDIRPLUS of 300 files and 300 directories | 420 | 1,050 | 3,500 and 13,800 |

Not built: keeping the leases for entries and permissions, and fetching only the times.

**Test.** `test_gateway_reports_the_current_times_of_a_directory`.

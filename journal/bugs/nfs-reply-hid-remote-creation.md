# An NFS reply said that a changed directory was unchanged

**Found by** a model testing the gateways, also in 0.6.0.

**How it showed.** Another mount had just added a file. In 6 of 6 tries, the earlier attributes in the reply to a CREATE equalled those that the workstation had cached.
By RFC 1813, a client may then keep its cached entries, including the absence of that file. No kernel client was available to show that.

**Cause.** A directory's times are up to 1 s old under a read lease.

**Fix.** A mount with `device_minor` takes no read leases. The script then found 0 of 6. Ganesha reads those attributes in a call of its own, so a change between that and the creation is still hidden, as on any file system that it exports.

**Cost.** Each use of a directory's attributes on a gateway takes a query. Not measured.

**Test.** `test_gateway_reports_the_current_times_of_a_directory`.

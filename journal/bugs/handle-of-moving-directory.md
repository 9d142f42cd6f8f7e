# The handle of a directory gives `ESTALE` during its move (not fixed)

**Found by** a model testing the gateways, also in 0.6.0.

**How it shows.** The gateway's kernel has evicted a directory that another mount moves 10 times per second. 41 of 2,501 GETATTR requests gave `ESTALE`, and none without the moves. The next request succeeds.

**Cause, by reading.** The kernel's `reconnect_one` asks for the parent, lists that for the name, and looks the name up. After a move between those steps, it gives up.

No fix was built. The mount could fail that listing with `ENOMEM`, the only error that does not become `ESTALE`, but that is no success either.
Or it could keep the directory from moving during the three requests, with a read lease. A gateway [takes none](nfs-reply-hid-remote-creation.md), and no request marks the end of the call.

**Cost.** None.

**Test.** `test_handle_of_a_directory_is_valid_during_its_moves` is expected to fail.

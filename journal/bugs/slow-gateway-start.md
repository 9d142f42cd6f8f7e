# A gateway that started slowly refused its first changes

**Symptom.** On an overloaded machine, two new gateways of the test suite answered every change with `NFS3ERR_JUKEBOX` or `NFS4ERR_DELAY` for some seconds, and 12 tests failed. They passed alone.

**Cause.** A gateway refuses changes for 5 s after 11 s without the controller, because another gateway may have replaced it. That time counted from the construction of the mount's state.
Obtaining `device_minor` then creates and frees hundreds of file systems on the event loop, so no probe could be answered. The failed runs' mount logs were not kept, so that they took this path is inferred.

**Fix.** The monitor starts once the file system is mounted. No request can be older than that. A takeover inherits requests, and still counts from its start.

**Cost.** None.

**Test.** `test_slow_start_of_a_gateway_is_no_silence` delays the first `fsopen` by 12 s, and failed without the fix.

# A busy mount's kernel kept old sizes, for ever after a lost notification

**Found by** a model that fuzzed mappings, and a model that tested applications.

**How it showed.** The fuzzer got `SIGBUS` without a fault. Its author suspected the mount's own appends, but on a loaded machine all 6 processes failed after any kind of remote extension,
and none did with a watch timeout of 20 s. Separately, after network failures of 0.5 s and 9 s, a reader's kernel still had the old size 30 s later.

**Cause.** The leader stopped awaiting a mount for up to 5 s once it had timed out, or once its delays beyond 10 ms added up to 300 ms. A busy machine reaches that sum in ordinary use.
And a notification that was not awaited could be lost without ending the session, so the mount never registered again.

**Fix.** The rule is removed. Every notification is awaited, and a lost one ends the session.

**Cost.** A slow reader delays each change of its files by up to 300 ms. The kernel sends one append at a time, so 64 threads beside a reader that ran for 20 ms in every 220 needed up to 8.7 s per call, on a loaded machine.
The rule had been added for that case, which is now a known issue.

**Tests.** `test_slow_mount_does_not_report_the_old_size` and `test_mount_that_has_timed_out_loses_its_next_session_too` in `tests/cluster/test_file_watches.py`.
`test_concurrent_appends_beside_a_slow_reader_meet_the_deadline` is expected to fail.

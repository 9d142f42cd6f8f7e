# An output option replaced /dev/null

**Symptom.** `quorumfs bench night --manifest /dev/null`, run as root during a measurement, left a regular file in place of the device, for every program on the machine.
`bench --report` and `mount --pid-file` did the same. The mount then also removed the file at its exit. Three processes with that option raced for `/dev/null.tmp`, and one ended without a report.

**Cause.** `write_text_file` wrote `PATH.tmp` and renamed it over whatever had the name.

**Fix.** Only a regular file or an absent name is replaced. Anything else is written in place, so `/dev/stdout` and pipes work, and a symlink to a configuration file stays a symlink. Such a write is not atomic.

**Cost.** One `lstat` per file. None of these files is on a request's path.

**Test.** `test_report_does_not_replace_a_device_or_a_symlink` failed in both cases without the fix.

# A write waited behind a truncation if the file's opener had ended

**Found by** a model testing [the refusal of blocked writes](write-behind-kernel-lock.md).

**How it showed.** In an outage, a write gave `EIO` after 9.8 s instead of 1.3 s, if a thread that had since ended had opened the file.

**Cause.** The search for waiting writes covers the sessions of the file's openers, and `getsid` fails for an ended thread.

**Fix.** Each open records its session.

**Test.** `test_write_is_refused_in_time_after_the_exit_of_the_opener`.

**Cost.** One `getsid` per open.

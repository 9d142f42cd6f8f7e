# `sendfile` to a socket sends part of a write

**Not fixed.** Found by a model that read the manual's limits against the brief.

**How it shows.** A file is overwritten during a `sendfile` to a slow socket, which gets old bytes and then new ones.

**Cause.** `splice_direct_to_actor` reads one pipe of pages at a time, and the other client's write drops the pages in between.

**Failed attempt.** A prototype recorded the file's version at a call's first page read, and failed its later page reads after a change. One call asked for 900,000 bytes:

| Pages before the call | Result |
|---|---|
| None | A short count of 196,608, all old bytes |
| Cached | 196,608 old and 703,392 new bytes, as before |

A call that starts in cached pages sends no request, so the mount does not know its first version. A caller's loop also continues after the short count, so its socket gets the same mixture, and a caller without a loop would send a truncated file.
Giving the call its old version would put old pages into the cache that all readers share. Refusing `sendfile` made nginx serve empty files.

**Test.** `test_sendfile_to_a_slow_socket_is_not_torn` is expected to fail.

# On a slow link, close dropped buffered frames that unbuffered writes stored

**Found by** a model that limited a mount's bandwidth.

**How it showed.** At 30 Mbit/s, four processes wrote 8 MiB each to a write-once tree. Every `close` gave `EIO`, although commits were succeeding.

**Cause.** A file could buffer 9 MiB whatever the link's rate, and a flush has 10 s for all of it.

**Fix.** A file buffers only 2 MiB unless its last large commit was fast. `write` then waits instead.
That alone failed the test: two files kept the link busy, and the commits of the other two were refused for 10 s. So a large commit now also waits up to 3.3 s for those that were refused before it.

**Rejected.** A new deadline after each commit would break the promise that `fsync` and `close` return within 12 s.

**Cost.** A writer waits for the first commit of a file after 2 MiB.

**What remained.** The real cluster stored those frames in 5 of 5 runs, but at about a third of the link's rate. So a slightly slower link, or more files, can still fail a flush.

## Second fix

The refused commits still ran together, so their shards filled the link and all missed their deadlines. And no limit per file can help once there are enough files.

- While a large commit is being repeated, the mount's large commits run one at a time, in parts of 256 KiB.
- The time of those attempts that are not refused does not count towards the 10 s. So the option that was rejected above is now taken, but only after a refusal: waiting is better than dropping data that the link is delivering.

**Cost.** On a slow link, `fsync` and `close` can exceed 12 s. After a refusal in an overload, a mount's large buffered commits are serial until the refused ones have ended.

**Limit.** By calculation, a link below about 3 Mbit/s still fails a flush, as an outage does.

**Tests.** `SlowLinkTest`, from 24 files at 30 Mbit/s to 6 files at 5 Mbit/s, and `test_frames_are_stored_at_30_megabits_per_second`.

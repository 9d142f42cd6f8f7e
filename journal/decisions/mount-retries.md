# Repeating writes on the mount

Some writes cannot be repeated by their program. All of them use one loop, `retry_operation`, and differ only in when it stops.

## Pages of a shared mapping

The kernel sends up to 256 requests of 1 MiB at once, each had 1 s for its shards, and the pages of a failed request are dropped.
One run each, with 14 local nodes whose whole loopback interface was shaped by `tbf`:

| Link | Mapping | 0.3.0 | Paced and repeated |
|---|---|---|---|
| 1 Gbit/s | 384 MiB | `EIO`, 80 MiB lost | Intact, 6.2 s |
| 200 Mbit/s | 128 MiB | `EIO`, 121 MiB lost | Intact, 10.5 s |
| Not shaped | 384 MiB | Intact, 1.1 s | Intact, 1.8 s |

The times include the faults that read the pages, which [also became slower](mount-system-calls.md#cost).

- **A lower `max_background`.** Not built. It also delays releases and AIO, and one refusal still loses pages.
- **10 s of retries from each request's arrival.** Not built. A queue of 256 MiB takes longer than that below 300 Mbit/s.
- **4 MiB in flight, and retries until no page write has succeeded for 10 s.** Chosen.

The kernel reports a lost page once, so a second `msync` succeeded. The mount now answers FSYNC, instead of disabling it with `ENOSYS`, and repeats the error.

## The bound of a writeback fsync

Each of up to nine commits had its own 10 s, so a cluster that returned briefly every 10 s held `fsync` for about 100 s.

- **10 s from when a write was buffered.** Not built. It drops the writes of a stream on a slow link although nobody waits for them.
- **Fail `fsync` at 12 s, and keep committing.** Not built. The error would no longer be definite.
- **`fsync` and `close` give all writes that they wait for one deadline.** Chosen. Reads and `stat` set none, so that an observer cannot cause a loss.

## Hard mounts

One `EIO` ends a render job, but P2 asks for an answer, so waiting is an option. It removes the two deadlines above, and runs each request's handler in the same loop.

An unknown outcome cannot be repeated: an append would apply twice, and a `mkdir` would meet its own directory.

- **Read the file to find out.** Not built. Another client can have appended the same bytes, or truncated them.
- **Wait for the abort.** Chosen. The session already aborts such a sequence in the background, and the abort returns the mutation's result if it has one.
  After the session has expired it returns nothing, and the outcome stays unknown.

A lock request does not wait for that result, because a grant from before the outage may have expired. It is idempotent, so it is sent again.

The kernel sends no interrupt for an AIO request or for the `close` of an exiting process, so a hard mount polls each waiting caller once a second. A killed `close` gets its reply
while its handler continues, so that the locks are still released after the buffered writes.

# Runtime, cancellation and RPC

## Problem

The same protocol code has to run on real sockets and in a seeded simulation that can kill a node at
any suspension point. A write costs 15 request/response pairs, so the per-message cost matters too.

## Options

None of these was benchmarked against another; the choice was made on the requirements.

| Option | Verdict |
|---|---|
| Asio's own coroutines throughout | Their timers use real clocks and cancellation is cooperative, so a simulated crash would run clean-up code that a real crash does not. Every translation unit would include Asio |
| Hand-written epoll loop | Fewest system calls, but resolver, timers, signals and thread pool would all be ours |
| A small `Task` and `Runtime` over Asio, confined to three files | Chosen |

The loop and the sockets were later moved directly onto epoll, and Raft onto one connection per pair of
nodes; see `small-write-path.md`.

## Decisions

- **Cancellation is destruction.** Every awaiter unlinks itself in its destructor, and a `TaskScope`
  destroys its frames. A simulated crash is `node.reset()`. Disk jobs are the exception that needs
  care: cancelling one waits for the worker, so that lambdas can capture by reference.
- **One loop per process.** No locks in protocol code. A machine with many cores runs several nodes.
- **Batches form when the loop is idle** (`schedule_when_idle`), never on a timer.
- **The timer only moves earlier.** Nearly every deadline is cancelled, and rearming is a system call.
- **Every request names its node id**, so a wiped node at the same address cannot acknowledge for its
  predecessor.
- **`kNotSent` and `kNoResponse` are different errors.** Definite answers to writes depend on it.
- **`TCP_USER_TIMEOUT` is 3 s.** Otherwise TCP's exponential backoff keeps a connection silent for
  about as long again as a partition lasted.

## Checksums inside the stripe

The starting design had one client checksum per stripe. Kept in the extent, it would force a 4 KiB read
to fetch a whole stripe and would have to be recomputed when extents are split. Cells of 4,092 bytes
with an in-band CRC32C, seeded with segment, shard index and offset, cost 40 bytes on a 13 KB write,
are covered by parity, and also catch misplaced data.

## Sessions without a round trip

3,000 clients and 256 partitions make 768,000 sessions, too many to open and keep alive. A mutation
instead carries the epoch in which it was first sent. A partition opens the session implicitly if that
epoch is not below its replicated session watermark, and only drops sessions below the watermark. A
retry carries the same epoch, so it either finds its result or is refused; it cannot apply twice.

## Measurements on virtual machines

30 one-core storage machines, 9 two-core metadata machines, 4 load generators; 2,400 writes/s.

- **Congestion control: no gain.** The machines default to BBR, and its pacing was suspected of
  delaying shards. Per-socket Reno, alternated with BBR, gave a write p50 of 10.9 to 17.2 ms against 11.6
  to 18.4 ms, and a p99 of 39 to 63 ms against 39 to 53 ms (last two pairs of runs, four generators).
  The system's choice stays.
- **The tunnel is the cost.** At 2,300 shards/s a storage machine was 93% busy, of which the node
  process had 22%; the network tunnel and the virtual disk had the rest.
- **Raft's one-way messages cause pure acknowledgements.** Each direction has its own connection, and a
  metadata node sent 259,000 empty segments for 375,000 that it received.
- **Key exchange.** The system's OpenSSL configuration preferred P-384 (874 operations/s against 23,344
  for X25519), and handshakes took 63% of a 300-client generator's CPU. The group is now fixed.

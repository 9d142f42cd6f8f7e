# Connection setup: DNS, handshake floods and TCP timeouts

Figures are from `connection_benchmark` on a loaded 32-core AMD EPYC virtual machine with OpenSSL 3.0.19, old and new
code alternately. The benchmark has no Raft replica: a 1 ms timer stands in for its heartbeats.

## DNS

Every connection called `getaddrinfo`, and glibc has no cache. With a silent DNS server, a model-labelled review saw
55 of 55 writes of an idle client fail, with an error that did not mention DNS. Options, none benchmarked:

| Option | Verdict |
|---|---|
| Numeric addresses in the cluster map | A node's own name often resolves to 127.0.1.1, and clients may see other addresses than the controller. Seeds would still need DNS |
| Use the cached address at once and refresh it afterwards | After an address changes, every client's first connection goes to the old one, even with healthy DNS |
| Wait 50 ms for a lookup, then use the last address | Chosen. With healthy DNS nothing changes; an outage costs a connection at most 50 ms |

- A client uses few of the nodes, and a new segment can be on any. So `MapSubscriber` looks up all of them, one at a time.
- The cache belongs to the process, because bulk streams connect from other loops.
- The threads are detached. A joined pool delayed the exit of a process by its pending lookups, 10 s each.
- Not covered: a process that starts during the outage, and an address that changes during it.

## Handshakes

Handshakes took 30% of the nodes' time in a flood (`overload.md`), on the loop that runs Raft.

| Option | Verdict |
|---|---|
| Only `SSL_do_handshake` in a thread pool | Not built. Accepts, reads and writes stay on the loop, also for peers without a key, and each step waits for an iteration of a busy loop |
| Accepted streams stay on a worker thread | Not built. Two wakeups for every request |
| A thread accepts and authenticates, then moves the stream | Chosen |

Six runs of each, in two series:

| 3,000 connections | Old | New |
|---|---|---|
| Within 1 s: the loop's processor time per connection | 289 to 308 us | 21 to 26 us |
| The whole server's | 289 to 308 us | 302 to 327 us |
| The client's | 319 to 354 us | 311 to 357 us |
| Longest stall | 1.1 to 7.9 ms | 0.6 to 3.6 ms |
| At once: connections established | 1,024 | 3,000 |
| Longest stall | 14 to 73 ms | 0.4 to 0.9 ms |

In one earlier pair with all cores busy, the stalls were 39 against 9 ms, and 77 against 6 ms. The move costs the server
about 5%: a wakeup and a second epoll registration. One thread completes 3,000 to 4,600 handshakes a second.

Eviction was real: with a limit of 1,024 pending handshakes, each new connection closed the oldest, and two thirds of a
burst failed. Now the listener stops accepting at the limit, and replaces a handshake only once it is 2 s old. The limit rose
to the default listen backlog, 4,096, so that a backlog full of silent peers drains in one such period. 9,000 connections at
once all completed, in 2.6 s. The price: pending handshakes can hold 180 MiB instead of 45, and peers without a key that open more
than 2,048 connections a second fill the backlog.

The thread at first seemed to raise the median latency from 2 ms to between 6 and 16 ms. `strace -T` showed `accept4` taking
20 to 30 ms at descriptors 256, 512, 1,024 and 2,048: the benchmark did not reserve its descriptor table as the binary does.
With that, the median is 1.2 to 1.9 ms.

## The cost of one connection

The guess was that OpenSSL's settings would remove much of it. They do not. Handshakes in memory, the variants interleaved,
1,000 of each (the second of two runs; the first was 6% slower throughout):

| Change | Client, us | Server, us | Bytes | Kept |
|---|---|---|---|---|
| None | 209.1 | 197.3 | 543 | |
| No middlebox compatibility | 204.9 | 196.7 | 467 | Yes |
| One signature algorithm | 206.1 | 197.8 | 519 | Yes |
| Client key derived once | 206.1 | 193.6 | 543 | No |
| One TLS 1.2 cipher | 207.2 | 198.2 | 543 | No |
| No ticket, encrypt-then-MAC or extended master secret extension | 206.8 | 197.5 | 531 | No |
| All five | 203.6 | 194.7 | 431 | |
| P-256 instead of X25519 | 319.1 | 279.1 | 609 | No |

Deriving the key once cannot affect the client, so 3 us is noise. Tickets and the session cache were already off, and idle
buffers released. In the profile, key generation has 14%, algorithm fetches inside libssl about 5%, and the kernel 27%.
A handshake without X25519 would lose forward secrecy. Accepted sockets now inherit their options, which saves four system calls.
Only fewer connections make a client's start much cheaper.

## Assumptions about TCP and TLS

| Suspicion | Experiment on Linux 7.3 | Decision |
|---|---|---|
| A lost SYN costs 1 s, a shard's whole timeout | True | A new socket after 200 ms |
| `TCP_USER_TIMEOUT` closes a live peer with a zero window | True: after 3.4 s without reads, and after 4.0 s at 10 KB/s. A reader of 100 KB/s stayed connected | Kept. Loops always read, so such a peer is paused, and the queued writes have expired. A timer in the process would not stop the retransmissions of a killed or paused sender |
| It overrides the keepalive count | True: one lost probe closed the connection | Kept. It costs one reconnection. 9,000 idle connections cause at most 300 probes a second (calculated) |
| No key update | True by the source | Each sender updates its key after 2^23 records |
| A stale OpenSSL error closes a connection | True, after a partial record | The queue is cleared before reads |

## Cost in 0.6.0

`build/release/connection_benchmark` opens 3,000 connections over loopback. These are three runs each on six
cores of a heavily loaded AMD EPYC virtual machine.

| | Within 1 s | At once (`--arrival-period-ms 0`) |
|---|---|---|
| Client's processor time per connection | 237 to 347 us | 252 to 288 us |
| Server's | 242 to 363 us | 254 to 283 us |
| Of that, on the server's event loop | 20 to 25 us | 17 to 19 us |
| Most processor time of that loop between two 1 ms timers | 0.5 to 0.7 ms | 1.2 to 2.5 ms |
| Server's peak memory per connection, without the kernel's | 14 to 24 KiB | 48 to 50 KiB |

# Processor time per write

**Question.** A write of the night takes about 2 ms of processor time in the client and all nodes, and 0.79 ms in a minimal program with the same two rounds.
The goal is half the time of 0.5.0, without added latency.

**Method.** Each variant has its own cluster of 14 storage and 9 metadata nodes on tmpfs, with an MTU of 1,500. The clusters of one comparison run *at the same time* on the same
6 vCPUs of a shared AMD EPYC machine, whose load average was 40 to 400. Alternating runs were useless there. *Night* is `bench night --rate 1000 --clients 20`, and *lone* is
`bench append --writers 1 --size 600`. The machine has no instruction counters.

**Where the time goes.** A storage node spends 60 us on a shard, half of it in user space, although no function has more than 5%. It sleeps between two shards,
and wakes with cold caches. The cost therefore follows the number of cache lines that a request touches, in code and data.

## Result

**The goal is missed: a write takes 0.89 times the time of 0.5.0 on tmpfs, and 0.84 times on a disk.** Cells have one value per run of the night.

| | 0.5.0, us | Now, us | 0.5.0, p50 / p99 ms | Now, p50 / p99 ms |
|---|---|---|---|---|
| tmpfs | 2,166, 1,979, 1,970 | 1,939, 1,736, 1,766 | 3.2 / 11.6, 2.7 / 10.5, 2.8 / 13.1 | 2.8 / 11.9, 2.4 / 9.7, 2.3 / 9.5 |
| A busy ext4 disk, MTU 60,000 | 2,486, 2,479, 2,558 | 2,039, 2,134, 2,114 | 11.6 / 123, 10.9 / 84, 10.4 / 104 | 11.3 / 147, 10.4 / 99, 9.5 / 109 |

The higher p99 on the disk is unexplained. Other programs used that disk, and the p99 of one variant ranged from 21 to 272 ms.

The limit is the number of packets and wake-ups, which equals that of the minimal program. About half of the remaining time is in the kernel. Only waiting for larger batches reduces it, and that adds latency.

## Changes

Cells are the total in us per write, one per run.

| Change | Load | Without | With |
|---|---|---|---|
| TLS records without libssl, and OpenSSL for long datagrams | Night | 2,057, 1,979 | 1,963, 1,862 |
| A stack of freed blocks in front of mimalloc | Lone | 1,788, 1,659 | 1,654, 1,564 |
| Datagrams stay unread during a journal write | Night on ext4, MTU 60,000 | 2,161, 2,011 | 1,820, 1,708 |
| Four small changes; storage nodes only | Lone | 905, 906 | 887, 856 |

- **TLS records.** libssl and libcrypto had 7 to 11% of each role's samples, mostly for messages of 100 bytes. OpenSSL still performs the handshake. The records are unchanged on the wire,
  and a test exchanges them with libssl. Nettle encrypts messages below 2 KiB. Above that OpenSSL does, because Nettle 3.8 had 15% of a client's samples at an MTU of 60,000. The threshold is an estimate.
  Nettle's tables add about 5 KiB to the peak memory of a connection.
- **Freed blocks.** `operator new` had 5% of the samples, in the first access to each block. tcmalloc, which reuses the last freed block, gains the same or slightly more (1,591, 1,561).
  It would have changed how nodes return memory. An earlier comparison on separate machines had not resolved a gain of this size.
- **Unread datagrams.** A shard that arrived during a write woke a second thread, which then had to be woken again for the write's completion. Wake-ups of storage nodes fell from 17-21 to 10-13 per write,
  their time by 23%, and the client's by 13%, because it pays for wake-ups on loopback. The p50 was 31 and 64 ms without, and 32 and 60 ms with it, on a busy disk. Four more pairs on a quieter disk
  saved 7 to 9% in total. Their p50 changed by -0.6 to +0.4 ms, and their p99 was lower in each. This row includes the four small changes.
  The journal's [pacing](../decisions/journal-pacing.md) did this already, but only on machines with fewer than 8 cores.
- **The four small changes** are too small to measure separately: no poll after a blocking call unless a timer has expired; no allocation in an admission queue with one flow;
  the 32 headers of `recvmmsg` are set up once; and a shard extends its run of pending bytes in place.

## Idle processes

With 4 partitions, a storage node takes 0.11% of a core and wakes 10 times per second. A mount takes 0.03% and wakes 3 times.
A metadata node takes 1.8% and wakes 150 times. About an eighth of that is the handshakes of the listener probe, and most of the rest is Raft's heartbeats, which the failover time requires. Nothing was changed.

## Not kept

| Idea | Result |
|---|---|
| The program's code and heap on huge pages | Lone: 1,767 and 1,607 against 1,787 and 1,610 |
| Keeping freed memory for 20 s instead of 2, so that pending shards cause no page faults | Night for 30 s, MTU 60,000: 1,969 and 1,964 against 1,965 and 1,949 |
| Followers apply every 256 entries or 100 ms, instead of 64 or 20 ms | Followers: 436, 427 and 424 against 466, 452 and 459. That is 1.5% of the total, and a takeover or a read on a follower would wait for the longer backlog |
| The same, with apply threads only from 256 entries | No further gain |
| Shards of several datagrams, instead of TCP | Not built. At an MTU of 60,000 nearly all shards are datagrams, and a write took about as long as at 1,500, in separate runs |
| Leaving connections unread during a journal write | Not built. They also carry reads |
| Commits as datagrams | Not built. It would save one or two TCP acknowledgements of about 34 packets, and a commit's deadline refers to its connection |
| Waking a client once per quorum instead of once per response | Not built. UDP has no low-water mark, and the slow-node verdicts need each response's time. A generator hides this cost, because its clients share threads |

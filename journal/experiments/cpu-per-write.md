# Processor time per write

**Question.** A write of the night takes about 2 ms of processor time in the client and all nodes, and 0.79 ms in a minimal program with the same two rounds.
The goal is half the time of 0.5.0, without added latency.

**Method.** Each variant has its own cluster of 14 storage and 9 metadata nodes on tmpfs, with an MTU of 1,500. The clusters of one comparison run *at the same time* on the same
6 vCPUs of a shared AMD EPYC machine, whose load average was 40 to 400. Alternating runs were useless there. *Night* is `bench night --rate 1000 --clients 20`, and *lone* is
`bench append --writers 1 --size 600`. The machine has no instruction counters.

**Where the time goes.** A storage node spends 60 us on a shard, half of it in user space, although no function has more than 5%. It sleeps between two shards,
and wakes with cold caches. The cost therefore follows the number of cache lines that a request touches, in code and data.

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
- **Freed blocks.** `operator new` had 5% of the samples, in the first access to each block. tcmalloc, which reuses the last freed block, gains the same or slightly more (1,591, 1,561).
  It would have changed how nodes return memory. An earlier comparison on separate machines had not resolved a gain of this size.
- **Unread datagrams.** A shard that arrived during a write woke a second thread, which then had to be woken again for the write's completion. Wake-ups of storage nodes fell from 17-21 to 10-13 per write,
  their time by 23%, and the client's by 13%, because it pays for wake-ups on loopback. The p50 was 31 and 64 ms without, and 32 and 60 ms with it, on a busy disk. This row includes the four small changes.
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

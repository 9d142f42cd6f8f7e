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

- **TLS records.** libssl and libcrypto had 7 to 11% of each role's samples, mostly for messages of 100 bytes. OpenSSL still performs the handshake. The records are unchanged on the wire,
  and a test exchanges them with libssl. Nettle encrypts messages below 2 KiB. Above that OpenSSL does, because Nettle 3.8 had 15% of a client's samples at an MTU of 60,000. The threshold is an estimate.
- **Freed blocks.** `operator new` had 5% of the samples, in the first access to each block. tcmalloc, which reuses the last freed block, gains the same or slightly more (1,591, 1,561).
  It would have changed how nodes return memory. An earlier comparison on separate machines had not resolved a gain of this size.

## Not kept

| Idea | Result |
|---|---|
| The program's code and heap on huge pages | Lone: 1,767 and 1,607 against 1,787 and 1,610 |

# The shard round on separate machines

**Question.** The median write takes 17 to 19 ms on one-core storage machines, and the two-round floor 12 to 14 ms. Does journal pacing cause that gap, and which interval is best
at the night's load and at the peak? One host cannot answer this: pacing is off with 32 cores, and loopback packets cost no tunnel.

**Method.** 14 one-core storage machines, 9 three-core metadata machines with 2 partitions, and 4 generators with 80 clients; MTU 60,000. `bench night` ran at 3,500 writes/s for 10 s on a new cluster,
once per row, without a read-back. Latencies are the median generator's. One generator was slower throughout, with a p99 of 54 ms for the floor and for quorumfs.
The generators' reports of the later rows were lost by mistake, so those have only the nodes' figures.

| Variant | p50 / p99, ms | Storage CPU per write, us | Storage machines busy | Client CPU, us |
|---|---|---|---|---|
| Floor | 15.1 / 30.8 | 336 | 75% | 288 |
| Pacing up to 8 ms, OpenSSL | 19.9 / 28.5 | 516, 497 | 61%, 61% | 656 |
| The same with Nettle, as in all later rows | 19.6 / 29.7 | 476, 464 | 60%, 56% | 583 |
| No pacing | 23.9 / 40.2 | 736 | 86% | 605 |
| A write every 1 ms | | 699 | 81% | |
| Every 2 ms | 16.6 / 31.5 | 623 | 69% | 616 |
| Every 3 ms | | 518 | 62% | |
| Every 4 ms | | 545 | 62% | |
| No pacing, and the loop blocks during the write | | 688 | 81% | |
| Every 2 ms, and the loop blocks | | 622 | 71% | |
| 8 ms with tcmalloc; jemalloc; huge pages for mimalloc | | 481; 480; 488 | 59%; 57%; 58% | |

**Pacing is the gap.** A write waits for the 12th of 14 nodes whose intervals are not aligned, which is about 0.8 intervals. Beyond 3 ms the machines hardly get less busy, so that is the new limit.
It costs about a tenth more storage CPU than 8 ms. A batch then has about 10 records, so pacing now ends only after 8 small batches in a row.

**Nettle** saves 7% of the storage nodes' CPU time and 11% of the client's. OpenSSL 3 looks up parameters by name for each message, with cold caches. Nettle has no SipHash, so
[the nonce](../bugs/datagram-nonces-after-cloning.md) is now an encrypted GMAC, which also shares its code with the cipher.

**Not kept.** Other allocators and huge pages gain nothing. Blocking the loop saves five of eight system calls, but only 6% without pacing and nothing with it, and a hung disk would stop the node.

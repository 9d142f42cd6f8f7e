# The takeover and the peak on 30 storage machines

**Question.** Does the takeover from a slow leader keep p99 on machines with real scheduling noise, without needless elections? How near are the median and the highest rate to the floor?
The takeover was tuned only in the simulator, and one host has neither that noise nor the machines' packet cost.

[The manual](../../docs/fleet.md) has the method and the figures of `6114745`. These machines were much noisier than [the previous ones](shard-round-on-separate-machines.md): the floor's median was 21 to 27 ms instead of 15.

| Goal | Result, for the median generator |
|---|---|
| p99 with a slow leader within 1.15 times the healthy one | 1.24, 1.11 and 0.80 at 40 ms; the medians give 1.16. 0.5.0 has 2.5 to 3.2 |
| p99.9 within 2 times | 1.44, 1.42 and 1.21 at 40 ms. Single runs, over the median healthy value: 1.8 at 10 ms, 1.5 at 200 ms |
| Median within 1.1 times the floor's | 1.02, 0.86 and 1.19; the medians give 1.09. 0.5.0 has 1.27 |
| p99 no higher than the floor's | 1.01, 0.53 and 1.51; the medians give 1.01 |
| 66,000 writes/s without a failure | Missed: between 30,000 and 40,000 |
| Half the CPU time per write | Missed: 1.07 times. Shorter pacing and more Raft rounds cost more than Nettle saves |

The floor's own maximum is unknown. From 15,000 writes/s on, some of its generators did not finish within 3 s of the end, and so did one at 7,500.
At 66,000 offered, one generator of quorumfs did not either. The other seven had 42,929 writes/s and 99,987 refusals.

At 40,000 writes/s, the busiest leader used 1.2 of its 3 cores, and its main loop was not saturated. Of its samples, about 13% applied commands, 13% inserted into RocksDB's memtable and 17% were system calls.
The storage machines were 89% busy, so they are the likelier limit. That is not proven.

Leaders also changed without an injected fault, up to 4 times in 10 s. The hosts did pause these machines, so some of those takeovers may be right.
After a bootstrap, balancing moved one group 4 times in a second. Neither was examined.

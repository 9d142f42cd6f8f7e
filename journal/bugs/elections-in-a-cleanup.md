# Leaders change without a fault (explained, no change)

**Found by** [the profile of the night](../experiments/where-the-time-goes.md), whose cleanup had 23 elections.

**Symptom.** The same on 6 CPUs, with 18 nodes, 4 partitions and a disk, while other programs loaded the host. No write failed.

**Method.** A temporary build logged the cause of each election, and the duration and processor time of each iteration of an event loop above 12 ms.

| Files | New leaders, with the setup | Longest write | Most processor time of an iteration, with the node's start |
|---|---|---|---|
| 12,500 | 5 | 113 ms | 33 ms |
| 50,000 | 6, and 14 in an earlier run | 162 ms | 23 ms |
| 100,000 | 26 | 322 ms | 33 ms |

**Cause.** No election followed a timeout or a lost quorum. All were takeovers, apart from one to three transfers for balance per run, which the same metric counts.
Before a takeover, the old leader's long iterations took 12 to 50 ms, of which it ran for at most 10. It was waiting for a processor, and a takeover is the intended answer to that.
The processor time of an iteration does not grow with the number of files. The number of takeovers grows with the duration of the run.

**Cost.** None, because nothing changed. A takeover took about 5 to 25 ms.

## A delay on half of the nodes

A model testing histories saw leaders still change 20 s after half of 14 nodes got a network delay of 6 ms. In one run of 75 s with 6 partitions, there were 8 changes in the first 12 s, and none afterwards.
No write failed, and the longest took 44 ms. The median follower is then slow too, so delayed nodes count as fast targets of a transfer. Each hands over again after 3 s, and is demoted for 30 s.

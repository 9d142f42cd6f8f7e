# 3,000 mounts on one directory or file

**Goals.** 3,000 mounts each open 1,000 files of one directory within 30 s. An append to a file that all have open takes at most twice the usual time, and causes no election.
Only the last is shown.

Library clients sent a mount's requests. They had 2 cores, and the 23 nodes had 2 others, on a host with a load average of 90 to 280. So the times are mostly the clients' own,
and processor time is the useful figure. Each row is one run.

## Opens

| Directory | Opens | Time, s | Busiest node's processor time, s |
|---|---|---|---|
| Published | 3,000,000 | 58 | 7 |
| Ordinary | 60,000 | 16 | 8.1 |
| Ordinary, another run | 60,000 | 7.7 | 5.6 |
| Ordinary, on 4 shared cores | 150,000 | 11.6 | 11.6 |

The files were empty. In the published directory, the requests were those for its own entry in the root, and 2.6 listings per mount.
An ordinary open takes a lookup and a watch from one leader. By extrapolation, the whole job takes that leader 230 to 400 s.
One request for both would halve that, which still misses the goal, so it was not built.

**Not diagnosed.** A run of 150,000 ordinary opens, in which nodes and clients shared 4 cores, had not ended after 150 s at a load average of 280. Its repetition is the last row.
The starved nodes also had up to 12 elections per run, some without any change of a watched file.

## Appends

| Version | Median, ms | Leader's messages per watcher |
|---|---|---|
| No watcher | 2.3 to 3.0 | |
| Before | 183 | 3 |
| An acknowledgement gets no response | 103; 145 | 2 |
| Also 64 notifications per turn of the loop | 110 | 2 |
| 8 per turn. Its 12 appends caused no election | 79 | 2 |

The first and last watched rows had the shared cores, at load averages of 280 and 90. The other watched runs had 1 to 4 elections.

The leader had sent all notifications in one turn, and its followers took over meanwhile. In the simulator, with 3,000 watchers and 15 us per system call, the first append caused an election.
With 8 per turn, three appends took 94 ms each and caused none. `ChangeTakesOneMessagePerWatcherAndCausesNoElection` failed before.

**Wrong guess.** A first test scaled that case to 600 watchers and 100 us. A turn then exceeds the followers' margin of 3 ms, with 8 notifications too.

**The floor.** Each kernel must have the new size before the acknowledgement, so one leader needs two system calls per mount. Twice the unwatched time would need a tree of relays with about 30 nodes, which was not built.

# Replacing a slow leader

The [takeover](leader-takeover.md) has since replaced the short timeout and the rule for a slow network.

## Problem

A shard quorum masks slow storage nodes, but every commit of a partition passes through its leader. A leader that
delays its messages by 100 to 300 ms never trips an election timeout of 300 ms, and a timeout short enough to
catch it would cause elections whenever 18 nodes share two cores.

## Options

1. **The leader measures itself** and transfers leadership after two slow samples. It works on an idle group and
   for a slow disk, but the samples and the transfer all travel over the slow network: about three times the delay.
2. **Followers use a short timeout while the group is active.** A new delay appears to them as one gap. The leader
   sends heartbeats every 15 ms while it has recent proposals and says so; followers then wait 60 to 90 ms.

`bench night --rate 500 --duration 6` on 18 local nodes, with a network delay of 200 ms on one partition's leader
from about half time. Write p99.9 in ms, three alternating runs, on a shared machine with a load average of 49 to
330:

| Defence | Runs |
|---|---|
| None (the leader stays until the run ends) | 688, 844, 532 |
| 1 | 463, 537, 549 |
| 1 and 2 (chosen) | 110, 237, 295 |

## Stability

Instead of adapting the timeout to measured jitter, the damage is bounded: a deposed leader reports itself as
demoted for 10 s, and with three demoted voters both defences are suspended. A follower whose timer fires late
waits one more heartbeat interval, because the stall may have hit the leader too.

With all 18 nodes and the load generator on two cores of that machine, 10 s with 64 writers (p99 159 ms) caused no
election, and 5 s with 512 writers (p99 389 ms) caused one. No write failed. With both defences off there was none.

## Failures

With `bench night --rate 1000`, one run each, killing or pausing 2 nodes (leaders) and 4 voters of one partition
(its leader included) failed no write. The slowest write took 255 and 96 ms after the kills, and 284 and 200 ms
after the pauses.

## A leader that accepts no connections

With a firewall rule on a leader's listening port, its partition was still down after 30 s. Two nodes share the connection that the
lower id opened, so a leader with a low id kept its quorum on its own connections while no client could reach it.

| Option | Verdict |
|---|---|
| Followers answer on connections that they open | Doubles the packets, and misses a firewall that keeps established connections |
| The node connects to itself | Misses a firewall outside the machine |
| Followers probe their leader | Balancing would hand the leadership back after each demotion |
| Each node asks three peers per second for a new connection | Chosen. The cost does not grow with the number of groups, and one faulty peer deposes nobody |

Only the last was built. Detection takes the probe interval and a connection timeout of 1 s, so writes can fail during those first
seconds. A port that is closed only to clients is not detected.

The first version deposed a healthy leader in a simulation with 8 s of queued handshakes, because the probes waited in that queue.
A node now ignores failed probes if it has accepted any connection meanwhile. With 72 simulated nodes and 256 groups, each node
accepts 2.5 to 3.5 probes per second.

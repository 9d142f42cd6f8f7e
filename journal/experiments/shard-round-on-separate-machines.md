# The shard round on separate machines

**Question.** The median write takes 17 to 19 ms on one-core storage machines, and the two-round floor 12 to 14 ms. Does journal pacing cause that gap, and which interval is best
at the night's load and at the peak? One host cannot answer this: pacing is off with 32 cores, and loopback packets cost no tunnel.

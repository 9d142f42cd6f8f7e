# The night at full size

## Questions

1. How many storage nodes and clients can share a machine before the machine's packet rate sets the latency? One host cannot answer this, because loopback has no tunnel.
   A cluster of a tenth of the size answers it, and rehearses the power losses.
2. Do 600 storage nodes and 3,000 clients carry 150,000 writes/s, with a p99 that slow nodes do not raise? That load needs about 300 cores without any packet.
   On one busy 32-core host, 672 nodes became healthy, but the handshakes of 3,000 clients alone saturated it.
3. The first full-size run had a median of 80 ms, against 20 ms at a tenth of the size with the same load per machine. Is that the tunnel's cost per peer, or ours?
   The floor program on the same machines, a trace of both rounds, and a layout with half as many peers answer it.
4. The floor is as slow as we are, and fewer machines are slower still. Is the limit that of each machine, so that more machines would remove it, or that of the whole pool?
   The floor program alone, between 18 larger and 100 small machines, answers it for a fiftieth of the cost of trying.
5. The limit is each machine's. With three nodes per storage machine and 25 clients per generator, do all five phases meet their goals?
6. Half of the slowest commits were beside an election. Do a memory of demotions, or a longer takeover timeout, lower the p99? The simulator's model of stolen time has no
   evidence behind it, so several small clusters run at once on the same noisy machines.
7. Those runs ended before the first epoch. Does the p99 stay flat through two epochs, with merging and scrubs, and does a power loss of all nodes then lose nothing?
   One host has no power loss, and its timings follow its other load. The 30-node cluster answers it.

# The night at full size

## Questions

1. How many storage nodes and clients can share a machine before the machine's packet rate sets the latency? One host cannot answer this, because loopback has no tunnel.
   A cluster of a tenth of the size answers it, and rehearses the power losses.
2. Do 600 storage nodes and 3,000 clients carry 150,000 writes/s, with a p99 that slow nodes do not raise? That load needs about 300 cores without any packet.
   On one busy 32-core host, 672 nodes became healthy, but the handshakes of 3,000 clients alone saturated it.

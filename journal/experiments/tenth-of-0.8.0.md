# The night at a tenth of its size, after the first changes of 0.8.0

## Questions

1. With the leaders' loops paced, extents in runs and heartbeats through relays, how far is a write through a mount from the floor, and which round has the rest?
   One host cannot say: its round trip is 100 times shorter, and 300 mounts with 70 nodes saturate it.
2. Do 300 mounts on separate machines read one texture without amplification, and keep 100 files open each, without harming the night?
3. Does the new fleet procedure work on separate machines? It must before it runs at full size.

The smallest cluster with the full size's load per machine has 20 storage machines, 10 metadata machines and 20 generators.

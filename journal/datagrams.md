# Datagrams for small shards

## Problem

At the night's load, a one-core storage machine spent about 20% of its core in the node process and the rest on packets and disk
requests. A client sends 5 to 50 writes/s, so nothing is batched. At 5 writes/s each response also needs a TCP acknowledgement of its
own, and 1,520 new clients cost each node about 1,500 handshakes.

## Options

| Option | Verdict |
|---|---|
| QUIC or DTLS | Not built. Both keep a handshake per pair of machines, and QUIC also its acknowledgements |
| Datagrams with keys exported from a TLS connection | Not built. It has forward secrecy, but every client needs 14 handshakes before its first write |
| Keys derived from the client key and a random id of the sender | Chosen. A node keeps no state that it cannot derive again |
| A window against replays | Not built. A restart would empty it, so replays must be harmless anyway. They are: a replay is a late duplicate, which the storage protocol already allows |
| Fragmentation, by IP or by us | Not built. It would need congestion control of our own. At an MTU of 1,500, 78% of the night's writes fit without it (calculated) |

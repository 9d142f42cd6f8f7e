# Credentials: derived keys, and ids that contain a map version

## Problem

All clients shared one key. Locking out a stolen laptop meant stopping the cluster and installing new keys on 3,600 machines.
No key could be limited to a show, or to reading.

## Options

| Question | Option | Verdict |
|---|---|---|
| Secrets | Random, and stored in the map | Rejected. Handshakes run on other threads, which would need the map, and backups of it would hold keys |
| | HMAC of the id under the node key | Chosen. Authentication stays stateless, and the old client key is id 0 |
| An id that the map lacks | Always refuse it as revoked | Rejected. A node with an old map would give a valid client a final `EACCES` |
| | Keep tombstones | Rejected. They grow without a bound |
| | Put the creating map version in the id | Chosen. No id is reused either |
| Revocation | Refuse the handshake | Rejected. The client cannot tell that from an outage, so a hard mount would wait for ever. Datagrams have no handshake |
| | Check each request, and close the connections | Chosen. The check is a binary search in the map |
| Volumes of a mutation | The leader reads the inode | Rejected. A conversion can change the volume before the command applies, and other partitions hold some inodes |
| | The volume ids travel in the log | Chosen, with a limit of 16 |
| Volumes of a query | A check before the handler | Rejected. Before its read barrier, a replica may lack the inode |
| | A filter after the handler | Chosen. Attributes and extent pages name their volume, so they cost no further read |
| Volumes beside the first | A synthetic root directory | Not built. It needs an inode that no partition has |
| | `client.root_volume` | Chosen. A scoped client cannot resolve outside paths, so the record keeps the path of its creation |

Watches and claims are not checked. They travel in batches for a whole session, so one file that a conversion has moved out of the
scope would block the others. Storage nodes cannot check volumes, because a segment mixes all the files of its client.
Signed read capabilities per segment would close that gap, at the cost of a request whenever one expires.

## Cost

A datagram and a routing header each grow by 8 bytes. A node keeps one encryption context per credential, instead of one.
A commit with one volume grows by about 9 bytes in the log.

`bench append --writers 16` ran with a credential of one volume, on 14 nodes that shared 3 cores of a loaded host. In one profile of the
nodes (`perf`, 43,553 samples), the functions that check credentials or handle the `Principal` had 0.4% of the samples. Half of that is
the search in the map. Inlined checks and the lookup of the encryption context are not included.

| Client CPU per write, alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| Default credential | 374 us | 346 us | 438 us |
| One volume | 393 us | 399 us | 414 us |

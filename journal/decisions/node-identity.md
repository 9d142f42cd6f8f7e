# Nodes that are not what they claim

Three mistakes of an operator went unreported. `tests/cluster/test_identity.py` reproduced each on 0.3.0. The options
were weighed by reasoning, not measured.

## A seed with the disk of an earlier cluster

It has the same name and keys, and serves its stored map. A new client took the first map that arrived, so with 2 such
seeds among 16 some commands failed with `unavailable`.

| Option | Verdict |
|---|---|
| The cluster id in the configuration | It does not exist until the bootstrap, and the mistake is to reuse the configuration |
| Always ask a majority of the seeds | 9 connections instead of 1 at every start of 3,000 clients |
| Serve maps only with a controller | `status` and `admin recover` are needed exactly when there is none, and reads and writes do not need it |
| **One confirmed seed, or else a majority** | Chosen. A node is confirmed if the controller has accepted a heartbeat within the down timeout |

"Confirmed since its start" was the first idea. It fails for a node that kept running while the others were erased.
Administrative commands take the cluster of the most answering seeds after 1 s. Mounts do not: after a power failure
the wrong seed may be the first to start, and a mount would stay in its cluster. If so many old disks remain that the
old controller works, there are two running clusters, and only `status` shows it.

## A clone

The controller refused a known id at another address, but the clone's replicas kept running, and it became the node
when the original was down for 4 s. A copied virtual machine also has the original's configuration, so it was not even
refused.

Counting alternating heartbeats cannot tell a clone from a late message of a restarted node. A node that calls its own
address learns nothing where its host name resolves to loopback, as on Debian. So the controller calls the address in the
map whenever a heartbeat has a new incarnation. Another process answering there is proof, and no answer changes nothing,
so a node can still move to a new address.

The clone does not exit: systemd would restart it every 2 s until it won. It stops its roles and sends heartbeats that
only report it, which also survives a change of the controller's leader without a stored record.

A clone that starts while its original is down cannot be told from a restored disk image. It is one loss, and is repaired:
`test_clone_that_replaces_its_stopped_original_loses_nothing`.

## A disk that is not mounted

Only file permissions kept a node from creating its directory on the root file system. Never creating a directory is
the simplest rule, but breaks scripts that start new nodes. A marker on the disk cannot help a node with one disk, which
has nowhere else to remember that it had one. So a directory is created only for a new node, and only below a parent that
does not look like a bare mount point. A directory that is itself the mount point exists either way; `/etc/fstab` is the
only evidence for that case, so it is not detected for a disk that is mounted by other means.

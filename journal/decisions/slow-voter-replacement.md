# Replacing voters that stay slow, and balancing leaders by load

## Problem

A node with a disk delay of 5 s stayed up and a voter, so its groups had 8 of 9 until an operator acted.

## Options

| Option | Verdict |
|---|---|
| Leaders report the followers that lag | An idle group has no evidence. Nobody observes the node once it is replaced, so balancing would return its replicas |
| The node reports itself down | It cannot tell itself from a slow cluster, and its fragments would be rebuilt too |
| Nodes report a latency, and the controller compares them | Chosen. It costs one write of 4 KiB per metadata node in 10 s |

The move is the ordinary one, which promotes before it removes. A slow node still holds a durable copy, so it stays where its replacement would crowd a rack,
and it still replaces a dead voter if no other node can. The mark is in the cluster map, so a new controller leader keeps it. The counters are not, so a failover restarts the minute.

## Leaders by load

Balancing counted groups, so a node could lead two busy partitions while another led two idle ones. A group now weighs its request rate plus 100 per second,
which makes the old rule the case of an idle cluster. The rate averages 16 s, and a move must gain a fifth of it, because each hand-over delays the group's writes.
In the simulation, two busy groups of one node were separated 5 to 10 s after their load began. Replicas are still placed by count.

## The rules of 0.6.0

| Step | Rule |
|---|---|
| Compare | A node is an outlier above four times the median plus 25 ms. If over a third of the nodes are, none counts |
| Mark | The map marks a node as slow once it has been an outlier for `slow_timeout_ms` longer than not. `status` then names it |
| Replace | Each group whose nine members are up promotes another node, and then removes the slow one |
| Keep | The slow node stays if there is no other metadata node, or if the move would raise the group's largest number of members in one rack |
| Avoid | It receives a replica only if a group lacks one and has no other target |
| Clear | The mark ends after five times `slow_timeout_ms` of normal latency. Balancing then returns replicas |

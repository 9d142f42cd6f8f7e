# `status` reported 0 B missing for sealed data on failed nodes

**Problem.** After `gc run` and the kill of two nodes, `status` and the dashboard showed "0 B, 0
segments, oldest 0 s" for the 5 minutes until the nodes were declared dead. `compute_status` summed
only the results of checks. A sealed segment is deliberately not checked during a short outage,
because that would probe every segment of the node. In the first 4 s the zero even looked exact: the
count of unreachable fragments followed the map, and not the requester's own survey.

**Options.**
- Check the segments at once. That is the work that a reboot must not cause.
- Use the node's last reported usage. It includes garbage, and does not fall as repair proceeds.
- Keep a replicated byte count per node. It needs a migration, and cannot tell which segments the checks have counted.
- **Count from `SuspectNodeIndex`**, which already lists the segments of failed nodes for the shard count.

**Fix.** Each entry of that index also has the fragment's sealed length, and which of its nodes are the
newest location of their shard. The table passes every stored record to the index, which replaced the
observer of single locations. Loading costs one more read per segment of a failed node: by calculation
about 460 per node and partition at the design size. The age comes from the map, where the controller
records the time of the node's last heartbeat, so it survives a change of the partition's leader. One
function now decides whether the figures are exact; `status` and the page each had their own.

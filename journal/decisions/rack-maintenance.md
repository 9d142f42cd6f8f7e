# Rack maintenance

**Problem.** A rack that was off for over 5 minutes became dead, and all of its data was rebuilt. The dead timeout is read only at startup.

| Question | Choice | Rejected |
|---|---|---|
| Where is the state? | One record in the map's header. Applying a change copies it into each node's record, so placement needs only that record | A flag that the leader sets per node: a heartbeat or a new node of the rack could miss it |
| How does it expire? | The leader subtracts one minute at a time. A new leader loses the started minute | A wall time: a clock jump would start the repair of a whole rack |
| Which other failures refuse a start? | Any node outside the rack that is down. No check visits a sealed segment until its node is dead, so nobody knows which ones lack a shard | Only a whole rack that is down |
| How are misplaced segments found? | Each leader reads up to 1,024 of those that it already tracks, and counts the rest as unsafe | A scan of the rack's segments |

A third failure changes nothing until that node is dead. The check then finds 11 shards, and moves all three fragments.
With seven racks, new segments have three fragments in some racks during a maintenance. The next start waits until those are moved.

# A reader renewed its claims at a deposed leader

**Found by** a model testing the metadata core.

**How it showed.** A leader's disk hung in a cache miss, and another node took over. 93 s later, a connected reader had lost its deleted file.

**Cause.** A blocked strand cannot end its term, so its sessions stayed in the node's registry, which answers renewals without the partition. A client with only claims does not monitor the leader.

**Fix.** The leader confirms its term to the registry every 5 s. After 15 s without that, renewals ask for an update, which finds the next leader. That also serves clients of 0.6.0.

**Cost.** One update per session after a pause of the leader.

**Test.** `ClaimMovesAwayFromALeaderWhoseDiskReadHangs`.

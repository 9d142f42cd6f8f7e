# The fleet procedure measures mounts beside a floor

**Problem.** `tools/run_fleet.py` ran library clients and one mount per generator, and had no floor. Its full-size runs looked 1.4 times as slow as a floor that was measured by hand,
and the tail was attributed to other tenants. [A run with 3,000 mounts](../experiments/full-size-on-mounts.md), from a separate driver, was 7.9 times as slow, and failed in two phases that the tool did not have.

| Question | Options | Choice |
|---|---|---|
| Load processes | One per generator, or one per mount | One per mount. One process with 25 mounts collapsed, because a mount searches its caller's threads for queued appends, which no render machine would show |
| The floor's ports | Two more per host, or the node's own | The node's own. Host lists stay valid, and idle nodes cannot slow the floor. It therefore runs before `setup` or after `stop`, and the targets use the best floor of a run |
| A write's two rounds | A patch that traces every 16th write, or the mounts' histograms | Histograms. They need no special build, but cannot attribute one slow write to a round |
| Merging | A night of over 5 minutes, a shorter epoch, or a later step | A later step, which finds the earlier steps' logs idle. A longer night needs 14 MB/s per storage machine for all that time, and a shorter epoch is no default setting. The target is incomplete unless the samples show merging and a second epoch |
| Silent machines | A person cuts them off, or the tool pauses their nodes | The tool, so that the fault has the phase's exact bounds. Power losses stay manual |
| Shared files | A manifest that is copied to all generators, or names and contents that follow from the options | The latter. Every read is still compared byte by byte |
| Mounts between steps | Kept, or new | New. It is the harder start, and an interrupted step leaves nothing mounted |

`bench night` did not get the reads as phases of its own. `bench lookups` and `bench shared-read` run beside it as one process per generator, so each can also be run and timed alone.

**Cost at full size.** Each generator runs 15 mounts and 17 load processes, and scrapes each mount every 2 s. It merges its reports before it sends them, and the coordinator merges 32 at a time in parallel.

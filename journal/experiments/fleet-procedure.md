# A tool for the fleet procedure

## Problem

A run at the design size takes about 1,100 cores, so a mistake in it is expensive. The [earlier runs](fleet-runs.md) were lists of commands.
One cleanup phase never ran, because its set-up ended after the start time that had been guessed. One slow generator was taken for a hot
directory. On 600 nodes, the cleanup's process had not reported when the run was abandoned.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The common start | Each process reports that it is ready, and gets the time from a barrier. On 45 machines a night of 100 s took 106 s | A time given in advance must cover the slowest dispatch and set-up, and all machines idle for the rest |
| Results | Hosts stream samples to one coordinator. A node that loses power has then already shown when it stopped and whether it led, and its silence ends the wait for it | Collecting files afterwards loses those of the lost hosts. The generators' reports alone are about 300 MB at 600 nodes (computed) |
| Clients | The night's five phases are one process per generator, cut into phases afterwards. The ramp has new clients | One process for both: a collapse in the ramp could cost the night's report and manifests |
| The cleanup | Every generator has a share, so its set-up does not grow with the fleet | One machine took 62 s to create the files under load |
| The last four losses | Nodes of one segment, which also had the first lost node | Four random nodes of 600 almost never share a segment |
| Verdicts | A third one, `incomplete` | With only two, a run whose power loss came too late would pass |

## Costs

In a profile of 38 clients at 3,750 writes/s on loopback, a write cost 560 us. About 1.2% of the samples were in the generator's own functions
(data, histograms, arrivals), not counting their allocations; the rest is the client, TLS and the kernel. So nothing was optimized.
On machines, a generator with 30 to 50 clients had 220 to 430 MB.

The coordinator was tried with 770 simulated hosts on one busy machine, with 55 samples each and 80 reports of full size. It received
the reports in 3 s, merged them in 8 s and stored 2.9 MB.

## Rehearsals on 30 storage machines

One run each, with 150 clients, 10 metadata nodes and 4 partitions. Both the code and the machines differ between the two, so the
differences have no single cause.

| | First | Second, `cf6d6ac` |
|---|---|---|
| Cores of a metadata machine; generators | 2; 4 with 4 cores | 3; 5 with 3 cores |
| Failed writes in the night | 0 | 0 |
| p99 of start, healthy, slow, cleanup, losses, ms | 229, 110, 121, 102, 110 | 191, 97, 106, 102, 98 |
| Segments opened and slow-node verdicts in the night | 888 and 1,356 | 2,310 and 21,831 |
| Refused at 15,000 writes/s | 165 | 0 |
| Refused from 21,000 to 24,000 writes/s | 48,404 | 236 |
| Oldest backfill before and after the losses | 5 and 140 s | 5 and 148 s |
| Read back with six nodes down | 82,824 files, no failure | 82,803 files, no failure |

- **The ramp measured the relocation, not the capacity.** Two minutes after the loss, all partitions rebuilt the lost node's 400 MB at once.
  In the first run, goodput fell to 1,700 writes/s for 2 s. The second had paced rebuilds, and kept 18,400. Without a loss, the second cluster
  refused nothing up to the ramp's end at 33,000 writes/s, so the ramp's step became an option.
- **Two cores were too few for a metadata machine.** The 165 refusals came while a leader's machine was 88 to 98% busy. Its process had risen from
  about 0.7 to 1.0 cores, probably for a RocksDB compaction; that was not profiled.
- **The first run did not record why writes were refused.** The generators' warnings were below the default log level, and routine lines filled
  the excerpts of the nodes' logs. Hosts now count their messages by pattern.
- A generator was destroyed during a further night. The step ended on time without its report, and in the repeated step the other three offered the whole load.

# Read leases

## Problem

Every read asked a metadata quorum. A second pass over a file in 8 KiB reads took 18 times as long as on CephFS, and each `import numpy`
made about 2,000 requests, on the nodes that writes need. [Three mechanisms](read-validation.md) made those requests cheaper or slower, and
none removed one. Directory leases could not be recalled, so a `find` elsewhere cost `rm -rf` a second per directory. They were renewed one
by one, so 3,000 clients with 30 directories of one parent sent its leader about 100,000 lookups a second.

The constraints come from writes. A commit can be sent with only 900 ms left, which must also cover an election. A new leader must not wait
before it writes a file that nobody reads. And a reader that has died must not slow the deletion of each file that it once read.

## Options

Only the last was built. The others failed one of the constraints on paper.

| Design | Why not |
|---|---|
| Leases in the leader's memory only, as for directories before | A new leader cannot tell which files are leased, so every write waits after a failover |
| The same, but no lease for recently written files | A write to an idle file that nobody reads still waits |
| Leases shorter than an election | That is 60 ms for a busy group, and makes P4 depend on voting rules, restarts and transfers |
| Apply the write, and delay only its acknowledgement | One reader sees the new bytes, and a later one the old |
| Holders in the log | 3,000 clients that import 1,000 files make 3 million replicated records |
| Anonymous renewals on any replica | Nobody knows that a holder has been idle. Deleting 2,000 files that a dead job has read waits 2,000 times, or once per partition with more machinery |
| **A replicated set of inodes; holders and one renewal time per client in the leader's memory** | Costs one log entry for the first reader of a file, and one for its next change |

A file's lease is 200 ms, so that two leaders' waits and an election of 450 ms fit in 900 ms. So short a lease is useful only because one
response renews all of a client's leases, also long after they have expired. The directory lease went from 1,000 to 900 ms, because `rmdir` can wait in two partitions in turn.

A holder's own changes recall its leases like anybody's. An exemption would save a round trip, but the client would have to find every
cached value that a mutation by name changes, also after an unknown outcome. The old directory cache had that code, and it is gone.

**The kernel's entries.** `notify_inval_entry` blocks behind calls in the parent. A timeout of 0 costs two kernel requests per path component.
A short timeout alone makes each `rmdir` beside a `find` wait for it. So the kernel gets 20 ms, and nothing for 2 s after a recall has had to wait. The price: a mount that
renames a directory which only it has used now waits 100 ms once, where it did not wait before.

## What went wrong

- **Leases vanished on a busy machine.** A first read waited for its log entry, its hedge to a follower won, and the client avoided the
  leader for 2 s. The second and third `import numpy` made 549 and 408 requests. The leader now answers without a lease after 7 ms, and one late read does not
  count against it: 139 and 141, of which 111 were for absent bytecode files. The two changes were not measured apart.
- **Moves of directories took 5 to 7 s** in the history checker on an overloaded machine. A reader could lease the directory again while the transaction
  visited another partition, which aborted it. Leaders now recall before every step, and wait for additions in flight. The next run, on a less loaded machine, took at most 1.4 s.
- **Wrong data, found by a model's review and by no test.** Grants name inodes. A batch that read a retained and the current generation of one inode cached
  the old extents for the new file.
- **Sending `utimensat` directly behind the release of a write lease** (commit 61369d1) saved no log entry or round of replication, because the leader waits
  for the release before it proposes. It turned 97 of 100 releases into recalls, and was removed.

## Results

[The tables](../experiments/earlier-one-host-figures.md#reads-with-leases) compare whole versions, so they include write leases and other changes.

- **Rereads won.** A cached read fell from 293 to 31 µs, and a second `diff -r` from 5.1 to 1.8 s. `rm -rf` and `chmod -R` beside a `find` take 1.2 times as long as alone, instead of over 6.
- **Removing witnessed reads lost, and I removed them before measuring.** I assumed that leases would cover most serial reads. They do not cover the lookups of `ls -l`, `rm`,
  `chmod`, `rename` and `create`, nor files under a second old. Such a request now takes 0.7 ms instead of 0.3: `ls -lR` takes 85% longer, `chmod -R` 37%, `rm -rf` 10 to 33%, and a rename 32%.
  `ls -lR` makes 2,111 lookups, 111 listings and 93 attribute requests for 2,111 entries. At 0.4 ms more each, that is 0.9 s of the 1.0 s lost.
  Rates with 32 processes did not fall. Commit 15d3b19 has the removed code. To return, it must not count as a leader's recent barrier, nor time out while a lease is logged.
- **A cold small file is 22% slower** for one process, with overlapping ranges: its lookup waits for a log entry, and its data is no longer fetched during a validation.
- **Python's open and read of a 13 KiB file that another client just wrote** takes 2.24 instead of 1.27 ms. It makes one lookup, one extent query and 11 shard reads,
  in three serial steps, with leases on or off. Two queries without witnesses account for an estimated 0.8 ms.
- **`tar x` did not improve:** 28 s against 25 s before and 11 s on CephFS. A file takes a lookup, a create, two shard rounds, the release of its write lease, three attribute changes and the
  kernel's attribute request for `chown`. Seven of those nine rounds are durable. The create and the two writes alone take about 5 ms, which is CephFS's whole time per file.
- **The limit of 8 KiB reads is the kernel request.** 78% of the mount's samples are in the kernel: 51% in waking the caller and being woken, and 12% in the copy. CephFS serves
  them from the page cache, which a paused mount could not invalidate.
- The measurement of 1,000 real readers ran out of file descriptors, so that case has simulated figures only: write p99 is 0.98 to 1.00 times that
  without readers. It is 1.14 to 1.22 times while the file's writer keeps it open, because its write lease prevents read leases.

## Slower large reads: not reproduced

On an idle machine, commit a6737fb read 512 MiB in 2.8 s against 1.4 s for 0.3.0, and 8 readers got 727 against 1,505 MB/s. I compared commit 41dccdd with
0.3.0 on a machine with a load average of 70 to 140, alternately, and found neither a slowdown nor more work. **The idle measurement was not repeated.**
Cells are MB/s of `fio` with 4 MiB calls, as the median and range of three runs.

| Nodes on | Readers, total size | 0.3.0 | 41dccdd |
|---|---|---|---|
| tmpfs | 1, 512 MiB | 245 (241-263) | 298 (214-332) |
| tmpfs | 8, 1 GiB | 354 (343-387) | 394 (286-671) |
| Disk | 1, 512 MiB | 312 (276-466) | 408 (402-485) |
| Disk | 8, 1 GiB | 556 (546-636) | 565 (482-684) |
| Disk | 8, 2 GiB | 615 (114-702) | 803 (711-845) |

The tmpfs rows used a build from shortly before that commit. [Another entry](../experiments/earlier-one-host-figures.md#large-reads-on-a-loaded-machine) has the costs of the last row,
from which these counts are too:

| Hypothesis | Evidence against it |
|---|---|
| A leased read starts no read-ahead, or wastes it | Both kinds of read call the same, unchanged planner. Both versions fetch exactly the files' size |
| Unaligned shards, or merged reads of nearby blocks, read more | Nodes read 2,262 against 2,350 MiB from the disk, and return 2.19 against 2.21 GB |
| Latency probes mark healthy nodes as slow | No node in three runs, against 0 to 8. Decoded reads: 31 to 44, against 10 to 243 |
| The mount's event loop does more | Its thread uses 0.41 against 0.59 s |

At a load average of 41 to 69, with a new cluster for each run, 8 readers got 1,516 against 1,376 MB/s for 0.3.0. The 512 MiB job took 1.73 against 1.44 s,
with overlapping ranges. Its 512 or more kernel requests would explain 0.2 s of that, at 0.4 ms more each while the file has no lease. I did not test this.

Two hypotheses remain for the idle machine:

- **Reads without a lease.** A file gets none for a second after a write, which is most of a run at 1,500 MB/s. Turning leases off costs 21% here, not 52%.
- **Variation of the virtual machine.** One run of 0.3.0 fell to 114 MB/s, with three times the nodes' system time for the same bytes returned. The 512 MiB job
  also times the allocation of 1 GiB and a comparison: on a local tmpfs file it takes 0.62 to 1.25 s, in ten runs. `compare_reads.py` keeps the systems in one order,
  so each always follows the same system's deletions. Listing one binary twice would measure that bias.

## A hot parent directory

`hot_directory_test` in the simulator, with 1 µs per work item and 10 µs per system call. Each client resolves 30 directories of one parent per second. One seed each.

| Metadata nodes, clients | Creates/s | Reads/s per node: mean, highest | Processor utilization: mean, highest | Ratio |
|---|---|---|---|---|
| 9, 375 | 0 | 1,298, 1,490 | 0.118, 0.147 | 1.25 |
| 72, 3,000 | 0 | 1,346, 5,124 | 0.121, 0.246 | 2.03 |
| 9, 375 | 1,125 | 1,341, 2,208 | 0.196, 0.232 | 1.18 |
| 36, 1,500 | 4,500 | 1,345, 2,794 | 0.212, 0.248 | 1.17 |
| 72, 3,000 | 9,000 | 1,347, 4,911 | 0.211, 0.315 | 1.49 |

The target is 1.5. I added the creates, at the design's rate, after the second row had missed it. Counted in read requests alone, the ratio at full size is 3.6.
What remains is one renewal per client and 810 ms, or a tenth of a core. Ordinary reads on followers would not help, because each asks the leader for a barrier.
Renewals on followers without one need a replicated switch that every recall of a directory first turns off. In a parent whose directories come and go each second, it would never be on.

## Planted bugs

Each was switched on in a copy of the source. Seeds are those of `ReadLeaseFaultsTest`, of which 200 pass without a bug.

| Bug | Failing seeds of 3 | A directed test fails |
|---|---|---|
| The state machine checks no lease | 3 | Yes |
| A new leader does not wait | 3 | Yes |
| The leader does not wait for releases | 3 | Yes |
| A client keeps its cache in a new session | 3 | Yes |
| A client ignores the recalls that a renewal lists | 2 | Yes |
| A locked inode or entry is leased | 2 | No |
| A lease counts from the response | 0 | Yes |
| A directory is released while the kernel has it | 0 | Yes |
| A leader renews without any recent barrier | 0 | Added |
| A grant is used although its recall came first | 0 | Added |
| A file with a write lease is leased | 0 | Added |
| The cache is used during an unsettled mutation | 0 | Added |

The last four survived the first set of tests. The history checker ran with two of the bugs, for about 70 s each: it found the ignored recalls, and missed the leader that does not
wait, whose notification nearly always arrives before the commit.

## Grants and the reference clock in 0.6.0

**Grant.** A lease comes with the leader's response to a lookup or an attribute request. If the set lacks the inode, the leader adds it with a log entry, which replaces the read barrier.
There is no grant if that takes over 7 ms, if a transaction has locked the inode or entry, or for 1 s after a conflict.

| Step | Rule |
|---|---|
| Renewal | The lease counts from a lower bound of the node's time before the request: the last sample, plus the local time since, less 0.1% |
| Use | An operation needs a sample or a renewal that was requested after its start. The components of one path, and concurrent operations, share a sample. A mount also accepts one of the last 20 ms, and ends the kernel's timeout with that period |
| Selection | Any node that is up, by the client's id. A node whose time equals the client's is on the same machine, so its host is avoided |
| Failure | If a sample takes 5 ms longer than a renewal usually does, the operation asks the partition instead. The client selects another node, and renews its leases before it uses them again |

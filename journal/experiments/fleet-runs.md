# Runs at fleet size

The figures that still hold are in `docs/fleet.md` and `docs/scaling.md`. This is how they came about.

## The simulator first

At 1,020 storage nodes and 3,060 clients, sends per node were flat, but a storage node's inbound
connections were 151 against 96 at 60 nodes, above the test's bound of 1.5 times.

Wrong guess: segments have random owners, so giving a client's segments one owner should cut the leaders
that check each node. Commit `3d0f09f` did that and measured 151 again. A node holds only one of a
client's two segments, so nothing is shared. It was reverted. The count is bounded by twice the node's open
segments whatever the cluster's size, and the test's bound now says so.

The simulator charges no CPU time. It missed all three failures below.

## 150 nodes: a Bloom filter

After a few million writes the metadata nodes stopped answering, and were still at 100% ten minutes after
the load had ended. 93% of the profile was RocksDB rereading one filter block, which had outgrown a shard of
the block cache. A local cluster stopped in the same way at 1.2 million files. Partitioned filters
(`3d515f9`) fixed both; the local cluster then reached 10 million files.

Wrong guess: the first run's p99 of 1 s was put down to the hottest of 32 directories. With 1,000 it was the
same. Per-machine samples showed one generator with 39% steal time and a p50 of 733 ms; the others had a p99
of 190 to 410 ms.

The rehearsal's cleanup phase did not run: creating 50,000 files under load took 62 s, past its start time.

## 672 nodes: bootstrap hung

One node never answered. It had learnt the map from a peer first and was installing a snapshot when the
request came, and the installation did not wake the request. Fixed with a test; repeating the command had
completed the bootstrap.

## 600 storage nodes: collapse

The first run offered 150,000 writes/s at once, with default settings (`7c121bb`).

![The collapse](../images/fleet-collapse.svg)

| Phase | Acknowledged writes/s | p50 ms |
|---|---|---|
| Healthy | 48,315 | 500 |
| 1% slow | 18,610 | 938 |
| Cleanup (its process had not reported when the run was abandoned) | 22,073 | 950 |
| Two nodes lost | 24,163 | 905 |

1.2 million writes ended `outcome_unknown`. The cluster had not recovered four minutes after the load, so
`backfill wait` and the read-back did not finish. Three things fed each other:

| Amplifier | Evidence | Change |
|---|---|---|
| Without a token, every waiting call still retried five times a second | 83 million retries for 8.4 million stripes | One call per group probes and the others follow the leader that it finds |
| Saturated nodes all look slow in turn, so clients kept replacing segments. Each late open was also sent to up to three more partitions | 279,000 segments opened, 615,000 waiting for a check | Replacements for slowness are limited to one per 10 s after a burst of 8; the open is hedged after 400 ms, not 50 |
| The 60 ms election timeout is below this network's loaded round trip | The partitions' terms summed to 5,900 | Configuration only: the defaults are unchanged |

The 30-node backfill run had already shown the second one, at 1.1 segments per client and second, but
sustained it.

The second run had all three changes (`15ad620`), one batch in flight, and a ramp instead of a step, so
the gain of each change by itself is not known. It reached 128,000 writes/s with 2 million retries for 7.1
million stripes and 80,000 segments, and was idle again within seconds. There was no machine time for a third.

It had 72 metadata nodes, 64 partitions, 120 generators, `active_election_timeout_ms = 0`, `slow_leader_threshold_ms = 0`
and `election_timeout_ms = 500`. Writes began to fail at about 50,000/s. At 128,000/s, 6.6% were refused and 0.4% had
`outcome_unknown`. After four nodes had lost power, all 254,975 files (91 GB) were read back.

![The second run](../images/fleet-ramp.svg)

## Finding those failures on 30 nodes

Each figure is one run on 30 storage machines, unless another size is named. The machine time that remained did not cover
a third run on 600 nodes, so the last run has 400.

**What the machines can do.** A server that only echoes 14 requests per write left a storage machine 55% busy at the night's
load, with a p50 of 5 ms and a p99 of 15. Ours leaves it 93% busy, and the host then takes a fifth of its time.

| Variant, 250 writes/s per node | Storage machines busy | Write p50 ms | Kept |
|---|---|---|---|
| Default | 93% | 64 | |
| `TCP_QUICKACK` cleared before each read, to save the clients' empty acknowledgements | 92% | 54 | No: 3% fewer packets |
| At least 5 ms between journal writes | 82% | 43 | No: it would only add latency on a real disk |
| Data on tmpfs | 83% | 40 | |

Wrong guess: that the disk explained the latency. Without one it was still 40 ms.

**The hot partition.** Spill follows commits, but a job creates its logs before it writes to them, and files never move. With
83% of the files in one directory and 608 clients, one of eight partitions had 6,231 of 11,800 commits/s. Spilling the files that many
clients create at once left it 2,390. On 600 nodes the most popular directory's logs would have been 13,650 commits/s (computed).
A hint from `O_APPEND` was rejected, because the library has no such flag when it creates a file.

Wrong guess: that this made the 30 nodes fail at 12,000 writes/s. They failed just as much with the spill, and with one partition,
whose leader took 12,145 commits/s. The cause was the clients' defences against slow nodes: see [../decisions/overload.md](../decisions/overload.md).

**Elections.** Timeouts now follow the group's round trip. In the simulator at a round trip of 80 ms, 300 commits caused 15
elections before and none after. The first version scaled the election timeout up to eight times, and [a review](../reviews/safety-review.md)
showed that failover then exceeded the commit reserve; it stops at four. On 400 nodes, 48 partitions had five elections in the
phases and none in the ramp. This gain was not measured by itself on machines: on 30 nodes, 0.1.0 had no elections either.

**Raft's packets** were twice those of the clients on a leader, because each follower always had two small batches in flight.
Under load it now has one: in the simulator, fewer than 2,000 messages per 4,000 commits instead of 2,924.

**Hedged commits.** The hedge delay was at most 100 ms, so a saturated partition got every commit twice, as far as tokens allowed.
It now stays above twice the mean latency: no hedge in 300 commits at a round trip of 80 ms, against about 315.

**The write-back buffer.** At 77,000 writes/s on 150 nodes, inserts into its B-tree were a quarter of a metadata node's loop. Slots now
hold a key's first 24 bytes and a pointer. `partition_benchmark` showed no gain, as one replica fits in the cache. With 12
partitions on one machine, inserts fell from 6.3-7.4% of all samples to 3.5-3.8% in three alternating runs; freeing the buffer took
0.3 to 1.0 points more, and the write rate was within its noise.

**Refusals below the capacity.** The first congestion windows refused 217 writes in the phases on 150 nodes, and failed the
cleanup's set-up. With a higher latency target there were none, and 55 on 400 nodes.

Halving that target for partitions alone did not remove `outcome_unknown` from a local cluster at twice its capacity: one of four runs
had it, against two of four, and six times as many writes timed out in their shards. It was not kept.

What to try next: leases from followers, for the parent of many busy directories; one event loop per group of replicas; a
per-partition record of the commits that end in `outcome_unknown`, which the ramp on 400 nodes did not have.

## 10,952 simulation seeds

On `15ad620`, eight scenarios per seed. No promise was broken. 55 seeds failed the precondition of the two
compaction scenarios, that `gc run` compacts something.

Two wrong guesses: that those seeds had drawn only logs, and that their garbage was below 5%. It was
below the absolute minimum of 16 KiB per segment. The fixture now adds one overwritten file; the assertions are
unchanged, and those 55 seeds and 200 others pass.

After the changes above, 1,840 further seeds passed on `bb4aad6`, and 100 on `a97a68d`.

## Cleanup on 100 storage machines

One run on `98a7ab8`, at 1,000 writes/s. Metadata refused 2,001 requests for 2,000 dead handles while the writers
retried 108 million times, and the slowest first `file_gone` took 223 ms. Other writers' p99 was 852 ms before the
deletes and 152 ms during them. The baseline began seconds after the cluster's start and was the slower phase, for
a reason that was not found, so this run gives no usable ratio.

## Pauses in spilling

`FilesOfAHotDirectorySpreadOverThePartitions` failed after an unrelated change had shifted its random numbers. The first diagnosis
was too small a sample, and the test's window was lengthened. That was wrong, as a model review's objection and a count per 2 s showed:
the directory's partition swung between 33 and 68% of the files. Whenever its rate was the lowest in one sample, it had no targets,
and kept all files of the next interval. It now keeps its previous targets. Over 30 simulated seeds its share fell from 47 to 40%,
where the policy aims at 38%. The test is as it was, and a second one covers the pauses.

A model review found that the kept targets included partitions that had stopped answering, which also leaves a sample without
targets. In the simulator, 90% of new files still went to them 1.5 s later. They are now removed.

The runs on 150 and 400 nodes in `docs/fleet.md` are of `1d12ed2`.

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

![The collapse](images/fleet-collapse.svg)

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

What to try next: profile the partitions that refuse; derive the election timeout and the slow-leader
threshold from measured round trips; carry Raft's two directions on one connection; let clients commit
several files' writes in one request.

## 10,952 simulation seeds

On `15ad620`, eight scenarios per seed. No promise was broken. 55 seeds failed the precondition of the two
compaction scenarios, that `gc run` compacts something.

Two wrong guesses: that those seeds had drawn only logs, and that their garbage was below 5%. It was
below the absolute minimum of 16 KiB per segment. The fixture now adds one overwritten file; the assertions are
unchanged, and those 55 seeds and 200 others pass.

## Cleanup on 100 storage machines

One run on `98a7ab8`, at 1,000 writes/s. Metadata refused 2,001 requests for 2,000 dead handles while the writers
retried 108 million times, and the slowest first `file_gone` took 223 ms. Other writers' p99 was 852 ms before the
deletes and 152 ms during them. The baseline began seconds after the cluster's start and was the slower phase, for
a reason that was not found, so this run gives no usable ratio.

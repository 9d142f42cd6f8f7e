# Where the time goes

## Method

```sh
tools/profile_night.py DIRECTORY --floor-program night_roofline > phases.jsonl
```

The tool starts local clusters, with a tenth of the studio's nodes, clients and rate on 32 CPUs. It prints one JSON line per phase.

| Field | Source |
|---|---|
| `finish_seconds` | When half, 90% and all of the machines had finished. A client process finishes with its last answer, and in the cleanup with its last delete. A node finishes backfill with its last rebuilt byte |
| `operations` | The merged reports of `quorumfs bench` |
| `shares.ROLE` | Up to the 90%, per process. `running` and `run_queue` are sums of its threads' `schedstat`. `on_disk` is the share of samples, five per second, with a thread in uninterruptible sleep |
| `shares.ROLE.perf_samples` | Stacks at 49 Hz, classified by their kernel frames or their innermost library. Wake-ups count as scheduling, also within a send |
| `shares.machine` | `/proc/stat`, with steal, and the disk's counters, per second |
| `machines` | Each machine's work and shares, ordered by its finish |
| `node_counters`, `client_counters` | Metrics, including the setup and 1 s of warm-up |

`night_roofline` is the *floor program* of [the fleet runs](full-size-night.md), with journals of 32 MiB. It is not part of this repository, and the tool runs without it.

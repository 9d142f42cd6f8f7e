# Write leases

[Removed in 0.6.0](lease-removal.md). They took two versions: the first halved the time of a frame, but left a quarter of a night's writes with two rounds.
[The model](../experiments/write-lease-model.md) has the proposal and its corrections, and `docs/design/write-leases.md` of `77e9cc0` the protocol.

## The ceiling

A throwaway build of `4eb2914` acknowledged every write at 12 shards, and committed each file's writes after 1 s or 4 MiB. It had no
header, fence or recall. Going on required a gain of a quarter.

`bench night` with 160 clients on 30 storage machines of 1 core and 9 metadata machines of 2, 8 s after a warm-up of 5 s, alternating.
Each value is one run. The third pair at 7,500 writes/s had not finished when the machines were released.

| | Two rounds | Ceiling | Minimal program, two rounds; one |
|---|---|---|---|
| 800 writes/s: p50, ms | 10, 12, 11 | 5, 5, 5 | 10.4; 4.3 |
| p99 | 24, 33, 25 | 12, 12, 14 | 19.4; 8.2 |
| Metadata process, % of a core | 19, 21, 20 | 17, 17, 16 | |
| Commits per write | 1 | 0.41 | |
| 7,500 writes/s: p50, ms | 64, 56 | 41, 42 | 35.3; 18.5 |
| p99 | 139, 95 | 73, 75 | 63.1; 41.2 |
| Metadata process, % of a core | 37, 39 | 32, 30 | |
| Commits per write | 1 | 0.11 | |

Latency passes the test. Metadata CPU does not come near a third: with a ninth of the commits it falls by 18%. A likely cause, not
verified, is that its cost is per round of Raft messages, and batching had already made those fewer than the commits.

## The first version on one host

18 nodes on 16 cores that other jobs used too, at load averages of 29 to 48, so only the pairs are comparable. The frame is 16 MiB in
writes of 8 KiB through a mount, with an `fstat` before the close. Every file was verified.

| Three alternating runs | Two rounds | Ceiling | Option off | Option on |
|---|---|---|---|---|
| Frame, s | 11.5, 11.8, 5.5 | 4.2, 3.0, 2.6 | 6.3, 10.1, 6.3 | 3.2, 4.5, 2.8 |
| CPU of all nodes, ms per write | 7.8, 7.7, 6.5 | 3.5, 3.4, 3.1 | 7.0, 7.8, 6.4 | 3.7, 3.6, 3.1 |
| CPU of the mount, ms per write | 1.11, 1.04, 0.93 | 0.80, 0.72, 0.65 | 1.05, 0.96, 0.97 | 0.84, 0.64, 0.73 |
| `night`, 8 clients, 800/s, 4 s: p50, ms | | | 4.7, 8.9, 4.2 | 2.9, 4.0, 2.6 |
| p99 | | | 19.5, 15.9, 27.3 | 9.0, 19.1, 15.6 |
| Server CPU, ms per write | | | 5.4, 5.5, 5.8 | 4.6, 4.7, 4.1 |
| Writes in one round | | | 0 | 80%, 59%, 83% |
| 8 clients append to one file, writes/s | | | 1,229, 1,602, 1,604 | 1,142, 1,680, 1,576 |

## Where the first version differed from the proposal

| Proposal | Built | Why, and the cost |
|---|---|---|
| Several writes in flight, with sequence numbers | One; the file offset is the sequence | No write has successors, which removes the model's counterexamples 2 and 3. A second write waits, and a third ends the lease |
| A renewal can change tokens | Segments and tokens are fixed. A fallback ends the lease | Removes case 4. A new segment, epoch or token costs two writes their second round |
| Every stripe has a header, and boundaries form a chain | Only leased stripes. A node searches for the random lease id, and checks a CRC that covers the address | Removes case 7 and the hidden boundary. Recovery reads all that the client wrote to the segment since the last batch |
| The same header in all 14 shards | The same in the 10 data shards | Each parity shard then has a non-zero multiple of it, so it is a codeword, and rebuilds need no change |
| The final sequence is in the session | The final size is in the lease's record | Batches and releases are idempotent without a session |
| Recovery waits until silent nodes are dead | Until they are removed; [later](history-checker.md#a-recovery-without-a-bound) only if there are more than two | Three dead nodes can return with an acknowledged write |
| Restore replaces all tokens | The token includes the node's epoch | No request is needed. A node with an old map keeps its token, so the holder also stops after 4 s without a renewal |

The first version kept the commit watermark below every lease. That is simpler than pinning, but one undecidable lease stopped reclamation everywhere.
The history checker found unknown outcomes under overload, where releases were answered too late. Suspending a client's leases for 10 s
after any error did not help the writes in flight, and added commits to the overload.

## The second version: under 1% of fallbacks

`bench night` on one host with 18 nodes, for 65 s with the warm-up. These are counts, of one run each.

| | Writes with two rounds | Log entries per write |
|---|---|---|
| First version, 40 clients with 5 writes/s each | 24% | 0.80 |
| Second version | 0.60% | 0.17 |
| Second version, 8 clients with 50 writes/s each | 0.06% | 0.09 |

That leaves two per client: its first small and its first large write, which also open their segments. In 30 s with 48 clients, 2,200 writes/s and
10% slow nodes, 463 of 65,950 writes fell back. About 100 were those first writes, and 321 were hedges that won in a new segment.

| Cause | Change | Rejected |
|---|---|---|
| A file's first two writes | A grant with the creation | |
| A log with one write per second lost its lease after 2 idle seconds, and needed an entry per write | Renewals every 10 s, and a release after 30 s or at the close. The holder supplies `mtime` | One entry for all of a client's files in a partition: its four logs are mostly in different ones |
| A new segment or token ended the lease | A renewal replaces the list, and also commits a write without 12 tokens | |
| One write in flight, of up to 1 MiB | Any number, of one stripe each. A failed one still ends the lease, so offsets remain the sequence | Several stripes, which recovery would have to commit atomically |
| The holder's `fstat`, the merger and the query for `file_gone` recalled | Responses name the lease. The holder adds its writes, and others repeat the query | Answering without a request: a holder cannot know that it was revoked |

Wrong guesses:

- Leased writes first counted as commits for the spill policy. On 30 storage machines, 2 to 6% of writes fell back from 22,000 writes/s on.
  The suspected cause is that a spilled file needs a renewal at once, which dropped its segment for large stripes. On one host with a tenth of the threshold, counting
  entries instead cut them from 0.14 to 0.10 per write, but the fallbacks only from 1.1 to 1.0%.
- Writes first stayed on a replaced segment up to twice its size limit. Compaction on a full cluster then exhausted the reserve.

## Overload

A write gets its offset only when the window admits it, so most refusals need no request. With slow metadata processors, the load simulation
sustains 850 writes/s without leases, and had no error at 3,400 with them. A leader and a storage node then failed at that rate:

| Version | Unknown outcomes in 6 s | Refusals |
|---|---|---|
| The new segment renews all leases at once. The workload did not close its files yet; one seed | 6 | 0 |
| Two background renewals per partition; writes behind a blocked one pass the partition's window. Three seeds, killed and paused | 0 to 3 | 1,500 to 2,700 in the failed runs |
| Writes stay on the old segment until the renewal, and only a write with a header counts as blocked | 0 | Not recorded |

The second row was metastable: a write without a header always waits for a renewal, and so sent the next one the same way.

## Costs

Commit `be1adec` ran these commands three times on an otherwise idle virtual machine with 32 AMD EPYC cores. Each setting had a new
cluster of 18 nodes, and their order was fixed. In the third run, the virtual CPUs waited 24 s in total for the host, against 6 and 3 s in the others.

```sh
B=build/release/quorumfs
tools/compare_peers.py . default=$B no_leases=$B,--set=client.use_write_leases=false \
    no_datagrams=$B,--set=client.use_datagrams=false --rounds 1 --seconds 3 \
    --results "$(mktemp)" --metrics p50_ms cpu_us client_cpu_us --workloads one_log
tools/compare_write_leases.py --rounds 1 --workloads shared_log tailed cleanup ls
```

| | Without leases | With leases | Change of the median |
|---|---|---|---|
| 8 writers append to one log, writes/s | 1,779, 1,755, 1,765 | 1,768, 1,797, 1,802 | +2% |
| 1,000 writers on 100 clients append 500 B to one log, writes/s | 29,213, 36,851, 31,561 | 31,001, 37,403, 27,774 | -2% |
| p99, ms | 53.2, 42.2, 52.5 | 63.7, 45.8, 66.0 | +21% |
| A night with every log tailed: p50 of a write, ms | 3.36, 3.55, 4.02 | 3.39, 3.78, 3.71 | +5% |
| p99 of a write | 7.26, 7.52, 7.52 | 7.39, 8.00, 7.46 | -1% |
| p50 of a whole file | 28.0, 29.3, 37.4 | 28.4, 41.7, 33.8 | +15% |
| p50 of the tail's read | 1.89, 1.94, 1.96 | 2.19, 2.11, 2.13 | +9.9% |
| p99 of the tail's read | 6.69, 6.30, 7.04 | 9.34, 7.04, 6.82 | +5% |
| Cleanup of 10,000 files under 400 writers: p50 of a delete, ms | 4.19, 3.39, 4.13 | 3.74, 4.02, 3.74 | -9% |
| p99 of a delete | 33.0, 31.6, 26.6 | 10.6, 12.0, 13.1 | -62% |
| p99 of the concurrent writes | 10.0, 10.0, 11.6 | 5.8, 6.8, 4.8 | -42% |
| First `ls -l` of 200 files that another mount is writing, ms | 218, 183, 188 | 730, 722, 632 | +284% |
| The second | 184, 174, 158 | 164, 173, 184 | -1% |

The limit was a loss of 10% for a shared log, a tailed log and the cleanup. By the medians, the shared log's throughput, the tailed log's
writes and the cleanup meet it. The tail's reads are at the limit: the three pairs lose 16%, 9% and 9%. The p99 of 1,000 appenders and the
tailed night's whole files miss it, with overlapping ranges; that p99 is higher in every pair. `ls -l` recalls one file after another.

The log with 1,000 appenders has 60% of the throughput of 0.3.0 (`c82f929`), which ran before each of the three runs.
Disabling leases or datagrams does not restore it. The cause is not identified.

| | Writes/s | p99, ms | Server CPU, µs per write | Client CPU, µs per write |
|---|---|---|---|---|
| 0.3.0 | 52,591, 51,326, 45,674 | 28, 37, 36 | 209, 211, 227 | 82, 80, 94 |
| Default | 31,001, 37,403, 27,774 | 64, 46, 66 | 378, 321, 395 | 209, 169, 216 |
| Without leases | 29,213, 36,851, 31,561 | 53, 42, 53 | 407, 312, 372 | 240, 159, 192 |
| Without datagrams | 29,469, 36,963, 33,239 | 57, 46, 63 | 457, 361, 368 | 233, 174, 173 |

## Bugs that the default exposed

| Bug | Fix |
|---|---|
| A write on exactly 12 nodes was unreadable after the loss of its holder and 2 of them, because recovery waited for 12 shards | It commits 10 or 11 shards after 2 s. A connected holder has released by then, and any other gets `outcome_unknown` |
| A node that had deleted a relocated fragment counted as continuous (found by reading) | A deletion changes the incarnation |
| With all nodes paused, a writer that the kernel had queued behind a leased append missed its deadline | An unanswered release opens the partition's circuit breaker |
| `fsck` and `inspect` missed uncommitted writes | They recall |

## Planted bugs

Each ran against `WriteLease*` of `tests/simulation/cluster`. "Random" is `write_lease_faults_test.cpp` with its 3 seeds.

| Planted bug | Directed tests | Random |
|---|---|---|
| The fence keeps the token | Caught | Caught |
| A drop at 2 absences; a restarted node counts as continuous | Caught | Caught |
| Reads do not recall; the holder's `stat` lacks its writes | Caught | Caught |
| Acknowledgement during a release | Caught | Caught |
| A cancelled write keeps the lease | Caught | |
| 11 shards are committed at once, or acknowledged | Caught | |
| A start offset passes a write in flight; old tokens count during a renewal | Only by tests that were added for them | |

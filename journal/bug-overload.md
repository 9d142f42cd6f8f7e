# Overload gives unknown outcomes and starves clients (open)

**Found by** the history checker's overload scenarios, and by a model that read the project's records.

**Symptom.** When two nodes are killed in an overload, writes get `outcome_unknown`, and clients have no acknowledged write for over 4 s.

**What an abort waited for.** Four causes are fixed:

- Each abort, and each of its up to eight hedges, was a log entry behind its own commit. It now waits for that commit instead.
- A commit that had been repeated on a new leader got no abort at all. In a traced simulation, one stayed unanswered there for 1,057 ms, while others took 110 to 560 ms.
- An abort that needed over 1 s was repeated from the start, while its client's other requests waited.
- An answered abort opened the circuit breaker, whose probe had the lowest weight.

**What remains.** Two runs of `overload_kill_2` still failed, with 323 and 151 unknown outcomes of the generator, starved clients and late writes. Other work kept the host's load
average at 80 to 230 on 32 cores, so they do not show whether the fixes help. A leader that needs over 0.9 s for a log entry can give no definite answer.

| Simulated case, seeds 1 to 4 | Without write leases | With them |
|---|---|---|
| Unknown outcomes after a failover | 0 of 40 | 3 of 40 |
| A client starves after a failover, with shared roles | 2 of 8 | 5 of 8 |
| The same with separate roles | 0 of 32 | 0 of 32 |
| A light client's write fails in an overload | 3 of 20 | 5 of 16 |

Earlier builds also refused up to 22 writes at 90% of the sustained rate, kept 88% instead of 90% of it with overloaded leaders, and once starved a client with separate roles.
Any change of the code shifts the random stream. Every expectation that had ever failed was first made a known issue, which [a review](changed-tests-review.md) judged too weak.
The known issues are now the cases with shared roles and the light client with slow disks or links. All others are assertions, which another seed or a later change can fail.

**The commit weight.** With 8, failovers under write leases also have unknown outcomes, in 2 of 8 runs with slow leaders. So its 12 passing runs, against 8 of 12 for the weights
4 and 16, may have been chance. Those weights were not run again.

**Not tried.** A shorter pause after a failed write might reduce the starvation. But 3,000 clients already get no goodput from a capacity of 1,500 writes/s, because a timeout and the longest pause
take 2 s together. That needs a longer pause.

**Tests.** `FailoverTest`, `BottleneckTest`, `GoodputOf3000ClientsStaysAtTheCapacity` and `AbortsOfARunningCommitAddNoLogEntries`.

# Segment checks take a busy leader's processor, and writes are refused at 90% load

**Symptom.** `StepOfNewClientsToNinetyPercentFailsNoWrite` failed with slow metadata processors: 9 writes waited over 1 s for their partition's write window.

| Version | Failing seeds of 1 to 18 | Of 1 to 48 | Refused writes in all 48 |
|---|---|---|---|
| `77e9cc0`, an earlier measurement | 6 | Not measured | Not measured |
| `d90f94f`, where seed 1 passed | 3 | 16 | 1,389 |
| `f90c077` | 9 | 20 | 1,764 |
| With the fix | 2 | 9 | 1,208 |

The difference between 16 and 20 is within the sampling error, so these runs show no regression.

**Cause.** The commit rate of a busy leader fell from about 240/s to 130/s for one second, when the leaders checked their open segments. They do so every 5 s.
Each check waited for its own turn in the admission queue. On a busy leader these turns are further apart than the prober's batch delay of 1 ms, so most fragments got a request of their own.
Batching thus stopped when the processor was scarce. The commit latency rose above the window's target of 117 ms, and the windows shrank.

**Fix.** The dispatcher takes one turn, and starts up to 32 checks of each queue in it. Seed 7 sent 90 probe requests instead of 570. Each answer is still assessed in its own turn.

**Tried and dropped.** The first guess was that the window backs off too early. With the same 24 seeds and unbatched probes, 11 failed. Without a commit window, 7 did.
These variants ran with batched probes. Each of the last three passes seed 1, but none lowers the failing share.

| Variant | Failing seeds of 48 |
|---|---|
| The window unchanged | 9 |
| No write counts as late early, when the backlog seems too long | 9 |
| The allowance shrinks only above twice the target for commits | 10 |
| Twice the target for commits until writes are late | 9 |
| Three times that target until writes are late | 9 |

Those runs, and the count of 90, started the checks with `spawn`, outside the queue's time slice. Seed 1 then had one refusal with the unchanged window.
The fix uses `spawn_immediately`, which charges the slice. Seed 1 passes with it, but the failing share is the same, so that seed has little margin.

**What remained** is continued in [a later entry](../decisions/bursts-and-backoff.md). The 48 logs land on 4 partitions at random, so 90% of the cluster's rate can saturate one leader.
In all 9 failing seeds of the first variant, the busiest leader committed 232 to 248 writes/s for 5 s, which is its capacity, and the least busy 85 to 177.
Seeds 7 and 19 have hundreds of refusals in every variant.

**Test.** `BusyLeadersBatchTheProbesOfOpenSegments` allows fewer than 224 requests, and counted 715 without the fix.

**Slow storage processors.** On `422bf41`, seed 1 refuses one write on that hardware, and seeds 2 to 24 refuse none. On `77e9cc0`, none of the 24 does.
That entry has the cause.

# Anomalies of old load runs (not reproduced)

**Found by** a model that read the project's records.

| Record | Result |
|---|---|
| `outcome_unknown` in [`bench backfill`](../experiments/cleanup-and-backfill-runs.md#backfill) with one dead and one slow node; files that a verifier found `unavailable` | Not reproduced. One run of 180 s at that rate had 71,455 acknowledged, 19 refused and no unknown writes, and verified 2,658 files |
| A leader lost its term with no failed node | That happens when its event loop stalls for an election timeout. See [overload](overload.md#lost-terms) |
| With 1,520 new clients, 17 appends failed after 2 s | Not run, because it needs many machines. By reading, no write was issued: `bench night` itself gives up after waiting 2 s for a log's creation, which has 10 s |

Nothing was changed, so there is no test.

# Suspected growth of CPU time and memory at a constant load

Found by models reading earlier measurements.

## How it showed

Metadata CPU rose from 26 to 64% of a core in 12 minutes on separate machines, and the memory of the nodes by 40% in a light run.

## Cause

Unknown. `tools/run_soak.py --duration 3780` at 200 writes/s, on 18 nodes at `97ed541` and a heavily loaded host, did not reproduce it:

| Minutes | 12 to 15 | 27 to 30 | 42 to 45 | 60 to 63 |
|---|---|---|---|---|
| CPU of all nodes, s | 372 | 445 | 533 | 444 |
| Peak resident memory, MB | 1,621 | 1,671 | 1,669 | 1,693 |

CPU time varied from 315 to 533 s per period with the host's other load. Memory still rose by 1% in the second half. 26,363 files were verified without a failure, and 22 writes were refused.

## Fix

None. The run was light, had few clients and no write leases, so it does not rule out growth at the original load.

## Test

None.

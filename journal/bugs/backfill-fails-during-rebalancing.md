# Backfill does not finish in one rebalancing simulation (open)

Found by a model running new seeds.

With seed 941095, `FaultsDuringMovesLoseAndLeakNothing` timed out with 16 segments left, one of them because its node gave `no_space`. A later read, with nodes down, had fewer than 10 shards.
With seed 941134, its final reclamation failed with `no_space` while it merged small extents.
The build lacked `fd8f02a` and `93321e1`, and any change of the code can shift a seed.

The cause is unknown, and so is whether [backfill onto slow disks](slow-disk-exceeds-backfill-deadline.md) introduced it. No fix was tried.

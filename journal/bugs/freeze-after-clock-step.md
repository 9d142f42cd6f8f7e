# A step of the wall clock froze a file under its writer

Found by a model in the final checks of 0.6.0.

## Cause

Apply logic expired a writer's registration by the difference of two leaders' wall times.

## Fix

From version 3 on, a command expires writers only if its leader has had the same term, and the same offset between its wall and monotonic clocks within 1 minute, for the writers' timeout.
Every live writer has renewed its registration by that clock then. Transactions expire none.

## Test

`OtherWriterPreventsTheFreezeAfterAStepOfTheWallClock`, formerly a known issue.

## Cost

After a change of the leader, a dead writer keeps its file unfrozen for up to 5 more minutes.

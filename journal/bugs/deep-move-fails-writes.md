# The move of a directory into a deep tree fails unrelated writes

Found by a model testing the deadlines.

**How it showed.** During a move to a depth of 2,040, appends to other files waited for up to 1.9 s, and some gave `EIO` or `ETIMEDOUT`.

**Cause.** Each ancestor is a branch of the transaction. To finish a branch, the leader copied the whole transaction and then removed the other branches' steps. That made 4 million copies of a step in one turn of its event loop.

**Fix.** The steps are grouped by branch once. In the same test, the longest append then took 28 ms.

**Not changed.** The preparation still stores the whole record once per branch, so such a move takes about 10 s. It does so in separate log entries, between which writes commit.

**Test.** `test_move_into_a_deep_tree_fails_no_write`. It failed with `outcome_unknown` on 0.6.0; faster processors can hide that.

**Cost.** None is known.

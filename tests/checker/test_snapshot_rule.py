"""The checker's rule for snapshots, on constructed histories."""

import pytest

from history_checker.history import Operation, Result
from history_checker.snapshot_workload import SNAPSHOT_KEY, find_snapshot_violations


@pytest.mark.parametrize("read_values, expected_violation_count", [
    ([[3, 4, 2], [3, 4, 2]], 0),
    ([[3, 4, 2], [3, 4, 5]], 1),
    ([[0, 4, 2]], 1),
    ([[3, 1, 2]], 1),
    ([[3, 4, 5]], 1),
    ([None], 1),
])
def test_each_wrong_result_is_a_violation(read_values, expected_violation_count):
    calls = [("counter_write", Result.OK, {"counter": counter}, None) for counter in range(1, 6)]
    calls.insert(4, ("snapshot_create", Result.OK, {"name": "monday"}, None))
    calls += [("snapshot_read", Result.OK if value else Result.GONE, {"name": "monday"}, value)
              for value in read_values]
    operations = [
        Operation(SNAPSHOT_KEY, action, index, index + 0.5, result, {"volume": "show", **arguments},
                  value)
        for index, (action, result, arguments, value) in enumerate(calls)]
    assert len(list(find_snapshot_violations(operations))) == expected_violation_count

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


@pytest.mark.parametrize("action, value, expected_violation_count", [
    ("snapshot_diff", ["1/counter"], 0),
    ("snapshot_diff", [], 1),
    ("mirror_run", [0, 1, 0], 0),
    ("mirror_run", [0, 0, 0], 1),
])
def test_lost_change_is_a_violation(action, value, expected_violation_count):
    calls = [
        ("snapshot_create", {"name": "old"}, None), ("counter_write", {"counter": 1}, None),
        ("snapshot_create", {"name": "new"}, None), ("snapshot_read", {"name": "old"}, [0, 0, 0]),
        ("snapshot_read", {"name": "new"}, [0, 1, 0]),
        (action, {"old_name": "old", "name": "mirror" if action == "mirror_run" else "new"}, value)]
    operations = [
        Operation(SNAPSHOT_KEY, call_action, index, index + 0.5, Result.OK,
                  {"volume": "show", **arguments}, call_value)
        for index, (call_action, arguments, call_value) in enumerate(calls)]
    assert len(list(find_snapshot_violations(operations))) == expected_violation_count

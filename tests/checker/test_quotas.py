"""The checker's rule for quotas, on constructed histories."""

import pytest

from history_checker.history import Operation, Result
from history_checker.quota_workload import (
    MAX_RECORD_COUNT, QUOTA_EXCEEDED, QUOTA_KEY, RECORD_BYTES, find_quota_violations,
)

APPEND = ("limited_append", Result.OK, None)
UNKNOWN_APPEND = ("limited_append", Result.UNKNOWN, None)
REFUSAL = ("limited_append", Result.OK, QUOTA_EXCEEDED)


def make_usage_call(record_count):
    return "volume_usage", Result.OK, record_count * RECORD_BYTES


@pytest.mark.parametrize("calls, expected_violation_count", [
    ([APPEND] * 3 + [UNKNOWN_APPEND, REFUSAL, make_usage_call(4)], 0),
    ([APPEND] * 3 + [REFUSAL], 1),
    ([APPEND] * 4 + [REFUSAL, make_usage_call(5)], 1),
    ([APPEND] * 4 + [REFUSAL, APPEND], 1),
    ([APPEND, make_usage_call(0)], 1),
    ([("volume_delete", Result.OK, None), APPEND], 1),
    ([APPEND] * MAX_RECORD_COUNT, 1),
])
def test_each_wrong_result_is_a_violation(calls, expected_violation_count):
    operations = [Operation(QUOTA_KEY, action, index, index + 1, result, {"volume": "show"}, value)
                  for index, (action, result, value) in enumerate(calls)]
    assert len(list(find_quota_violations(operations))) == expected_violation_count

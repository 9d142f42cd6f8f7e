"""The checker's rule for credentials, on constructed histories."""

import pytest

from history_checker.credential_workload import CREDENTIAL_KEY, DENIED, find_credential_violations
from history_checker.history import Operation, Result

APPEND = ("scoped_append", Result.OK, None)
UNKNOWN_APPEND = ("scoped_append", Result.UNKNOWN, None)
DENIAL = ("scoped_append", Result.OK, DENIED)
REVOCATION = ("revoke", Result.OK, None)


@pytest.mark.parametrize("calls, size, expected_violation_count", [
    ([APPEND, UNKNOWN_APPEND, REVOCATION, DENIAL], 2, 0),
    ([APPEND, ("revoke", Result.UNKNOWN, None), APPEND], 2, 0),
    ([APPEND, REVOCATION, APPEND], 2, 1),
    ([APPEND, DENIAL], 2, 1),
    ([APPEND, REVOCATION], 0, 1),
])
def test_each_wrong_result_is_a_violation(calls, size, expected_violation_count):
    calls = [*calls, ("scoped_size", Result.OK, size)]
    operations = [Operation(CREDENTIAL_KEY, action, index, index + 0.5, result, {"name": ""}, value)
                  for index, (action, result, value) in enumerate(calls)]
    assert len(list(find_credential_violations(operations))) == expected_violation_count

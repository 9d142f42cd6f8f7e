"""The checker's rule for ACLs, on constructed histories."""

import pytest

from history_checker.acl_workload import ACL_KEY, find_acl_violations
from history_checker.history import Operation, Result


@pytest.mark.parametrize("read_uid, expected_violation_count",
                         [(0, 1), (1, 1), (2, 0), (3, 0), (4, 1)])
def test_stale_or_refused_acl_is_a_violation(read_uid, expected_violation_count):
    results = [Result.OK, Result.OK, Result.UNKNOWN, Result.REFUSED]
    writes = [Operation(ACL_KEY, "acl_write", uid, uid + 0.5, result, {"name": "", "uid": uid},
                        result == Result.OK) for uid, result in enumerate(results, 1)]
    read = Operation(ACL_KEY, "acl_read", 10, 11, Result.OK, {"name": ""}, read_uid)
    assert len(list(find_acl_violations([*writes, read]))) == expected_violation_count

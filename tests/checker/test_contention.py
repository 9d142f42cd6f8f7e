"""Constructed histories for the rules `overwritten_append` and `repeated_rename`."""

import dataclasses

import pytest

from history_checker.contention_workload import JOB_KEY, LOG_KEY
from test_promises import create_operation, get_violated_rules


def check_operations(key, *operations):
    return get_violated_rules([dataclasses.replace(operation, key=key) for operation in operations])


@pytest.mark.parametrize("result, offset, expected", [
    ("ok", 7, set()), ("ok", 0, {"overwritten_append"}), ("refused", None, set()),
])
def test_locked_appends_have_different_offsets(result, offset, expected):
    assert check_operations(
        LOG_KEY, create_operation("locked_append", 0, 1, "ok", 0),
        create_operation("locked_append", 2, 3, result, offset, client=1),
    ) == expected


@pytest.mark.parametrize("result, job, expected", [
    ("absent", 1, set()), ("ok", 2, set()), ("ok", 1, {"repeated_rename"}),
])
def test_one_rename_of_a_source_succeeds(result, job, expected):
    assert check_operations(
        JOB_KEY, create_operation("claim", 0, 1, job=1),
        create_operation("claim", 0, 1, result, client=1, job=job),
    ) == expected

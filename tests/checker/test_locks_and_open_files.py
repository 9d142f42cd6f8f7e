"""Hand-made histories for the rules `mutual_exclusion` and `open_file_lost`."""

import dataclasses

import pytest

from history_checker.history import Fault
from history_checker.lock_workload import LOCK_KEY
from test_promises import create_operation, create_read, get_violated_rules


def create_lock_history(*calls):
    """Each call is (section, action, result, value), and starts after the previous one."""
    return [
        dataclasses.replace(
            create_operation(action, index, index + 0.5, result, value, section, section=section),
            key=LOCK_KEY,
        )
        for index, (section, action, result, value) in enumerate(calls)
    ]


@pytest.mark.parametrize("evidence", [(2, "lock", "ok", True), (1, "locked_read", "ok", 2)])
@pytest.mark.parametrize("action", ["locked_write", "locked_truncate"])
@pytest.mark.parametrize("result, expected", [("ok", {"mutual_exclusion"}), ("refused", set())])
def test_change_after_the_loss_of_a_lock_must_fail(evidence, action, result, expected):
    assert get_violated_rules(create_lock_history(
        (1, "lock", "ok", True), (1, "locked_write", "ok", None), (3, "lock", "ok", False),
        (1, "locked_read", "ok", 1), (1, "locked_write", "ok", None), evidence,
        (1, action, result, None),
    )) == expected


@pytest.mark.parametrize("read_time, paused_client, expected", [
    (10, 1, set()), (10, 2, {"open_file_lost"}), (3, 1, {"open_file_lost"}),
])
def test_only_a_long_interruption_loses_an_open_file(read_time, paused_client, expected):
    operations = [
        create_operation("open", 0, 0.5, client=1), create_operation("unlink", 1, 2),
        create_read(read_time, read_time + 1, None, "gone"),
    ]
    pause = Fault("client_pause", 0.6, read_time, clients=[paused_client])
    assert get_violated_rules(operations, [pause]) == expected


@pytest.mark.parametrize("pause_end, expected", [(50, {"open_file_lost"}), (70, set())])
def test_claimed_file_survives_a_pause_of_60_seconds(pause_end, expected):
    operations = [
        create_operation("open", 0, 0.5, client=1), create_operation("unlink", 1, 2),
        create_read(pause_end, pause_end + 1, None, "gone"),
    ]
    pause = Fault("client_pause", 3, pause_end, clients=[1])
    assert get_violated_rules(operations, [pause]) == expected

"""Each rule of the checker rejects a hand-made bad history and accepts its valid counterpart."""

import math
import os
import threading
from pathlib import Path

import pytest

from history_checker import recorder
from history_checker.cells import CORRUPT_TOKEN
from history_checker.history import Fault, History, LoadInterval, Operation, Result, Stall
from history_checker.promises import check_history


def create_operation(action, start, end, result="ok", value=None, client=0, **arguments):
    return Operation(
        key="file", action=action, start=start, end=end, result=Result(result), value=value,
        arguments=arguments, client=client, thread=f"thread{client}", duration=end - start,
    )


def create_write(start, end, tokens, result="ok", offset=0, client=0):
    return create_operation(
        "write", start, end, result, client=client, offset=offset, tokens=tokens
    )


def create_read(start, end, tokens, result="ok", client=1):
    return create_operation("read", start, end, result, tokens, client, offset=0, count=100)


def get_violated_rules(operations, faults=(), stalls=()):
    if operations[0].action not in ("get", "set"):
        operations = [create_operation("create", -2, -1), *operations]
    operations = sorted(operations, key=lambda operation: operation.start)
    report = check_history(History(operations, list(faults), list(stalls)))
    return {violation.rule for violation in report.violations}


PARTITION = Fault("partition", 0, 100, nodes=[0], clients=[0])
VALID_HISTORIES = {
    "concurrent_read_sees_old_or_new": [
        create_write(0, 1, [1]), create_write(2, 3.9, [2]),
        create_read(2.1, 2.2, [1]), create_read(2.3, 2.4, [2]),
    ],
    "order_differs_from_returns": [
        create_write(0, 1, [1, 2]), create_write(0, 1.5, [3, 4], client=1),
        create_read(2, 3, [1, 2]),
    ],
    "hole_and_truncation": [
        create_write(0, 1, [1, 2], offset=1), create_read(2, 3, [0, 1, 2]),
        create_operation("truncate", 4, 5, size=2), create_operation("size", 6, 7, value=2),
    ],
    "unknown_write_applied": [create_write(0, 1, [1], "outcome_unknown"), create_read(2, 3, [1])],
    "unknown_write_dropped": [
        create_write(0, 1, [1], "outcome_unknown"), create_read(2, 3, [], client=0),
    ],
    "interrupted_write_applies_late": [
        create_write(0, math.inf, [1], "interrupted"), create_read(2, 3, []),
        create_read(50, 51, [1]),
    ],
    "write_races_with_unlink": [
        create_operation("unlink", 0, 2), create_write(1, 2.5, [1]),
        create_write(3, 4, [2], "gone"), create_operation("open", 3, 4, "absent"),
    ],
    "replaced_file_stays_readable": [
        create_write(0, 1, [1]), create_operation("move", 2, 3), create_operation("replace", 4, 5),
        create_write(6, 7, [2], "gone"), create_read(8, 9, [1]),
    ],
    "directory_swap": [
        create_operation("set", 0, 1, tokens=[1]), create_operation("set", 2, 3, tokens=[]),
        create_operation("get", 3.5, 4, "absent"), create_operation("set", 4, 5, tokens=[2]),
        create_operation("get", 6, 7, value=[2]),
    ],
}
NONLINEARIZABLE_HISTORIES = {
    "stale_read": [create_write(0, 1, [1]), create_write(2, 3, [2]), create_read(4, 5, [1])],
    "lost_write": [create_write(0, 1, [1]), create_read(2, 3, [])],
    "zeros_for_data": [create_write(0, 1, [1]), create_read(2, 3, [0])],
    "read_from_the_future": [create_read(0, 1, [1]), create_write(2, 3, [1])],
    "reads_go_backward": [
        create_write(0, 1.9, [1]), create_read(0.1, 0.2, [1]), create_read(0.3, 0.4, []),
    ],
    "torn_write": [
        create_write(0, 1, [1, 2]), create_write(0, 1, [3, 4]), create_read(2, 3, [1, 4]),
    ],
    "torn_unknown_write": [create_write(0, 1, [1, 2], "outcome_unknown"), create_read(2, 3, [1])],
    "unknown_write_applies_after_next_operation": [
        create_write(0, 1, [1], "outcome_unknown"), create_read(2, 3, [], client=0),
        create_read(4, 5, [1]),
    ],
    "append_applied_twice": [
        create_operation("append", 0, 1, tokens=[1]), create_read(2, 3, [1, 1]),
    ],
    "appends_share_an_offset": [
        create_operation("append", 0, 1, value=0, tokens=[1]),
        create_operation("append", 0, 1, value=0, tokens=[2]),
    ],
    "stale_size": [create_write(0, 1, [1]), create_operation("stat", 2, 3, value=0)],
    "lost_file": [create_operation("open", 0, 1, "absent")],
    "file_missing_from_listing": [create_operation("list", 0, 1, value=False)],
    "file_gone_without_delete": [create_write(0, 1, [1], "gone")],
    "unlink_changes_the_contents": [
        create_write(0, 1, [1]), create_operation("unlink", 2, 3), create_read(4, 5, []),
    ],
    "old_name_after_rename": [create_operation("move", 0, 1), create_operation("open", 2, 3)],
    "enoent_during_rename_over": [
        create_operation("set", 0, 1, tokens=[1]), create_operation("set", 2, 4, tokens=[2]),
        create_operation("get", 2.5, 3, "absent"),
    ],
    "old_directory_after_swap": [
        create_operation("set", 0, 1, tokens=[1]), create_operation("set", 2, 3, tokens=[]),
        create_operation("get", 4, 5, value=[1]),
    ],
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name):
    assert get_violated_rules(VALID_HISTORIES[name], [PARTITION]) == set()


@pytest.mark.parametrize("name", NONLINEARIZABLE_HISTORIES)
def test_nonlinearizable_history_is_rejected(name):
    assert get_violated_rules(NONLINEARIZABLE_HISTORIES[name], [PARTITION]) == {"linearizability"}


@pytest.mark.parametrize("rule, operations", [
    ("corrupt_bytes", [create_write(0, 1, [1]), create_read(2, 3, [CORRUPT_TOKEN])]),
    ("refused_visible", [create_write(0, 1, [1], "refused"), create_read(2, 3, [1])]),
    ("fencing", [create_operation("unlink", 0, 1), create_write(2, 3, [1])]),
    ("resurrection", [create_operation("unlink", 0, 1), create_operation("open", 2, 3)]),
    ("unreadable", [create_write(0, 1, [1]), create_read(2, 3, None, "unreadable")]),
    ("hung", [create_write(0, math.inf, [1], "hung")]),
    ("open_file_lost", [create_operation("get", 0, 1, "gone")]),
    ("deadline", [create_write(0, 2.01, [1], "refused")]),
])
def test_violation_names_its_rule(rule, operations):
    assert rule in get_violated_rules(operations, [PARTITION])


@pytest.mark.parametrize("faults, stalls, expected_rules", [
    ([], [Stall(0, 1, 1.6, 0.6)], set()),
    ([], [Stall(0, 1, 1.6, 0.4)], {"deadline"}),
    ([], [Stall(1, 1, 1.6, 0.6)], {"deadline"}),
    ([], [Stall(0, 1, 1.4, 0.4), Stall(0, 1.1, 1.4, 0.3)], {"deadline"}),
    ([], [Stall(0, 2.4, 9, 6.6)], {"deadline"}),
    ([Fault("client_pause", 1, 2, clients=[0])], [], set()),
    ([Fault("client_pause", 1, 2, clients=[1])], [], {"deadline"}),
])
def test_only_the_clients_own_stall_extends_the_deadline(faults, stalls, expected_rules):
    assert get_violated_rules([create_write(0, 2.5, [1])], faults, stalls) == expected_rules


@pytest.mark.parametrize("result, node_count, expected_rules", [
    ("refused", 0, {"availability"}),
    ("refused", 2, {"availability"}),
    ("refused", 3, set()),
    ("outcome_unknown", 4, {"definite_result"}),
    ("outcome_unknown", 5, set()),
])
def test_allowed_errors_depend_on_the_failed_node_count(result, node_count, expected_rules):
    faults = [Fault("kill", 0, 9, nodes=[node]) for node in range(node_count)]
    assert get_violated_rules([create_write(1, 2, [1], result)], faults) == expected_rules


@pytest.mark.parametrize("stall_seconds, expected_rules", [(0.4, {"availability"}), (0.6, set())])
def test_failed_write_is_excused_by_a_long_host_stall(stall_seconds, expected_rules):
    stalls = [Stall(None, 1, 2, stall_seconds)]
    assert get_violated_rules([create_write(1, 2, [1], "refused")], [], stalls) == expected_rules


@pytest.mark.parametrize("result, expected_rules", [
    ("refused", set()), ("outcome_unknown", {"definite_result"}),
])
def test_earlier_stall_excuses_only_a_refusal(result, expected_rules):
    stalls = [Stall(None, 0, 1, 1)]
    assert get_violated_rules([create_write(1, 2, [1], result)], [], stalls) == expected_rules


def create_section(start, end, is_granted=True):
    return [Operation("locked", "lock", start, start + 0.1, Result.OK, {"section": 1}, is_granted),
            Operation("locked", "locked_read", end - 0.1, end, Result.OK, {"section": 1}, 0)]


@pytest.mark.parametrize("result, paused_client, calls, expected_rules", [
    ("refused", 0, create_section(4, 10), set()),
    ("refused", 0, [Operation("locked_log", "locked_append", 6, 10, Result.REFUSED)], set()),
    ("outcome_unknown", 0, create_section(4, 10), {"definite_result"}),
    ("refused", 1, create_section(4, 10), {"availability"}),
    ("refused", 0, create_section(4, 9.5), {"availability"}),
    ("refused", 0, create_section(9.5, 11), {"availability"}),
    ("refused", 0, create_section(4, 10, is_granted=False), {"availability"}),
    ("refused", 0, [], {"availability"}),
])
def test_lock_that_spans_a_pause_excuses_refusals(result, paused_client, calls, expected_rules):
    pause = Fault("client_pause", 5, 9, clients=[paused_client])
    write = create_write(10, 10.1, [1], result)
    assert get_violated_rules([write, *calls], [pause]) == expected_rules


@pytest.mark.parametrize("result, fault, expected_excuse", [
    ("refused", Fault("partition", 0, 9, [0]), "during a network partition"),
    ("refused", Fault("kill", 0, 9, [0, 1, 2]), "with 3 failed or cut-off nodes"),
    ("refused", Fault("overload", 0, 4), "during an overload"),
    ("outcome_unknown", Fault("partition", 0, 9, [0, 1, 2, 3], clients=[1]), None),
    ("outcome_unknown", Fault("one_way_partition", 0, 9, [0]), None),
    ("outcome_unknown", PARTITION, "during a fault of its client"),
    ("outcome_unknown", Fault("partition", 0, 9, [*range(5)]),
     "with over 4 failed or cut-off nodes"),
    ("outcome_unknown", Fault("packet_loss", 0, 9, [0]), "during packet loss"),
])
def test_failed_write_is_a_violation_or_a_counted_excuse(result, fault, expected_excuse):
    operations = [create_operation("create", -2, -1), create_write(1, 2, [1], result)]
    report = check_history(History(operations, [fault]))
    excuses = {name: count for name, count in report.counts.items() if name.startswith("excused")}
    assert excuses == ({f"excused: {result} {expected_excuse}": 1} if expected_excuse else {})
    assert len(report.violations) == (0 if expected_excuse else 1)


@pytest.mark.parametrize("seconds, expected_rules", [(23, []), (25, ["deadline"])])
def test_writeback_has_a_longer_deadline(seconds, expected_rules):
    operations = [create_operation("create", -2, -1), create_write(0, seconds, [1])]
    report = check_history(History(operations, writeback_clients={0}))
    assert [violation.rule for violation in report.violations] == expected_rules


def test_exit_of_a_thread_does_not_hide_the_delay_of_others(monkeypatch):
    def read_statistics(path):
        if path.parent.name != "10":
            raise ProcessLookupError
        return "0 2000000000 0"

    monkeypatch.setattr(os, "listdir", lambda path: [str(index) for index in range(1000)])
    monkeypatch.setattr(threading, "enumerate", list)
    monkeypatch.setattr(Path, "read_text", read_statistics)
    assert recorder._get_run_queue_delay(1) == 2


@pytest.mark.parametrize("stopped_count, expected_rules", [(6, set()), (7, {"quorum"})])
def test_acknowledgement_needs_12_running_nodes(stopped_count, expected_rules):
    outage = Fault("outage", 0, 9, nodes=list(range(stopped_count)))
    assert get_violated_rules([create_write(1, 2, [1])], [outage]) == expected_rules


OVERLOAD = Fault("overload", 0, 4)


@pytest.mark.parametrize("write, stalls, expected_rules", [
    (create_write(1, 2, [1], "refused"), [], set()),
    (create_write(4.1, 4.2, [1], "refused"), [], {"availability"}),
    (create_write(1, 3.1, [1], "refused"), [], {"deadline"}),
    (create_write(1, 2, [1], "outcome_unknown"), [], {"definite_result"}),
    (create_write(1, 2, [1], "outcome_unknown"), [Stall(None, 1, 2, 1)], {"definite_result"}),
    (create_write(1, 2, [1], "outcome_unknown"), [Stall(0, 1, 2, 1)], set()),
])
@pytest.mark.parametrize("failed_nodes", [[], [0, 1]])
def test_overload_allows_only_prompt_refusals(write, stalls, expected_rules, failed_nodes):
    faults = [OVERLOAD, Fault("kill", 0, 20, failed_nodes)]
    assert get_violated_rules([write], faults, stalls) == expected_rules


@pytest.mark.parametrize("success_time, failed_nodes, expected_rules", [
    (4, [], set()), (2, [], {"starvation"}), (5, [0, 1], {"starvation"}), (5, [0, 1, 2], set()),
])
def test_overload_must_not_starve_a_client(success_time, failed_nodes, expected_rules):
    writes = [create_write(1, 2, [1], "refused"), create_write(success_time - 1, success_time, [2])]
    faults = [Fault("overload", 0, 7), Fault("kill", 0, 7, failed_nodes)]
    assert get_violated_rules(writes, faults) == expected_rules


def test_overload_must_not_starve_a_writeback_client():
    operations = [create_operation("create", -2, -1), create_write(0, 5, [1])]
    history = History(operations, [Fault("overload", 0, 7)], writeback_clients={0})
    assert [violation.rule for violation in check_history(history).violations] == ["starvation"]


@pytest.mark.parametrize("interval, expected_rules", [
    (LoadInterval(1, 2, {"ok": 1, "file_gone": 1, "unavailable": 1}, 1.9, 0), set()),
    (LoadInterval(1, 2, {"outcome_unknown": 1}, 1.9, 0.4), {"definite_result"}),
    (LoadInterval(1, 2, {"outcome_unknown": 1}, 1.9, 0.6), set()),
    (LoadInterval(1, 2, {"ok": 1}, 2.2, 0.1), {"deadline"}),
    (LoadInterval(1, 2, {"ok": 1}, 2.2, 0.3), set()),
    (LoadInterval(1, 2, {"no_response": 1}, 1, 0), {"unexpected"}),
    (LoadInterval(5, 6, {"overloaded": 1}, 1, 0), {"availability"}),
])
def test_rules_apply_to_the_generator(interval, expected_rules):
    intervals = [LoadInterval(0, 1, {"overloaded": 1}, 1, 0), interval]
    report = check_history(History(faults=[OVERLOAD], load_intervals=intervals))
    assert {violation.rule for violation in report.violations} == expected_rules


def test_overload_without_a_refusal_does_not_pass():
    intervals = [LoadInterval(0, 1, {"ok": 1}, 1, 0)]
    report = check_history(History(faults=[OVERLOAD], load_intervals=intervals))
    assert [violation.rule for violation in report.violations] == ["cluster"]

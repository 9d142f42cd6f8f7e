"""Checks a history against each promise. docs/testing.md lists the rules."""

import collections
import dataclasses
import itertools
import math
from dataclasses import dataclass, field

from .acl_workload import ACL_KEY, find_acl_violations
from .cells import CORRUPT_TOKEN
from .contention_workload import JOB_KEY, LOG_KEY, find_overwritten_appends, find_repeated_claims
from .credential_workload import CREDENTIAL_KEY, find_credential_violations
from .history import Fault, History, LoadInterval, Operation, Result
from .immutable_workload import (
    FRAME_KEY, TREE_KEY, UNNAMED_KEY, find_frame_violations, find_tree_violations,
    find_unnamed_file_violations,
)
from .lock_workload import LOCK_KEY, find_exclusion_violations
from .models import CONTENT_ACTIONS, READ_ACTIONS, WRITE_ACTIONS, find_model_violation
from .open_files import find_lost_open_files
from .quota_workload import QUOTA_KEY, find_quota_violations
from .snapshot_workload import SNAPSHOT_KEY, find_snapshot_violations

WRITE_DEADLINE_SECONDS = 2.0
# With -o writeback, a recorded write consists of two calls that can each take 12 s.
WRITEBACK_DEADLINE_SECONDS = 24.0
WRITE_QUORUM = 12
MAX_MASKED_NODE_COUNT = 2
MAX_DEFINITE_NODE_COUNT = 4
# A failed write is attributed to the test machine if that stalled for this long during the write:
# half of the 1 s that a write has for its shards. A refusal can also follow an earlier write's
# timeout, so the deadline before it counts too.
MIN_EXCUSING_STALL_SECONDS = 0.5
# Faults that only make their nodes fail, and leave the others connected.
NODE_FAULT_KINDS = ("kill", "pause", "slow", "wipe", "rollback", "corrupt", "power_loss")
# Faults that cut their nodes and clients off from the others, which stay connected.
PARTITION_FAULT_KINDS = ("partition", "one_way_partition")
# Faults that must not affect any write.
HARMLESS_FAULT_KINDS = ("clock_jump", "gc", "backup", "drain", "mount_takeover")
# Faults that affect the writes of their clients only.
CLIENT_FAULT_KINDS = ("client_pause", "client_kill", "client_partition")
MAX_STARVATION_SECONDS = 4
# For the unlock that follows the last recorded call under a lock.
UNLOCK_SECONDS = 0.25
# Both refusals are definite and have the same errno, so the recorders cannot tell them apart.
_GENERATOR_RESULTS = {
    "ok": Result.OK, "file_gone": Result.GONE, "overloaded": Result.REFUSED,
    "unavailable": Result.REFUSED, "outcome_unknown": Result.UNKNOWN,
}
_RULES_BY_RESULT = {Result.REFUSED: "availability", Result.UNKNOWN: "definite_result"}
# These keys have one rule instead of a model.
_RULES_BY_KEY = {
    LOCK_KEY: ("mutual_exclusion", find_exclusion_violations),
    LOG_KEY: ("overwritten_append", find_overwritten_appends),
    JOB_KEY: ("repeated_rename", find_repeated_claims),
    QUOTA_KEY: ("quota", find_quota_violations),
    CREDENTIAL_KEY: ("credential", find_credential_violations),
    ACL_KEY: ("acl", find_acl_violations),
    SNAPSHOT_KEY: ("snapshot", find_snapshot_violations),
    FRAME_KEY: ("write_once", find_frame_violations),
    TREE_KEY: ("published_tree", find_tree_violations),
    UNNAMED_KEY: ("unnamed_file", find_unnamed_file_violations),
}


@dataclass(frozen=True)
class Violation:
    rule: str
    description: str


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    counts: collections.Counter[str] = field(default_factory=collections.Counter)
    max_write_seconds: float = 0

    def add_violation(self, rule: str, description: object) -> None:
        self.violations.append(Violation(rule, str(description)))

    def add_excuse(self, outcome: str, reason: str, count: int = 1) -> None:
        self.counts[f"excused: {outcome} {reason}"] += count

    def format_text(self, max_examples_per_rule: int = 3) -> str:
        lines = [f"{count:10} {name}" for name, count in sorted(self.counts.items())]
        lines.append(f"{self.max_write_seconds:10.3f} s for the longest write, stalls subtracted")
        rule_counts: collections.Counter[str] = collections.Counter()
        for violation in self.violations:
            rule_counts[violation.rule] += 1
            if rule_counts[violation.rule] <= max_examples_per_rule:
                lines.append(f"VIOLATION {violation.rule}: {violation.description}")
        lines.append(f"violations: {dict(rule_counts) or 'none'}")
        return "\n".join(lines)


def check_history(history: History) -> Report:
    report = Report()
    report.counts.update(f"faults: {fault.kind}" for fault in history.faults)
    fences = _list_fences(history)
    operations_by_key = collections.defaultdict(list)
    for operation in history.operations:
        operations_by_key[operation.key].append(operation)
        report.counts["operations"] += 1
        _check_result(operation, report)
        if operation.action in WRITE_ACTIONS:
            report.counts[f"writes: {operation.result}"] += 1
            _check_quorum(operation, history, report)
            _check_deadline(operation, history, report)
            if operation.client not in history.writeback_clients:
                _check_availability(operation, history, fences, report)
            elif operation.result in (Result.REFUSED, Result.UNKNOWN):
                # A descriptor reports its first failure for all later writes.
                report.add_excuse(operation.result, "with -o writeback")
    for key, (rule, find_violations) in _RULES_BY_KEY.items():
        operations = operations_by_key.pop(key, [])
        report.counts.update(f"{operation.action}: {operation.result}" for operation in operations)
        for violation in find_violations(operations):
            report.add_violation(rule, violation)
    for operations in operations_by_key.values():
        _check_open_files(operations, history, report)
        _check_tokens(operations, report)
        _check_fencing(operations, report)
        if description := find_model_violation(operations):
            report.add_violation("linearizability", description)
    for interval in history.load_intervals:
        _check_load_interval(interval, history, report)
    for fault in history.faults:
        if fault.kind == "overload":
            _check_overload_occurred(fault, history, report)
            _check_starvation(fault, history, report)
    return report


def _check_result(operation: Operation, report: Report) -> None:
    if operation.result in (Result.HUNG, Result.UNREADABLE, Result.UNEXPECTED):
        report.add_violation(operation.result.value, operation)
    elif operation.action == "set" and operation.result == Result.GONE:
        # The sources of the renames are never deleted.
        report.add_violation("unexpected", operation)


def _check_open_files(operations: list[Operation], history: History, report: Report) -> None:
    def may_delay_claim(client: int, start: float, end: float) -> bool:
        return _count_failed_nodes(_get_faults(history, start, end), client) is None

    for read in find_lost_open_files(operations, may_delay_claim):
        report.add_violation("open_file_lost", read)


def _check_tokens(operations: list[Operation], report: Report) -> None:
    refused_writes = {
        token: operation for operation in operations
        if operation.result in (Result.REFUSED, Result.GONE)
        for token in operation.arguments.get("tokens", [])
    }
    for read in operations:
        if read.action in READ_ACTIONS and read.result == Result.OK:
            report.counts["reads: ok"] += 1
            if CORRUPT_TOKEN in read.value:
                report.add_violation("corrupt_bytes", read)
            if tokens := refused_writes.keys() & read.value:
                report.add_violation("refused_visible", f"{refused_writes[tokens.pop()]}\n{read}")


def _check_fencing(operations: list[Operation], report: Report) -> None:
    for deletion in operations:
        if deletion.action not in ("unlink", "remove", "replace") or deletion.result != Result.OK:
            continue
        for later in operations:
            if later.start <= deletion.end:
                continue
            if later.action in CONTENT_ACTIONS:
                report.counts["writes after a delete"] += 1
                if later.result == Result.OK:
                    report.add_violation("fencing", f"{deletion}\n{later}")
            elif later.action in ("open", "stat", "list") and later.result == Result.OK:
                if later.value is not False:
                    report.add_violation("resurrection", f"{deletion}\n{later}")


def _check_quorum(write: Operation, history: History, report: Report) -> None:
    stopped_nodes = {
        node for fault in history.faults
        if fault.kind == "outage" and fault.start <= write.start and write.end <= fault.end
        for node in fault.nodes
    }
    if history.storage_node_count - len(stopped_nodes) < WRITE_QUORUM:
        report.counts["writes without a quorum"] += 1
        if write.result == Result.OK:
            report.add_violation("quorum", f"{write} with nodes {sorted(stopped_nodes)} stopped")


def _check_deadline(write: Operation, history: History, report: Report) -> None:
    if write.duration == math.inf:
        return
    is_writeback = write.client in history.writeback_clients
    deadline_seconds = WRITEBACK_DEADLINE_SECONDS if is_writeback else WRITE_DEADLINE_SECONDS
    duration = write.duration
    if duration > min(WRITE_DEADLINE_SECONDS, report.max_write_seconds):
        pause_seconds = sum(
            min(fault.end, write.end) - max(fault.start, write.start)
            for fault in _get_faults(history, write.start, write.end)
            if fault.kind == "client_pause" and write.client in fault.clients
        )
        stall_seconds = _get_stall_seconds(history, write.client, write.start, write.end)
        duration -= max(pause_seconds, stall_seconds)
    if not is_writeback:
        report.max_write_seconds = max(report.max_write_seconds, duration)
    if duration > deadline_seconds:
        report.add_violation("deadline", f"{write} took {duration:.3f} s without stalls")
    elif duration > WRITE_DEADLINE_SECONDS:
        report.add_excuse("late", "with -o writeback")
    elif write.duration > WRITE_DEADLINE_SECONDS:
        report.add_excuse("late", "in a stalled or paused client")


def _check_availability(
    write: Operation, history: History, fences: list[Fault], report: Report
) -> None:
    faults = _get_faults(history, write.start, write.end)
    if (failed_node_count := _count_failed_nodes(faults, write.client)) is not None:
        report.counts[f"writes with {failed_node_count} failed nodes"] += 1
    if _has_overload(faults):
        report.counts[f"writes during overload: {write.result}"] += 1
    if not (rule := _RULES_BY_RESULT.get(write.result)):
        return
    if excuse := _find_excuse(write.result, write.client, faults):
        report.add_excuse(write.result, excuse)
        return
    if write.result == Result.REFUSED and any(
        write.client in fence.clients and fence.start <= write.start <= fence.end
        for fence in fences
    ):
        report.add_excuse(write.result, "under a lock that a pause has ended")
        return
    start = write.start - (WRITE_DEADLINE_SECONDS if write.result == Result.REFUSED else 0)
    stall_seconds = _get_stall_seconds(history, write.client, start, write.end)
    # An overload causes the delays of the nodes' host, so they excuse nothing.
    if not _has_overload(_get_faults(history, write.start - WRITE_DEADLINE_SECONDS, write.end)):
        stall_seconds = max(stall_seconds, _get_stall_seconds(history, None, start, write.end))
    if stall_seconds >= MIN_EXCUSING_STALL_SECONDS:
        report.add_excuse(write.result, "on a stalled machine")
    else:
        report.add_violation(rule, f"{write} with {stall_seconds:.3f} s of stalls during {faults}")


def _list_fences(history: History) -> list[Fault]:
    """A lock that a mount loses in a pause fences its whole recorder until the unlock."""
    fences = []
    for pause in (fault for fault in history.faults if fault.kind == "client_pause"):
        for client in pause.clients:
            calls = [
                call for call in history.operations
                if call.client == client and call.key in (LOCK_KEY, LOG_KEY) and call.end < math.inf
            ]
            sections = {
                call.arguments["section"] for call in calls
                if call.action == "lock" and call.value and call.start <= pause.end
            }
            end_times = [call.end for call in calls if call.arguments.get("section") in sections]
            # The log's lock is not recorded, but the append under it fails.
            append = next((c for c in calls if c.key == LOG_KEY and c.end > pause.end), None)
            if append and append.result != Result.OK:
                end_times.append(append.end)
            if calls:
                end = max([pause.end, *end_times]) + UNLOCK_SECONDS
                fences.append(Fault("fence", pause.end, end, clients=[client]))
    return fences


def _check_load_interval(interval: LoadInterval, history: History, report: Report) -> None:
    for name, count in interval.result_counts.items():
        report.counts[f"generated writes: {name}"] += count
    if results := interval.result_counts.keys() - _GENERATOR_RESULTS.keys():
        report.add_violation("unexpected", f"{results} in {interval}")
    end = interval.end + WRITE_DEADLINE_SECONDS
    stall_seconds = max(
        other.stall_seconds for other in history.load_intervals
        if interval.start <= other.start < end
    )
    duration = interval.max_write_seconds - stall_seconds
    report.max_write_seconds = max(report.max_write_seconds, duration)
    if duration > WRITE_DEADLINE_SECONDS:
        report.add_violation("deadline", f"{interval} with {stall_seconds:.3f} s of stalls")
    elif interval.max_write_seconds > WRITE_DEADLINE_SECONDS:
        report.add_excuse("late", "in a stalled generator")
    faults = _get_faults(history, interval.start, end)
    for name, count in interval.result_counts.items():
        result = _GENERATOR_RESULTS.get(name, Result.UNEXPECTED)
        if not (rule := _RULES_BY_RESULT.get(result)):
            continue
        if excuse := _find_excuse(result, None, faults):
            report.add_excuse(result, excuse, count)
        elif stall_seconds >= MIN_EXCUSING_STALL_SECONDS:
            report.add_excuse(result, "in a stalled generator", count)
        else:
            report.add_violation(rule, f"{count} {name} in {interval} during {faults}")


def _check_overload_occurred(overload: Fault, history: History, report: Report) -> None:
    """Without this, the scenario would pass on a machine that is too fast for it."""
    results = {
        _GENERATOR_RESULTS.get(result) for interval in history.load_intervals
        if overload.start <= interval.start < overload.end for result in interval.result_counts
    }
    if results and Result.REFUSED not in results:
        report.add_violation("cluster", f"the generator had no refused write during {overload}")


def _check_starvation(overload: Fault, history: History, report: Report) -> None:
    faults = _get_faults(history, overload.start, overload.end)
    other_faults = [fault for fault in faults if fault.kind != "overload"]
    times_by_client: dict[int, list[float]] = {}
    for write in history.operations:
        if write.action in WRITE_ACTIONS and overload.start <= write.end <= overload.end:
            times = times_by_client.setdefault(write.client, [overload.start, overload.end])
            if write.result == Result.OK:
                times.append(write.end)
    for client, times in times_by_client.items():
        if _find_excuse(Result.REFUSED, client, other_faults):
            continue
        gap_seconds = max(later - earlier for earlier, later in itertools.pairwise(sorted(times)))
        if gap_seconds > MAX_STARVATION_SECONDS:
            report.add_violation(
                "starvation",
                f"client {client} had no acknowledged write for {gap_seconds:.1f} s of {overload}",
            )


def _find_excuse(result: Result, client: int | None, faults: list[Fault]) -> str | None:
    """Returns why `faults` allow a refusal or an unknown outcome of a write by `client`."""
    node_faults = [
        dataclasses.replace(fault, kind="pause")
        if fault.kind in PARTITION_FAULT_KINDS and client not in fault.clients else fault
        for fault in faults
    ]
    failed_node_count = _count_failed_nodes(node_faults, client)
    if failed_node_count is None:
        if any(fault.kind == "packet_loss" for fault in faults):
            return "during packet loss"
        if any(client in fault.clients for fault in faults):
            return "during a fault of its client"
        return f"with over {MAX_DEFINITE_NODE_COUNT} failed or cut-off nodes"
    if result == Result.UNKNOWN:
        return None
    if _has_overload(faults):
        return "during an overload"
    if failed_node_count > MAX_MASKED_NODE_COUNT:
        return f"with {failed_node_count} failed or cut-off nodes"
    return "during a network partition" if node_faults != faults else None


def _has_overload(faults: list[Fault]) -> bool:
    return any(fault.kind == "overload" for fault in faults)


def _count_failed_nodes(faults: list[Fault], client: int | None) -> int | None:
    """Returns None if `faults` allow any result of a write by `client`."""
    failed_nodes: set[int] = set()
    for fault in faults:
        if fault.kind in NODE_FAULT_KINDS:
            failed_nodes.update(fault.nodes)
        elif fault.kind in CLIENT_FAULT_KINDS and client not in fault.clients:
            continue
        elif fault.kind not in (*HARMLESS_FAULT_KINDS, "outage", "overload"):
            return None
    return len(failed_nodes) if len(failed_nodes) <= MAX_DEFINITE_NODE_COUNT else None


def _get_faults(history: History, start: float, end: float) -> list[Fault]:
    return [fault for fault in history.faults if fault.start <= end and start <= fault.end]


def _get_stall_seconds(history: History, client: int | None, start: float, end: float) -> float:
    """Time that several records cover counts once."""
    stalls = [
        stall for stall in history.stalls
        if stall.client == client and stall.start < end and start < stall.end
    ]
    total_seconds = 0.0
    for stall in sorted(stalls, key=lambda stall: stall.start):
        begin = max(stall.start, start)
        start = max(begin, min(stall.end, end))
        total_seconds += min(stall.duration, start - begin)
    return total_seconds

"""Checks a history against each promise. docs/testing.md lists the rules."""

import collections
import math
from dataclasses import dataclass, field

from .cells import CORRUPT_TOKEN
from .history import Fault, History, Operation, Result
from .models import CONTENT_ACTIONS, READ_ACTIONS, WRITE_ACTIONS, find_model_violation

WRITE_DEADLINE_SECONDS = 2.0
WRITE_QUORUM = 12
MAX_MASKED_NODE_COUNT = 2
MAX_DEFINITE_NODE_COUNT = 4
# A failed write is attributed to the test machine if that stalled for this long during the write
# or in the deadline before it: half of the 1 s that a write has for its shards.
MIN_EXCUSING_STALL_SECONDS = 0.5
# Faults that only make their nodes fail, and leave the others connected.
NODE_FAULT_KINDS = ("kill", "pause", "slow", "wipe", "rollback", "corrupt", "power_loss")
# Faults that must not affect any write.
HARMLESS_FAULT_KINDS = ("clock_jump", "gc", "backup", "drain")
# Faults that affect the writes of their clients only.
CLIENT_FAULT_KINDS = ("client_pause", "client_kill", "client_partition")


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
    operations_by_key = collections.defaultdict(list)
    for operation in history.operations:
        operations_by_key[operation.key].append(operation)
        report.counts["operations"] += 1
        _check_result(operation, report)
        if operation.action in WRITE_ACTIONS:
            report.counts[f"writes: {operation.result}"] += 1
            _check_quorum(operation, history, report)
            # Writeback repeats overloaded writes, and reports one failure for all later writes.
            if operation.client not in history.writeback_clients:
                _check_deadline(operation, history, report)
                _check_availability(operation, history, report)
    for operations in operations_by_key.values():
        _check_tokens(operations, report)
        _check_fencing(operations, report)
        if description := find_model_violation(operations):
            report.add_violation("linearizability", description)
    return report


def _check_result(operation: Operation, report: Report) -> None:
    if operation.result in (Result.HUNG, Result.UNREADABLE, Result.UNEXPECTED):
        report.add_violation(operation.result.value, operation)
    elif operation.action in ("get", "set") and operation.result == Result.GONE:
        # A replaced file stays readable, and the sources of the renames are never deleted.
        report.add_violation("unexpected", operation)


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
    duration = write.duration
    if duration > min(WRITE_DEADLINE_SECONDS, report.max_write_seconds):
        pause_seconds = sum(
            min(fault.end, write.end) - max(fault.start, write.start)
            for fault in _get_faults(write, history)
            if fault.kind == "client_pause" and write.client in fault.clients
        )
        stall_seconds = _get_stall_seconds(history, write.client, write.start, write.end)
        duration -= max(pause_seconds, stall_seconds)
    report.max_write_seconds = max(report.max_write_seconds, duration)
    if duration > WRITE_DEADLINE_SECONDS:
        report.add_violation("deadline", f"{write} took {duration:.3f} s without stalls")
    elif write.duration > WRITE_DEADLINE_SECONDS:
        report.counts["excused: late writes of a stalled or paused client"] += 1


def _check_availability(write: Operation, history: History, report: Report) -> None:
    failed_nodes: set[int] = set()
    faults = _get_faults(write, history)
    for fault in faults:
        if fault.kind in NODE_FAULT_KINDS:
            failed_nodes.update(fault.nodes)
        elif fault.kind in CLIENT_FAULT_KINDS and write.client not in fault.clients:
            continue
        elif fault.kind not in (*HARMLESS_FAULT_KINDS, "outage"):
            return
    if len(failed_nodes) > MAX_DEFINITE_NODE_COUNT:
        return
    report.counts[f"writes with {len(failed_nodes)} failed nodes"] += 1
    if write.result == Result.UNKNOWN:
        rule = "definite_result"
    elif write.result == Result.REFUSED and len(failed_nodes) <= MAX_MASKED_NODE_COUNT:
        rule = "availability"
    else:
        return
    start = write.start - WRITE_DEADLINE_SECONDS
    stall_seconds = max(
        _get_stall_seconds(history, client, start, write.end) for client in (write.client, None)
    )
    if stall_seconds >= MIN_EXCUSING_STALL_SECONDS:
        report.counts["excused: failed writes on a stalled machine"] += 1
    else:
        report.add_violation(rule, f"{write} with {stall_seconds:.3f} s of stalls during {faults}")


def _get_faults(operation: Operation, history: History) -> list[Fault]:
    return [
        fault for fault in history.faults
        if fault.start <= operation.end and operation.start <= fault.end
    ]


def _get_stall_seconds(history: History, client: int | None, start: float, end: float) -> float:
    return sum(
        min(stall.duration, min(stall.end, end) - max(stall.start, start))
        for stall in history.stalls
        if stall.client == client and stall.start < end and start < stall.end
    )

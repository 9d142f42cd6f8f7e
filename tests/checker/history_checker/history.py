"""The history format: one JSON Lines file per process, merged onto the reference clock.

Each record has a `type`:
  process  First record of a recorder: `client`, `interface`
  call     Written before a request: `id`, `time`, `thread`, `key`, `action`, `arguments`
  return   Written after it: `id`, `time`, `result`, `value`, `error`
  stall    The client or its host lost `duration` seconds between `start` and `end`
  clock    A ClockSample
  exit     The recorder ended normally, so a call without a return has hung
  cluster  `storage_node_count`
  fault    The fields of Fault
  load     The fields of LoadInterval
"""

import enum
import json
import math
import os
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .clocks import ClockMapping, ClockSample


class Result(enum.StrEnum):
    OK = "ok"
    ABSENT = "absent"
    GONE = "gone"
    REFUSED = "refused"
    UNKNOWN = "outcome_unknown"
    # The recorder or its mount process died during the call.
    INTERRUPTED = "interrupted"
    HUNG = "hung"
    # An audit could not read the file although it retried.
    UNREADABLE = "unreadable"
    UNEXPECTED = "unexpected"


INDETERMINATE_RESULTS = (Result.UNKNOWN, Result.INTERRUPTED, Result.HUNG, Result.UNEXPECTED)


@dataclass(frozen=True)
class Operation:
    """[start, end] is in reference time and contains the call. `duration` is in local time."""

    key: str
    action: str
    start: float
    end: float
    result: Result = Result.OK
    arguments: dict[str, Any] = field(default_factory=dict)
    value: Any = None
    error: str = ""
    client: int = 0
    thread: str = ""
    duration: float = 0

    def __str__(self) -> str:
        value = "" if self.value is None else self.value
        return (
            f"[{self.start:.4f}, {self.end:.4f}] {self.thread} {self.action} {self.key} "
            f"{self.arguments or ''} -> {self.result} {value} {self.error}"
        ).rstrip()


@dataclass(frozen=True)
class Fault:
    """Covers the time from before the injection until the cluster has recovered.

    The kind `outage` is the exception: `nodes` were certainly stopped throughout.
    """

    kind: str
    start: float
    end: float
    nodes: list[int] = field(default_factory=list)
    clients: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class Stall:
    """`client` is None if the stall affected the host of the nodes."""

    client: int | None
    start: float
    end: float
    duration: float


@dataclass(frozen=True)
class LoadInterval:
    """The write calls that a load generator started between `start` and `end`."""

    start: float
    end: float
    # By "ok" or the name of the error.
    result_counts: dict[str, int]
    max_write_seconds: float
    # The longest delay of the generator's own event loops.
    stall_seconds: float


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    storage_node_count: int = 18
    writeback_clients: set[int] = field(default_factory=set)
    load_intervals: list[LoadInterval] = field(default_factory=list)


class HistoryWriter:
    """Thread-safe and unbuffered, so that a killed process loses no record."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)

    def write_record(self, record_type: str, **fields: Any) -> None:
        line = json.dumps({"type": record_type, **fields}, separators=(",", ":"))
        os.write(self._descriptor, f"{line}\n".encode())


def load_history(paths: Iterable[Path]) -> History:
    history = History()
    for path in paths:
        _merge_file(path, history)
    history.operations.sort(key=lambda operation: operation.start)
    return history


def _merge_file(path: Path, history: History) -> None:
    records: dict[str, list[dict[str, Any]]] = {
        record_type: []
        for record_type in "process call return stall clock exit cluster fault load".split()
    }
    # The last element is empty, or a line whose write was interrupted by SIGKILL.
    for line in path.read_text().split("\n")[:-1]:
        record = json.loads(line)
        records[record.pop("type")].append(record)

    clock = ClockMapping([ClockSample(**record) for record in records["clock"]])
    client = records["process"][0]["client"] if records["process"] else None
    history.writeback_clients |= {
        record["client"] for record in records["process"] if record["interface"] == "writeback"
    }
    history.faults += [Fault(**record) for record in records["fault"]]
    history.load_intervals += [LoadInterval(**record) for record in records["load"]]
    for record in records["cluster"]:
        history.storage_node_count = record["storage_node_count"]
    for record in records["stall"]:
        start, end = clock.get_bounds(record["start"])[0], clock.get_bounds(record["end"])[1]
        history.stalls.append(Stall(client, start, end, record["duration"]))

    returns = {record["id"]: record for record in records["return"]}
    missing_return = {"result": Result.HUNG if records["exit"] else Result.INTERRUPTED}
    for call in records["call"]:
        assert client is not None, f"{path} has calls but no process record"
        reply = returns.get(call["id"], missing_return)
        history.operations.append(Operation(
            key=call["key"],
            action=call["action"],
            start=clock.get_bounds(call["time"])[0],
            end=clock.get_bounds(reply["time"])[1] if "time" in reply else math.inf,
            result=Result(reply["result"]),
            arguments=call["arguments"],
            value=reply.get("value"),
            error=reply.get("error", ""),
            client=client,
            thread=f"{path.stem}/{call['thread']}",
            duration=reply.get("time", math.inf) - call["time"],
        ))

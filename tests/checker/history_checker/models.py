"""The sequential specifications of a shared file and of a path that changes by rename."""

import enum
import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from .cells import HOLE_TOKEN
from .history import INDETERMINATE_RESULTS, Operation, Result
from .linearizability import Step, find_order_violation

WRITE_ACTIONS = ("write", "append")
CONTENT_ACTIONS = (*WRITE_ACTIONS, "truncate")
READ_ACTIONS = ("read", "get")
# Replaces every token that no read returned, so that the search does not distinguish their orders.
_UNREAD_TOKEN = -2


class Phase(enum.Enum):
    NOT_CREATED = enum.auto()
    NAMED = enum.auto()
    MOVED = enum.auto()
    DELETED = enum.auto()


class FileState(NamedTuple):
    phase: Phase
    cells: tuple[int, ...] = ()


_WRITABLE_PHASES = (Phase.NAMED, Phase.MOVED)
_READABLE_PHASES = (*_WRITABLE_PHASES, Phase.DELETED)
_TRANSITIONS = {
    "create": (Phase.NOT_CREATED, Phase.NAMED),
    "unlink": (Phase.NAMED, Phase.DELETED),
    "move": (Phase.NAMED, Phase.MOVED),
    "remove": (Phase.MOVED, Phase.DELETED),
    "replace": (Phase.MOVED, Phase.DELETED),
}


def find_model_violation(operations: list[Operation]) -> str | None:
    """`operations` have one key and are sorted by start."""
    read_offsets = {
        token: operation.arguments.get("offset", 0) + index for operation in operations
        if operation.action in READ_ACTIONS and operation.result == Result.OK
        for index, token in enumerate(operation.value)
    }
    if operations[0].action in ("get", "set"):
        return find_order_violation(list(_create_path_steps(operations, read_offsets)), ())
    steps = list(_create_file_steps(operations, read_offsets))
    return find_order_violation(steps, FileState(Phase.NOT_CREATED))


def _get_tokens(operation: Operation, read_offsets: dict[int, int]) -> tuple[int, ...]:
    tokens = operation.arguments.get("tokens", ())
    return tuple(token if token in read_offsets else _UNREAD_TOKEN for token in tokens)


def _create_path_steps(
    operations: list[Operation], read_offsets: dict[int, int]
) -> Iterator[Step[tuple[int, ...]]]:
    """The state is the file's tokens, or () if the path is absent."""
    read_ends: dict[tuple[int, ...], float] = {}
    for operation in operations:
        if operation.action == "get" and operation.result in (Result.OK, Result.ABSENT):
            value = tuple(operation.value or ())
            read_ends[value] = min(operation.end, read_ends.get(value, math.inf))
            yield Step(operation, operation.end, _expect_path(value), is_read_only=True)
    renames = [operation for operation in operations if operation.action == "set"]
    is_ever_removed = any(not operation.arguments["tokens"] for operation in renames)
    for operation in renames:
        value = _get_tokens(operation, read_offsets)
        if operation.result == Result.OK:
            yield Step(operation, operation.end, _set_path(value))
        elif operation.result == Result.ABSENT and not value:
            yield Step(operation, operation.end, _expect_path(()), is_read_only=True)
        elif operation.result in INDETERMINATE_RESULTS and value and value in read_ends:
            yield Step(operation, max(operation.start, read_ends[value]), _set_path(value))
        elif operation.result in INDETERMINATE_RESULTS and is_ever_removed:
            # Without removals, a value that was never read explains no result.
            yield Step(operation, math.inf, _set_path(value), is_optional=True)


def _expect_path(value: tuple[int, ...]) -> Callable[[tuple[int, ...]], tuple[int, ...] | None]:
    return lambda state: state if state == value else None


def _set_path(value: tuple[int, ...]) -> Callable[[tuple[int, ...]], tuple[int, ...] | None]:
    return lambda state: value if value or state else None


def _create_file_steps(
    operations: list[Operation], read_offsets: dict[int, int]
) -> Iterator[Step[FileState]]:
    for index, operation in enumerate(operations):
        is_mutation = operation.action in CONTENT_ACTIONS or operation.action in _TRANSITIONS
        if is_mutation and operation.result == Result.OK:
            yield Step(operation, operation.end, _create_mutation(operation, read_offsets))
        elif is_mutation and operation.result in INDETERMINATE_RESULTS:
            later = _find_settling_operation(operation, operations[index + 1:])
            end = later.end if later else math.inf
            mutation = _create_mutation(operation, read_offsets)
            yield Step(operation, end, mutation, is_optional=True, settled_by=later)
        elif operation.result in (Result.OK, Result.ABSENT, Result.GONE):
            for predicate in _get_observations(operation):
                yield Step(operation, operation.end, _expect_file(predicate), is_read_only=True)


def _find_settling_operation(
    operation: Operation, later_operations: list[Operation]
) -> Operation | None:
    """An unknown write is settled before the same client's next operation on the file."""
    if operation.result == Result.UNKNOWN and operation.action in CONTENT_ACTIONS:
        for later in later_operations:
            if later.thread == operation.thread and later.result == Result.OK:
                if later.action in (*CONTENT_ACTIONS, "read", "size"):
                    return later
    return None


def _expect_file(predicate: Callable[[FileState], bool]) -> Callable[[FileState], FileState | None]:
    return lambda state: state if predicate(state) else None


def _get_observations(operation: Operation) -> list[Callable[[FileState], bool]]:
    """Returns conditions of which each held at some instant during `operation`."""
    action, value, is_ok = operation.action, operation.value, operation.result == Result.OK

    def has_size(state: FileState) -> bool:
        return state.phase in _READABLE_PHASES and len(state.cells) == value

    if action == "list":
        return [lambda state: is_ok and (state.phase == Phase.NAMED) == value]
    if action == "stat" and is_ok:
        return [lambda state: state.phase == Phase.NAMED, has_size]
    if action in ("open", "stat"):
        return [lambda state: (state.phase == Phase.NAMED) == is_ok]
    if action in _TRANSITIONS:
        return [lambda state: state.phase != _TRANSITIONS[action][0]]
    if not is_ok:
        return [lambda state: operation.result == Result.GONE and state.phase == Phase.DELETED]
    if action == "size":
        return [has_size]
    begin = operation.arguments["offset"]
    end, cells = begin + operation.arguments["count"], tuple(value)
    return [lambda state: state.phase in _READABLE_PHASES and state.cells[begin:end] == cells]


def _create_mutation(
    operation: Operation, read_offsets: dict[int, int]
) -> Callable[[FileState], FileState | None]:
    action, arguments = operation.action, operation.arguments
    tokens = _get_tokens(operation, read_offsets)

    def change_phase(state: FileState) -> FileState | None:
        old_phase, new_phase = _TRANSITIONS[action]
        if state.phase != old_phase:
            return None
        return FileState(new_phase, state.cells)

    def change_contents(state: FileState) -> FileState | None:
        if state.phase not in _WRITABLE_PHASES:
            return None
        if action == "truncate":
            return FileState(state.phase, _resize_cells(state.cells, arguments["size"]))
        offset = arguments.get("offset", len(state.cells))
        if action == "append" and operation.value not in (None, offset):
            return None
        # Cells never move, so any read that returned the first token fixes the offset.
        if read_offsets.get(tokens[0], offset) != offset:
            return None
        cells = _resize_cells(state.cells, offset) + tokens + state.cells[offset + len(tokens):]
        return FileState(state.phase, cells)

    return change_phase if action in _TRANSITIONS else change_contents


def _resize_cells(cells: tuple[int, ...], count: int) -> tuple[int, ...]:
    return cells[:count] + (HOLE_TOKEN,) * (count - len(cells))

"""A depth-first search for a serial order, with memoization (Wing and Gong's algorithm)."""

import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Generic, TypeVar

from .history import Operation

State = TypeVar("State", bound=Hashable)
MAX_VISITED_COUNT = 1_000_000


@dataclass(frozen=True)
class Step(Generic[State]):
    """Takes effect at one instant between `operation.start` and `end`."""

    operation: Operation
    end: float
    # Returns the next state, or None if the recorded result is impossible in the given state.
    apply: Callable[[State], State | None]
    is_read_only: bool = False
    # The step may also have had no effect.
    is_optional: bool = False
    # An optional step cannot take effect after this operation has.
    settled_by: Operation | None = None


def find_order_violation(steps: list[Step[State]], initial_state: State) -> str | None:
    """Returns None if `steps` are linearizable, and otherwise a description of the conflict."""
    events = sorted(
        [(step.operation.start, False, index) for index, step in enumerate(steps)]
        + [(step.end, True, index) for index, step in enumerate(steps) if step.end < math.inf]
    )
    # For each return: its step, and the other steps that are in progress.
    returns: list[tuple[int, list[int]]] = []
    open_indexes: set[int] = set()
    for _, is_return, index in events:
        if is_return:
            open_indexes.remove(index)
            returns.append((index, sorted(open_indexes, key=lambda other: -steps[other].end)))
        else:
            open_indexes.add(index)

    settled_indexes: dict[int, set[int]] = {}
    for index, step in enumerate(steps):
        if step.settled_by:
            later = next(i for i, other in enumerate(steps) if other.operation is step.settled_by)
            settled_indexes.setdefault(later, set()).add(index)
    # Applying such a step as soon as it is possible excludes no order.
    is_inert = [step.is_read_only and i not in settled_indexes for i, step in enumerate(steps)]

    # A configuration is a position in `returns`, the open steps that are applied, and the state.
    stack: list[tuple[int, frozenset[int], State]] = [(0, frozenset(), initial_state)]
    visited = set(stack)
    last_position, last_state = 0, initial_state
    while stack:
        position, applied, state = stack.pop()
        if position == len(returns):
            return None
        if position > last_position:
            last_position, last_state = position, state
        if len(visited) > MAX_VISITED_COUNT + 20 * len(steps):
            return f"the search is undecided at {steps[returns[last_position][0]].operation}"
        returning, others = returns[position]
        applied = applied.union(
            index for index in (*others, returning)
            if index not in applied and is_inert[index] and steps[index].apply(state) is not None
        )
        successors = []
        if returning not in applied:
            for index in (*others, returning):
                if index not in applied and not is_inert[index]:
                    if (next_state := steps[index].apply(state)) is not None:
                        next_applied = applied.union([index], settled_indexes.get(index, ()))
                        successors.append((position, next_applied, next_state))
        if returning in applied or steps[returning].is_optional:
            successors.append((position + 1, applied - {returning}, state))
        stack += [successor for successor in successors if successor not in visited]
        visited.update(successors)

    returning, others = returns[last_position]
    earlier = [index for index, _ in returns[:last_position] if not steps[index].is_read_only]
    return "\n".join([
        f"no serial order explains {steps[returning].operation}",
        f"one state before it: {last_state}",
        *(f"earlier: {steps[index].operation}" for index in earlier[-4:]),
        *(f"concurrent: {steps[index].operation}" for index in others),
    ])

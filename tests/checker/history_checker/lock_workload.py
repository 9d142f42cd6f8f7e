"""Mount clients take turns under one exclusive lock, and the rule that checks their calls."""

import contextlib
import fcntl
import math
import os
import random
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from .cells import create_tokens
from .history import Operation, Result
from .recorder import Recorder

LOCK_KEY = "locked"
_TOKEN_BYTES = 8
_CHANGES_PER_SECTION = 8


def run_lock_thread(directory: Path, recorder: Recorder, stop_event: threading.Event) -> None:
    while not stop_event.wait(random.uniform(0, 0.05)):
        with contextlib.suppress(OSError):
            descriptor = os.open(directory / LOCK_KEY, os.O_RDWR | os.O_CREAT)
            try:
                _run_critical_section(descriptor, recorder, stop_event)
            finally:
                os.close(descriptor)


def _run_critical_section(descriptor: int, recorder: Recorder, stop_event: threading.Event) -> None:
    section = create_tokens(1)[0]

    def record_call(action: str, function: Callable[[], object]) -> object:
        return recorder.record_call(LOCK_KEY, action, function, section=section)[1]

    def try_lock() -> bool:
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def write_section() -> None:
        os.pwrite(descriptor, section.to_bytes(_TOKEN_BYTES), 0)
        os.fsync(descriptor)

    if not record_call("lock", try_lock):
        return
    for _ in range(_CHANGES_PER_SECTION):
        if random.random() < 0.5:
            record_call("locked_write", write_section)
        else:
            record_call("locked_truncate", lambda: os.ftruncate(descriptor, 0))
        stop_event.wait(random.uniform(0, 0.1))
        record_call("locked_read", lambda: int.from_bytes(os.pread(descriptor, _TOKEN_BYTES, 0)))


def find_exclusion_violations(operations: list[Operation]) -> Iterator[str]:
    """`operations` have LOCK_KEY and are sorted by start."""
    sections: dict[int, list[Operation]] = {}
    for operation in operations:
        sections.setdefault(operation.arguments["section"], []).append(operation)
    grants = [lock for lock, *_ in sections.values() if lock.value]
    for lock, *calls in sections.values():
        if not calls:
            continue
        loss_time = min((other.end for other in grants if other.start > lock.end), default=math.inf)
        expected_value, wrong_read = None, None
        for call in calls:
            if call.action == "locked_read":
                if call.result == Result.OK and expected_value not in (None, call.value):
                    wrong_read = call
            elif call.result != Result.OK:
                expected_value = None
            else:
                # A successful change proves that the lock was held since its grant.
                if call.start > loss_time:
                    yield f"{call} although another client was granted the lock by {loss_time:.4f}"
                elif wrong_read:
                    yield f"{call} although another client changed the file before {wrong_read}"
                expected_value = call.arguments["section"] if call.action == "locked_write" else 0

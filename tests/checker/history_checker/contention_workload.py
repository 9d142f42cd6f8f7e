"""Mount clients compete for the end of a log and for jobs, and the rules that check the winners."""

import collections
import contextlib
import fcntl
import functools
import os
import random
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from .history import Operation, Result
from .recorder import Recorder

LOG_KEY = "locked_log"
JOB_KEY = "jobs"
_RECORD = b"record\n"
_JOB_INTERVAL_SECONDS = 0.2
# A job is created this many intervals before the clients claim it.
_JOB_LEAD_COUNT = 2


def run_log_thread(directory: Path, recorder: Recorder, stop_event: threading.Event) -> None:
    def append_record(descriptor: int) -> int:
        offset = os.lseek(descriptor, 0, os.SEEK_END)
        os.write(descriptor, _RECORD)
        os.fsync(descriptor)
        return offset

    def append_under_lock(descriptor: int) -> bool:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        call = functools.partial(append_record, descriptor)
        result, _ = recorder.record_call(LOG_KEY, "locked_append", call)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        return result == Result.OK

    _repeat_on_log(directory, append_under_lock, 0.05, stop_event)


def run_log_observer_thread(directory: Path, stop_event: threading.Event) -> None:
    """Its replies compete with those of `lseek` in the kernel."""
    _repeat_on_log(directory, lambda descriptor: bool(os.fstat(descriptor)), 0.01, stop_event)


def _repeat_on_log(
    directory: Path, function: Callable[[int], bool], max_delay: float, stop_event: threading.Event
) -> None:
    """Opens the log again whenever `function` fails or returns False."""
    while not stop_event.wait(max_delay):
        with contextlib.suppress(OSError):
            descriptor = os.open(directory / LOG_KEY, os.O_WRONLY | os.O_CREAT)
            try:
                while not stop_event.wait(random.uniform(0, max_delay)) and function(descriptor):
                    pass
            finally:
                os.close(descriptor)


def run_job_thread(
    directory: Path, recorder: Recorder, creates_jobs: bool, stop_event: threading.Event
) -> None:
    # Relative to a descriptor, calls fail once the mount is dead.
    descriptor = None
    while descriptor is None and not stop_event.wait(_JOB_INTERVAL_SECONDS):
        with contextlib.suppress(OSError):
            (directory / JOB_KEY / "running").mkdir(parents=True, exist_ok=True)
            descriptor = os.open(directory / JOB_KEY, os.O_PATH)
    # A restarted client must not create a job again.
    stop_event.wait((_JOB_LEAD_COUNT + 1) * _JOB_INTERVAL_SECONDS)
    job_index = 0
    while True:
        now = recorder.get_reference_time()
        job_index = max(job_index, int(now / _JOB_INTERVAL_SECONDS)) + 1
        if stop_event.wait(job_index * _JOB_INTERVAL_SECONDS - now + random.uniform(0, 0.004)):
            return
        claim_job = functools.partial(
            os.rename, str(job_index), f"running/{job_index}",
            src_dir_fd=descriptor, dst_dir_fd=descriptor,
        )
        recorder.record_call(JOB_KEY, "claim", claim_job, job=job_index)
        if creates_jobs:
            with contextlib.suppress(OSError):
                os.mknod(str(job_index + _JOB_LEAD_COUNT), dir_fd=descriptor)


def find_overwritten_appends(operations: list[Operation]) -> Iterator[str]:
    return _find_shared_successes(operations, lambda operation: operation.value)


def find_repeated_claims(operations: list[Operation]) -> Iterator[str]:
    return _find_shared_successes(operations, lambda operation: operation.arguments["job"])


def _find_shared_successes(
    operations: list[Operation], get_resource: Callable[[Operation], object]
) -> Iterator[str]:
    winners = collections.defaultdict(list)
    for operation in operations:
        if operation.result == Result.OK:
            winners[get_resource(operation)].append(str(operation))
    return (" and ".join(calls) for calls in winners.values() if len(calls) > 1)

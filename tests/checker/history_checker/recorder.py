"""Records the calls of one client process, its clock offset and its stalls."""

import contextlib
import dataclasses
import errno
import functools
import itertools
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

from .clocks import sample_clock
from .history import HistoryWriter, Result

_RESULTS_BY_ERRNO: dict[int | None, Result] = {
    errno.ENOENT: Result.ABSENT,
    errno.ESTALE: Result.GONE,
    errno.EIO: Result.REFUSED,
    errno.ENOSPC: Result.REFUSED,
    errno.ENOTEMPTY: Result.REFUSED,
    errno.ETIMEDOUT: Result.UNKNOWN,
    errno.ENOTCONN: Result.INTERRUPTED,
    errno.ECONNABORTED: Result.INTERRUPTED,
}
STALL_SAMPLE_SECONDS = 0.05
MIN_STALL_SECONDS = 0.01


class Recorder:
    def __init__(self, writer: HistoryWriter, clock_address: tuple[str, int] | None) -> None:
        """Without `clock_address`, this machine's monotonic clock is the reference."""
        self._writer = writer
        self._call_ids = itertools.count()
        self._clock_offset = 0.0
        if clock_address:
            while not self._record_clock_sample(clock_address):
                time.sleep(0.1)
            start_thread("clock", functools.partial(self._record_clock_samples, clock_address))

    def get_reference_time(self) -> float:
        """An estimate, for scheduling only."""
        return time.monotonic() + self._clock_offset

    def record_call(
        self, key: str, action: str, function: Callable[[], Any],
        failure_result: Result | None = None, **arguments: Any,
    ) -> tuple[Result, Any]:
        """Calls `function`. `failure_result` replaces the results REFUSED and UNKNOWN."""
        call_id = next(self._call_ids)
        self._writer.write_record(
            "call", id=call_id, time=time.monotonic(), thread=threading.current_thread().name,
            key=key, action=action, arguments=arguments,
        )
        result, value, message = Result.OK, None, ""
        try:
            value = function()
        except OSError as error:
            result, message = _RESULTS_BY_ERRNO.get(error.errno, Result.UNEXPECTED), str(error)
            if failure_result and result in (Result.REFUSED, Result.UNKNOWN):
                result = failure_result
        self._writer.write_record(
            "return", id=call_id, time=time.monotonic(), result=result, value=value, error=message
        )
        return result, value

    def record_stalls(self, pid_path: Path | None) -> NoReturn:
        """Records how long this process or the mount named in `pid_path` waited for a core."""
        def get_client_pid() -> int:
            return int(pid_path.read_text()) if pid_path else os.getpid()

        client_pid = get_client_pid()
        last_time, last_delay = time.monotonic(), _get_run_queue_delay(client_pid)
        while True:
            time.sleep(STALL_SAMPLE_SECONDS)
            if (pid := get_client_pid()) != client_pid:
                client_pid, last_delay = pid, _get_run_queue_delay(pid)
            now, delay = time.monotonic(), _get_run_queue_delay(client_pid)
            duration = max(now - last_time - STALL_SAMPLE_SECONDS, delay - last_delay)
            if duration >= MIN_STALL_SECONDS:
                self._writer.write_record(
                    "stall", start=min(last_time, now - duration), end=now, duration=duration
                )
            last_time, last_delay = now, delay

    def _record_clock_sample(self, address: tuple[str, int]) -> bool:
        if sample := sample_clock(address):
            self._writer.write_record("clock", **dataclasses.asdict(sample))
            self._clock_offset = sample.reference_time - sample.receive_time
        return sample is not None

    def _record_clock_samples(self, address: tuple[str, int]) -> NoReturn:
        while True:
            time.sleep(0.2)
            self._record_clock_sample(address)


def start_thread(name: str, function: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=function, name=name, daemon=True)
    thread.start()
    return thread


def _get_run_queue_delay(pid: int) -> float:
    """Returns the largest total run queue time among the non-Python threads of `pid`."""
    python_thread_ids = {str(thread.native_id) for thread in threading.enumerate()}
    delays = [0]
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread_id in set(os.listdir(f"/proc/{pid}/task")) - python_thread_ids:
            # If a thread's exit ended the loop, the next sample would rise by a whole total.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                statistics = Path(f"/proc/{pid}/task/{thread_id}/schedstat").read_text()
                delays.append(int(statistics.split()[1]))
    return max(delays) / 1e9

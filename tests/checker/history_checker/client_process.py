"""The two client programs: the workload and the audit."""

import contextlib
import functools
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from .acl_workload import run_acl_thread
from .contention_workload import run_job_thread, run_log_observer_thread, run_log_thread
from .credential_workload import run_credential_thread
from .file_workload import (
    audit_files, get_client_directory, run_file_thread, run_private_log_thread, run_stream_thread,
)
from .history import HistoryWriter
from .idle_file_workload import run_idle_file_thread
from .immutable_workload import ImmutableWorkload
from .interfaces import FileSystem, Library, Mount, WritebackMount
from .lock_workload import run_lock_thread
from .path_workload import PathWorkload
from .quota_workload import run_quota_thread
from .recorder import Recorder, start_thread
from .serial_workload import run_serial_reader
from .snapshot_workload import run_snapshot_thread

# Several times the longest documented timeout of a request.
HANG_TIMEOUT_SECONDS = 60
MAX_THREADS_PER_FILE = 5


@dataclass
class ClientOptions:
    output: Path
    root: str
    client: int
    client_count: int
    config: Path | None
    mount: Path | None
    mount_pid_file: Path | None
    is_writeback: bool
    clock_address: tuple[str, int] | None


def run_workload(options: ClientOptions, interval: float, stream_interval: float) -> NoReturn:
    """Runs until SIGTERM. A client whose index is `client_count` or more is a serial reader.

    The other clients' threads wait for a mean of `interval` seconds between calls, or of
    `stream_interval` between large writes.
    """
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    file_system, writer, recorder = _connect_client(options)
    root, client = options.root, options.client
    while not stop_event.is_set():
        with contextlib.suppress(OSError):
            file_system.create_directories(f"{root}/moved")
            for owner in range(options.client_count):
                file_system.create_directories(get_client_directory(root, owner))
            break
        time.sleep(0.2)

    paths = PathWorkload(file_system, recorder, root, client, stop_event)
    if client >= options.client_count:
        _run_threads(writer, stop_event, {"serial_reader": lambda: run_serial_reader(
            file_system, recorder, paths, root, options.client_count, stop_event
        )})
    functions: dict[str, Callable[[], None]] = {
        "reader": lambda: paths.run_reader(interval),
        "publisher": lambda: paths.run_publisher(5 * interval),
        "private_log": lambda: run_private_log_thread(
            file_system, recorder, root, client, interval, stop_event
        ),
        "stream": lambda: run_stream_thread(
            file_system, recorder, root, client, stream_interval, stop_event
        ),
        "idle_file": lambda: run_idle_file_thread(
            file_system, recorder, root, client, options.client_count, interval, stop_event
        ),
    }
    immutable_files = ImmutableWorkload(
        file_system, recorder, root, client, options.client_count, stop_event
    )
    functions["renderer"] = lambda: immutable_files.run_renderer(20 * interval)
    functions["viewer"] = lambda: immutable_files.run_reader(5 * interval)
    if isinstance(file_system, Library):
        functions["tree_publisher"] = functools.partial(
            immutable_files.run_publisher, file_system, 25 * interval
        )
    if options.mount:
        directory = options.mount / root
        functions |= {
            "acl": lambda: run_acl_thread(directory, recorder, client == 0, stop_event),
            "locker": lambda: run_lock_thread(directory, recorder, stop_event),
            "log": lambda: run_log_thread(directory, recorder, stop_event),
            "log_observer": lambda: run_log_observer_thread(directory, stop_event),
            "job": lambda: run_job_thread(directory, recorder, client == 0, stop_event),
        }
    if isinstance(file_system, Library):
        functions["snapshot"] = functools.partial(
            run_snapshot_thread, file_system.client, recorder, stop_event, options.config
        )
        functions["quota"] = functools.partial(
            run_quota_thread, file_system.client, recorder, stop_event
        )
    if isinstance(file_system, Library) and options.config:
        functions["credential"] = functools.partial(
            run_credential_thread, file_system.client, options.config, recorder, stop_event
        )
    if client == 0:
        functions["swapper"] = paths.run_directory_swapper
    # The threads of one client use different files, because the kernel queues writers per inode.
    for index in range(min(MAX_THREADS_PER_FILE, options.client_count)):
        functions[f"file{index}"] = functools.partial(
            run_file_thread, file_system, recorder, root, (client + index) % options.client_count,
            index == 0, interval, stop_event,
        )
    _run_threads(writer, stop_event, functions)


def _run_threads(
    writer: HistoryWriter, stop_event: threading.Event, functions: dict[str, Callable[[], None]]
) -> NoReturn:
    threads = [start_thread(name, function) for name, function in functions.items()]
    # After SIGCONT, another thread can receive SIGTERM, which does not end a wait without timeout.
    while not stop_event.wait(timeout=1):
        pass
    deadline = time.monotonic() + HANG_TIMEOUT_SECONDS
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    _exit_client(writer, 0)


def run_audit(options: ClientOptions, age: float) -> NoReturn:
    file_system, writer, recorder = _connect_client(options)
    is_readable = audit_files(file_system, recorder, options.root, options.client_count, age)
    _exit_client(writer, 0 if is_readable else 1)


def _connect_client(options: ClientOptions) -> tuple[FileSystem, HistoryWriter, Recorder]:
    file_system: FileSystem
    if options.mount:
        file_system = (WritebackMount if options.is_writeback else Mount)(options.mount)
    elif options.config:
        file_system = Library(options.config)
    else:
        sys.exit("one of --mount, --config and QUORUMFS_CONFIG is required")
    writer = HistoryWriter(options.output)
    writer.write_record("process", client=options.client, interface=file_system.name)
    recorder = Recorder(writer, options.clock_address)
    start_thread("stalls", lambda: recorder.record_stalls(options.mount_pid_file))
    return file_system, writer, recorder


def _exit_client(writer: HistoryWriter, exit_status: int) -> NoReturn:
    """Exits without waiting for threads, which may have hung."""
    writer.write_record("exit")
    os._exit(exit_status)

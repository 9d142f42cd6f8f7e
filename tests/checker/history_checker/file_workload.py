"""Concurrent writes, appends, truncations, reads and deletes on short-lived shared files.

Reference time is divided into rounds. In each round every client creates one file, whose path is
never used again, and one thread of each of several clients works on it. Clients therefore need no
channel other than the file system. Each client also appends to a private log without ever reading,
so that it attempts writes while the other threads are blocked in calls with longer timeouts, and to
a stream of large writes, whose shards bypass the storage journal.
"""

import contextlib
import functools
import itertools
import os.path
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .cells import create_tokens, decode_cells, encode_cells
from .history import Result
from .interfaces import File, FileSystem, Library, MountFile, OpenMode
from .recorder import Recorder

ROUND_SECONDS = 2
MAX_ATOMIC_BYTES = 1_044_480
MAX_WRITE_CELLS = 7
AUDIT_TIMEOUT_SECONDS = 40
IDLE_SUFFIX = ".idle"
_MAX_READ_CELLS = 128
_PRIVATE_SUFFIX = ".private"
_PRIVATE_LOG_WRITE_COUNT = 200
# With -o writeback, a descriptor fails for ever after its first failure.
_PRIVATE_LOG_FAILURE_COUNT = 500
_STREAM_SUFFIX = ".stream"
# The shards of the first end near a block boundary and are padded; those of the second are not.
_STREAM_CELL_BYTES = (MAX_ATOMIC_BYTES, 700_001)
# Beyond 4 MiB, a write has several stripes.
_LIBRARY_STREAM_CELL_COUNTS = (1, 1, 1, 2, 2, 7)
# Seven of the largest cells give shards that bypass the storage journal.
_CELL_BYTES = {100: 4, 1301: 8, 4096: 3, 13_000: 4, 100_003: 1}
_LOG_ACTIONS: dict[str, float] = {
    "append": 10, "read": 7, "transfer": 2, "size": 1, "stat": 1, "list": 0.3,
}
_MIXED_ACTIONS: dict[str, float] = {
    "write": 8, "append": 2, "truncate": 1, "read": 9, "transfer": 2, "size": 1, "stat": 1,
}


def get_client_directory(root: str, client: int) -> str:
    return f"{root}/client{client}"


def get_file_path(root: str, owner: int, round_index: int, suffix: str = "") -> str:
    # A new directory puts the file into any partition, including those that the run has added.
    directory = f"{round_index}{suffix}.d/" if suffix in (_PRIVATE_SUFFIX, _STREAM_SUFFIX) else ""
    return f"{get_client_directory(root, owner)}/{directory}{round_index}{suffix}"


class RecordedFile:
    """One thread's recorded access to one file."""

    def __init__(self, file_system: FileSystem, recorder: Recorder, root: str, path: str) -> None:
        self._file_system = file_system
        self._recorder = recorder
        self._root = root
        self._path = path
        self._file: File | None = None
        self._last_cell_count = 0
        # Every client derives the same parameters from the path.
        generator = random.Random(self._path)
        self._cell_bytes = generator.choices([*_CELL_BYTES], [*_CELL_BYTES.values()])[0]
        if path.endswith(_PRIVATE_SUFFIX):
            self._cell_bytes = min(self._cell_bytes, 4096)
        elif path.endswith(_STREAM_SUFFIX):
            self._cell_bytes = generator.choice(_STREAM_CELL_BYTES)
        is_log = self._cell_bytes < 10_000 and generator.random() < 0.6
        self._actions = _LOG_ACTIONS if is_log else _MIXED_ACTIONS

    def is_open(self) -> bool:
        return self._file is not None

    def open_file(self, mode: OpenMode, failure_result: Result | None = None) -> Result:
        def open_handle() -> None:
            self._file = self._file_system.open_file(self._path, mode)

        action = "create" if mode == "x+b" else "open"
        return self._record(action, open_handle, failure_result=failure_result)[0]

    def close_file(self) -> None:
        if self._file:
            self._file.close()
            self._file = None

    def run_random_action(self, actions: dict[str, float] | None = None) -> None:
        """`actions` has the weight of each action, by default those of this file."""
        file = self._get_file()
        actions = actions or self._actions
        action = random.choices([*actions], [*actions.values()])[0]
        tokens = create_tokens(random.choice([1, 1, 2, 3, MAX_WRITE_CELLS]))
        offset = random.randrange(6)
        if action == "write":
            data = encode_cells(self._path, tokens, self._cell_bytes)
            self._record(
                action, lambda: file.write(data, offset * self._cell_bytes),
                offset=offset, tokens=tokens,
            )
        elif action == "append":
            self.append_cells(tokens[:2])
        elif action == "truncate":
            self._record(action, lambda: file.truncate(offset * self._cell_bytes), size=offset)
        elif action in ("read", "transfer"):
            offset = max(0, self._last_cell_count - 4) if self._actions is _LOG_ACTIONS else 0
            if action == "transfer" and isinstance(file, MountFile):
                self._transfer_cells(file, offset)
            else:
                self._read_cells(offset)
        elif action == "size":
            self._record(action, lambda: self._count_cells(file.get_size()))
        elif action == "stat":
            self._record(action, lambda: self._count_cells(self._file_system.get_size(self._path)))
        else:
            directory, name = os.path.split(self._path)
            self._record(action, lambda: name in self._file_system.list_directory(directory))

    def append_cells(self, tokens: list[int]) -> Result:
        file, data = self._get_file(), encode_cells(self._path, tokens, self._cell_bytes)
        result, _ = self._record(
            "append", lambda: self._count_cells(file.append(data)), tokens=tokens
        )
        return result

    def end_generation(self) -> None:
        """Unlinks, replaces or recreates the file. The last two happen under another path."""
        file_system = self._file_system
        method = random.choice(["unlink", "unlink", "remove", "replace", "recreate"])
        if method == "unlink":
            self._record("unlink", lambda: file_system.unlink_file(self._path))
            return
        new_path = f"{self._root}/moved/{create_tokens(1)[0]}"
        if self._record("move", lambda: file_system.rename_path(self._path, new_path))[0] != "ok":
            return
        if method == "replace":
            with contextlib.suppress(OSError):
                file_system.open_file(f"{new_path}.new", "x+b").close()
                self._record(method, lambda: file_system.rename_path(f"{new_path}.new", new_path))
        elif method == "recreate" and isinstance(file_system, Library):
            self._record("remove", functools.partial(file_system.recreate_file, new_path))
        else:
            self._record("remove", lambda: file_system.unlink_file(new_path))

    def audit_contents(self, deadline: float) -> Result:
        """Reads the whole file. A failure after the monotonic time `deadline` is UNREADABLE."""
        offset = 0
        while True:
            failure_result = Result.UNREADABLE if time.monotonic() > deadline else None
            if self._file:
                result, tokens = self._read_cells(offset, failure_result)
                if result == Result.OK and not tokens:
                    break
                offset += len(tokens or [])
            else:
                result = self.open_file("rb", failure_result)
            if result in (Result.REFUSED, Result.UNKNOWN):
                time.sleep(0.2)
            elif result != Result.OK:
                break
        self.close_file()
        return result

    def _get_file(self) -> File:
        assert self._file, f"{self._path} is not open"
        return self._file

    def _read_cells(self, offset: int, failure_result: Result | None = None) -> tuple[Result, Any]:
        return self._record_read(self._get_file().read, offset, _MAX_READ_CELLS, failure_result)

    def _transfer_cells(self, file: MountFile, offset: int) -> None:
        def transfer_range(length: int, byte_offset: int) -> bytes:
            data = file.transfer(length, byte_offset)
            # The kernel can shorten a copy to a truncated size, and then read a longer version.
            if len(data) < length and self._actions is not _LOG_ACTIONS:
                return file.read(length, byte_offset)
            return data

        result, cell_count = self._record("size", lambda: self._count_cells(file.get_size()))
        if result == Result.OK and cell_count > offset:
            max_cell_count = min(_MAX_READ_CELLS, int(cell_count) - offset)
            self._record_read(transfer_range, offset, max_cell_count)

    def _record_read(
        self, read: Callable[[int, int], bytes], offset: int, max_cell_count: int,
        failure_result: Result | None = None,
    ) -> tuple[Result, Any]:
        count = min(max_cell_count, MAX_ATOMIC_BYTES // self._cell_bytes)

        def read_tokens() -> list[int]:
            data = read(count * self._cell_bytes, offset * self._cell_bytes)
            self._last_cell_count = offset + len(data) // self._cell_bytes
            return decode_cells(self._path, data, self._cell_bytes)

        return self._record(
            "read", read_tokens, failure_result=failure_result, offset=offset, count=count
        )

    def _count_cells(self, length: int | None) -> float | None:
        return None if length is None else length / self._cell_bytes

    def _record(
        self, action: str, function: Callable[[], Any], **arguments: Any
    ) -> tuple[Result, Any]:
        return self._recorder.record_call(self._path, action, function, **arguments)


def run_file_thread(
    file_system: FileSystem, recorder: Recorder, root: str, owner: int, is_owner: bool,
    interval: float, stop_event: threading.Event,
) -> None:
    """Works on the files of `owner`, with a mean of `interval` seconds between calls."""
    # An earlier process of this client may have created the current round's file.
    round_index = int(recorder.get_reference_time() / ROUND_SECONDS)
    while not stop_event.is_set():
        now = recorder.get_reference_time()
        if int(now / ROUND_SECONDS) <= round_index:
            stop_event.wait(ROUND_SECONDS - now % ROUND_SECONDS)
            continue
        round_index = int(now / ROUND_SECONDS)
        round_end = (round_index + 1) * ROUND_SECONDS
        file = RecordedFile(file_system, recorder, root, get_file_path(root, owner, round_index))
        is_deletion_pending = is_owner and random.random() < 0.4
        deletion_time = round_end - random.uniform(0.1, 1)
        if is_owner:
            file.open_file("x+b")
        while (now := recorder.get_reference_time()) < round_end and not stop_event.is_set():
            if not file.is_open():
                file.open_file("r+b")
            elif is_deletion_pending and now > deletion_time:
                is_deletion_pending = False
                file.end_generation()
            else:
                file.run_random_action()
            time.sleep(random.uniform(0, 2 * interval))
        # After a pause, this is the first use of the old handle.
        if file.is_open():
            file.run_random_action()
        file.close_file()


def _create_files_in_turn(
    file_system: FileSystem, recorder: Recorder, root: str, client: int, suffix: str,
    stop_event: threading.Event,
) -> Iterator[tuple[RecordedFile, float]]:
    """Yields a new file and the end of its round. Resume only after that, so that paths differ."""
    # The wait makes each path new, also after a restart of this client.
    stop_event.wait(ROUND_SECONDS)
    while not stop_event.is_set():
        round_index = int(recorder.get_reference_time() / ROUND_SECONDS)
        path = get_file_path(root, client, round_index, suffix)
        try:
            file_system.create_directories(os.path.dirname(path))
        except OSError:
            stop_event.wait(0.2)
            continue
        file = RecordedFile(file_system, recorder, root, path)
        file.open_file("x+b")
        yield file, (round_index + 1) * ROUND_SECONDS
        file.close_file()


def run_private_log_thread(
    file_system: FileSystem, recorder: Recorder, root: str, client: int, interval: float,
    stop_event: threading.Event,
) -> None:
    files = _create_files_in_turn(file_system, recorder, root, client, _PRIVATE_SUFFIX, stop_event)
    for file, round_end in files:
        acknowledged_count = failure_count = 0
        while not stop_event.wait(random.uniform(0, 2 * interval)):
            is_usable = file.is_open() and failure_count < _PRIVATE_LOG_FAILURE_COUNT
            if is_usable and acknowledged_count < _PRIVATE_LOG_WRITE_COUNT:
                is_acknowledged = file.append_cells(create_tokens(1)) == Result.OK
                acknowledged_count += is_acknowledged
                failure_count += not is_acknowledged
            elif recorder.get_reference_time() > round_end:
                break


def run_stream_thread(
    file_system: FileSystem, recorder: Recorder, root: str, client: int, interval: float,
    stop_event: threading.Event,
) -> None:
    """Deletes a third of its files, so that compaction moves the others."""
    cell_counts = _LIBRARY_STREAM_CELL_COUNTS if isinstance(file_system, Library) else (1,)
    files = _create_files_in_turn(file_system, recorder, root, client, _STREAM_SUFFIX, stop_event)
    for file, round_end in files:
        while not stop_event.wait(random.uniform(0, 2 * interval)):
            if file.is_open():
                file.append_cells(create_tokens(random.choice(cell_counts)))
            if recorder.get_reference_time() > round_end:
                break
        if file.is_open() and random.random() < 1 / 3:
            file.end_generation()


def audit_files(
    file_system: FileSystem, recorder: Recorder, root: str, client_count: int, age: float
) -> bool:
    """Reads every file of the last `age` seconds. Returns false if one is unreadable."""
    now = recorder.get_reference_time()
    deadline = time.monotonic() + AUDIT_TIMEOUT_SECONDS
    files = [
        RecordedFile(file_system, recorder, root, get_file_path(root, owner, round_index, suffix))
        for round_index in range(int((now - age) / ROUND_SECONDS), int(now / ROUND_SECONDS) + 1)
        for owner in range(client_count)
        for suffix in ("", _PRIVATE_SUFFIX, _STREAM_SUFFIX, IDLE_SUFFIX)
    ]
    with ThreadPoolExecutor(16) as executor:
        results = executor.map(RecordedFile.audit_contents, files[::-1], itertools.repeat(deadline))
        return Result.UNREADABLE not in list(results)

"""Fills one new volume after another beyond its limit, and checks usage and refusals."""

import collections
import contextlib
import errno
import threading
import uuid
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from .history import INDETERMINATE_RESULTS, Operation, Result
from .recorder import Recorder

if TYPE_CHECKING:
    import quorumfs

QUOTA_KEY = "quota"
QUOTA_EXCEEDED = "quota_exceeded"
RECORD_BYTES = 512
LIMIT_RECORD_COUNT = 4
# Takes at least a minute, which is longer than any scenario keeps partition 0 unavailable.
MAX_RECORD_COUNT = 600
_APPEND_INTERVAL_SECONDS = 0.1
# Outlasts the second for which a client repeats a refusal without a request.
_REFUSAL_COUNT = 25


def run_quota_thread(
    client: "quorumfs.FileSystem", recorder: Recorder, stop_event: threading.Event
) -> None:
    """Records nothing without the node key, or before the upgrade is finalized."""
    while not stop_event.wait(0.5):
        volume = f"quota-{uuid.uuid4().hex}"
        with contextlib.suppress(OSError):
            client.get_volume_usage("/")  # Fails without a request before the finalization.
            client.create_volume(volume)
            client.set_volume_limits(volume, byte_limit=LIMIT_RECORD_COUNT * RECORD_BYTES)
            _fill_volume(client, recorder, volume, stop_event)


def _fill_volume(
    client: "quorumfs.FileSystem", recorder: Recorder, volume: str, stop_event: threading.Event
) -> None:
    def record_call(action: str, function: Callable[[], Any]) -> Any:
        return recorder.record_call(QUOTA_KEY, action, function, volume=volume)[1]

    def append_record() -> str | None:
        try:
            file.write(bytes(RECORD_BYTES))
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            return QUOTA_EXCEEDED
        return None

    with client.open(f"{volume}/file", "ab") as file:
        refusal_count = 0
        while refusal_count < _REFUSAL_COUNT and not stop_event.wait(_APPEND_INTERVAL_SECONDS):
            refusal_count += record_call("limited_append", append_record) == QUOTA_EXCEEDED
            record_call("volume_usage", lambda: client.get_volume_usage(volume).used_bytes)
        record_call("volume_delete", lambda: client.delete_volume(volume, recursive=True))
        record_call("limited_append", append_record)


def find_quota_violations(operations: list[Operation]) -> Iterator[str]:
    """The calls on one volume come from one thread, so they do not overlap."""
    operations_by_volume = collections.defaultdict(list)
    for operation in operations:
        operations_by_volume[operation.arguments["volume"]].append(operation)
    for volume_operations in operations_by_volume.values():
        yield from _check_volume(volume_operations)


def _check_volume(operations: list[Operation]) -> Iterator[str]:
    min_record_count = max_record_count = 0
    was_refused = is_deleted = False
    for operation in operations:
        if operation.result != Result.OK:
            is_append = operation.action == "limited_append"
            max_record_count += is_append and operation.result in INDETERMINATE_RESULTS
        elif operation.action == "volume_delete":
            is_deleted = True
        elif operation.action == "volume_usage":
            if not min_record_count <= operation.value / RECORD_BYTES <= max_record_count:
                yield f"expected {min_record_count} to {max_record_count} records: {operation}"
        elif operation.value == QUOTA_EXCEEDED:
            was_refused = True
            if max_record_count < LIMIT_RECORD_COUNT:
                yield f"refused below the limit: {operation}"
        else:
            min_record_count += 1
            max_record_count += 1
            if was_refused or is_deleted:
                yield f"acknowledged after a refusal or the deletion: {operation}"
            elif min_record_count == MAX_RECORD_COUNT:
                yield f"not refused after {MAX_RECORD_COUNT} records: {operation}"

"""Appends with one new credential after another while it is revoked, and checks the results."""

import contextlib
import errno
import functools
import os
import subprocess
import tempfile
import threading
import tomllib
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .history import INDETERMINATE_RESULTS, Operation, Result
from .recorder import Recorder, start_thread

if TYPE_CHECKING:
    import quorumfs

CREDENTIAL_KEY = "credential"
DENIED = "denied"
_APPEND_INTERVAL_SECONDS = 0.02
_ROUND_INTERVAL_SECONDS = 3
_APPEND_COUNT_AFTER_REVOCATION = 2


def run_credential_thread(
    client: "quorumfs.FileSystem", config_path: Path, recorder: Recorder,
    stop_event: threading.Event,
) -> None:
    """Records nothing without QUORUMFS_BINARY, the node key or a finalized upgrade."""
    while "QUORUMFS_BINARY" in os.environ and not stop_event.wait(_ROUND_INTERVAL_SECONDS):
        with contextlib.suppress(OSError), tempfile.TemporaryDirectory() as directory:
            client.get_volume_usage("/")  # Fails without a request before the finalization.
            _run_round(client, config_path, recorder, Path(directory))


def _run_command(config_path: Path, *arguments: object) -> None:
    command = [os.environ["QUORUMFS_BINARY"], "credential", *arguments, "--config", config_path]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        raise OSError(errno.ETIMEDOUT, result.stderr)


def _append_byte(file: Any) -> str | None:
    try:
        file.write(b"x")
    except OSError as error:
        if error.errno != errno.EACCES:
            raise
        return DENIED
    return None


def _run_round(
    client: "quorumfs.FileSystem", config_path: Path, recorder: Recorder, directory: Path
) -> None:
    name = f"credential-{uuid.uuid4().hex}"
    record_call = functools.partial(recorder.record_call, CREDENTIAL_KEY, name=name)
    client.create_volume(name)
    _run_command(config_path, "create", name, directory / "key", "--volume", name)
    seeds = tomllib.loads(config_path.read_text())["seeds"]
    (directory / "client.toml").write_text(f"key_file = 'key'\nseeds = {seeds}\n")
    file = type(client)(directory / "client.toml").open("file", "ab")
    append = functools.partial(_append_byte, file)
    revoke = functools.partial(_run_command, config_path, "revoke", name, "--timeout", 3)

    record_call("scoped_append", append)
    revocation = start_thread("revocation", lambda: record_call("revoke", revoke))
    while revocation.is_alive():
        record_call("scoped_append", append)
        revocation.join(_APPEND_INTERVAL_SECONDS)
    for _ in range(_APPEND_COUNT_AFTER_REVOCATION):
        record_call("scoped_append", append)
    record_call("scoped_size", lambda: client.stat(f"{name}/file").size)
    client.delete_volume(name, recursive=True)


def find_credential_violations(operations: list[Operation]) -> Iterator[str]:
    for name in {operation.arguments["name"] for operation in operations}:
        yield from _check_round([call for call in operations if call.arguments["name"] == name])


def _check_round(operations: list[Operation]) -> Iterator[str]:
    appends = [operation for operation in operations if operation.action == "scoped_append"]
    acknowledged = [call for call in appends if call.result == Result.OK and call.value != DENIED]
    max_size = len(acknowledged) + sum(call.result in INDETERMINATE_RESULTS for call in appends)
    for operation in operations:
        if operation.result != Result.OK:
            continue
        if operation.action == "revoke":
            yield from (f"acknowledged after the revocation: {append}"
                        for append in acknowledged if append.start > operation.end)
        elif operation.action == "scoped_size":
            if not len(acknowledged) <= operation.value <= max_size:
                yield f"expected {len(acknowledged)} to {max_size} bytes: {operation}"

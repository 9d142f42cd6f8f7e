"""One mount numbers the ACLs of a file and a directory, and all mounts read them."""

import errno
import functools
import itertools
import os
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from .history import INDETERMINATE_RESULTS, Operation, Result
from .recorder import Recorder

ACL_KEY = "acl"
_ATTRIBUTE_NAME = "system.posix_acl_access"
# The version, and the tag, permissions and id of the owner, one user, the group, mask and others.
_ACL_FORMAT = struct.Struct("<I" + "HHI" * 5)
_UID_INDEX = 6
_INTERVAL_SECONDS = 0.1


def run_acl_thread(
    directory: Path, recorder: Recorder, is_writer: bool, stop_event: threading.Event
) -> None:
    for name in itertools.cycle(["acl_file", "acl_directory"]):
        if stop_event.wait(_INTERVAL_SECONDS):
            return
        if is_writer:
            uid = int(time.monotonic() * 100)  # Also grows across a restart of this process.
            write = functools.partial(_write_acl, directory / name, uid)
            recorder.record_call(ACL_KEY, "acl_write", write, name=name, uid=uid)
        read = functools.partial(_read_acl, directory / name)
        recorder.record_call(ACL_KEY, "acl_read", read, name=name)


def _write_acl(path: Path, uid: int) -> bool:
    """Returns False before the upgrade is finalized."""
    if path.name == "acl_file":
        path.touch()
    else:
        path.mkdir(exist_ok=True)
    acl = _ACL_FORMAT.pack(2, 1, 7, 0, 2, 7, uid, 4, 5, 0, 16, 7, 0, 32, 5, 0)
    try:
        os.setxattr(path, _ATTRIBUTE_NAME, acl)
    except OSError as error:
        if error.errno != errno.EOPNOTSUPP:
            raise
        return False
    return True


def _read_acl(path: Path) -> int:
    """Returns the uid that the ACL names, or 0."""
    try:
        return int(_ACL_FORMAT.unpack(os.getxattr(path, _ATTRIBUTE_NAME))[_UID_INDEX])
    except OSError as error:
        if error.errno != errno.ENODATA:
            raise
        return 0


def find_acl_violations(operations: list[Operation]) -> Iterator[str]:
    all_writes = [operation for operation in operations if operation.action == "acl_write"]
    for read in operations:
        if read.action != "acl_read" or read.result != Result.OK:
            continue
        writes = [write for write in all_writes
                  if write.arguments["name"] == read.arguments["name"] and write.start < read.end]
        possible_uids = {write.arguments["uid"] for write in writes
                         if write.value or write.result in INDETERMINATE_RESULTS}
        min_uid = max((write.arguments["uid"] for write in writes
                       if write.value and write.end < read.start), default=0)
        if read.value < min_uid or read.value not in possible_uids | {0}:
            yield f"expected an applied ACL with a uid of at least {min_uid}: {read}"

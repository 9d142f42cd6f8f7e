"""The quorumfs client: access to a cluster's files without a mount.

    file_system = quorumfs.FileSystem("/etc/quorumfs/client.toml")
    with file_system.open("/frame.exr", "wb") as frame:
        frame.write(pixels)  # Durable when it returns.
"""

from quorumfs._native import (
    MAX_TRANSFER_BYTES, NO_LIMIT, FileStatus, Snapshot, SnapshotChange, Usage, Volume, VolumeLimits,
    VolumeUsage,
)
from quorumfs.errors import FileGoneError, OutcomeUnknownError, PartialWriteError, UnavailableError
from quorumfs.file import File
from quorumfs.file_system import FileSystem

__all__ = [
    "MAX_TRANSFER_BYTES",
    "NO_LIMIT",
    "File",
    "FileGoneError",
    "FileStatus",
    "FileSystem",
    "OutcomeUnknownError",
    "PartialWriteError",
    "UnavailableError",
    "Snapshot",
    "SnapshotChange",
    "Usage",
    "Volume",
    "VolumeLimits",
    "VolumeUsage",
]

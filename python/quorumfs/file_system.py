"""The client and its namespace operations, named as in the os module."""

from __future__ import annotations

import errno
import io
import os
from collections.abc import Mapping
from typing import IO, Literal, cast, overload

from quorumfs import _native
from quorumfs._native import (
    NO_LIMIT, FileStatus, IfExists, Snapshot, SnapshotChange, Volume, VolumeLimits, VolumeUsage,
)
from quorumfs.file import File

Path = str | bytes | os.PathLike[str] | os.PathLike[bytes]
BinaryMode = Literal["rb", "r+b", "rb+", "wb", "w+b", "wb+", "ab", "a+b", "ab+", "xb", "x+b", "xb+"]
TextMode = Literal["r", "rt", "r+", "w", "wt", "w+", "a", "at", "a+", "x", "xt", "x+"]

_TEXT_BLOCK_BYTES = 1 << 20
_UNRESOLVABLE_PATH_ERRNOS = {errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG}
_CREATE_MODES = {"w": IfExists.TRUNCATE, "a": IfExists.OPEN, "x": IfExists.FAIL}


def _check_ranges(max_value: int, **arguments: int | None) -> None:
    for name, value in arguments.items():
        if value is not None and not 0 <= value <= max_value:
            raise ValueError(f"{name} is {value}, expected 0 to {max_value}")


class FileSystem:
    """One client of a cluster. Thread-safe. Create a new one in the child of a fork()."""

    def __init__(
        self,
        config: Path | None = None,
        overrides: Mapping[str, bool | int | float] | None = None,
    ) -> None:
        """Connects with the file `config`, by default $QUORUMFS_CONFIG.

        `overrides` replaces keys of that file, for example {"client.read_cache_bytes": 0}.
        """
        self._client = _native.FileSystem(
            os.fsencode(config or ""),
            {key: str(value).lower() for key, value in (overrides or {}).items()},
        )

    @overload
    def open(self, path: Path, mode: BinaryMode, *, permissions: int = ...) -> File: ...

    @overload
    def open(
        self, path: Path, mode: TextMode = ..., *, permissions: int = ..., encoding: str = ...
    ) -> io.TextIOWrapper: ...

    def open(
        self, path: Path, mode: str = "r", *, permissions: int = 0o644, encoding: str = "utf-8"
    ) -> File | io.TextIOWrapper:
        """Opens a file with the modes of the built-in open(). Writes are never buffered."""
        letters = set(mode)
        if (
            len(letters) != len(mode)
            or not letters <= set("rwaxbt+")
            or len(letters & set("rwax")) != 1
            or letters >= set("bt")
        ):
            raise ValueError(f"invalid mode: {mode!r}")
        (access,) = letters & set("rwax")
        if access == "r" and "+" in letters:
            handle = self._client.open_file_for_update(os.fsencode(path))
        elif access == "r":
            handle = self._client.open_file(os.fsencode(path))
        else:
            handle = self._client.create_file(os.fsencode(path), _CREATE_MODES[access], permissions)
        file = File(handle, os.fsdecode(path), mode)
        if access == "a":
            file.seek(0, os.SEEK_END)
        if "b" in letters:
            return file
        text_file = io.TextIOWrapper(cast(IO[bytes], file), encoding, write_through=True)
        # Each block that the wrapper reads costs a request, and its default is 8 KiB.
        setattr(text_file, "_CHUNK_SIZE", _TEXT_BLOCK_BYTES)
        return text_file

    def recreate(self, path: Path, *, permissions: int = 0o644) -> File:
        """Opens `path` as "w+b" does, and makes its other handles fail with FileGoneError."""
        handle = self._client.create_file(os.fsencode(path), IfExists.RECREATE, permissions)
        return File(handle, os.fsdecode(path), "w+b")

    def stat(self, path: Path, *, follow_symlinks: bool = True) -> FileStatus:
        return self._client.get_status(os.fsencode(path), follow_symlinks)

    def exists(self, path: Path) -> bool:
        """Raises, rather than returning False, if the cluster does not answer."""
        try:
            self.stat(path)
        except OSError as error:
            if error.errno not in _UNRESOLVABLE_PATH_ERRNOS:
                raise
            return False
        return True

    def listdir(self, path: Path = "/") -> list[str]:
        """Returns the names in the order of their bytes."""
        return [os.fsdecode(entry.name) for entry in self._client.list_directory(os.fsencode(path))]

    def mkdir(self, path: Path, permissions: int = 0o755) -> None:
        self._client.create_directory(os.fsencode(path), permissions)

    def makedirs(self, path: Path, permissions: int = 0o755) -> None:
        """Creates missing ancestors too, and succeeds if the directory exists."""
        self._client.create_directories(os.fsencode(path), permissions)

    def rmdir(self, path: Path) -> None:
        self._client.remove_directory(os.fsencode(path))

    def rmtree(self, path: Path) -> None:
        """Removes a file, a symlink, or a directory with its contents."""
        self._client.remove_tree(os.fsencode(path))

    def unlink(self, path: Path) -> None:
        self._client.remove_file(os.fsencode(path))

    def rename(self, old_path: Path, new_path: Path, *, replace: bool = True) -> None:
        self._client.rename(os.fsencode(old_path), os.fsencode(new_path), replace)

    def chmod(self, path: Path, permissions: int) -> None:
        self._client.set_permissions(os.fsencode(path), permissions)

    def link(self, existing_path: Path, new_path: Path) -> None:
        self._client.create_hard_link(os.fsencode(existing_path), os.fsencode(new_path))

    def symlink(self, target: Path, path: Path) -> None:
        self._client.create_symlink(os.fsencode(target), os.fsencode(path))

    def readlink(self, path: Path) -> str:
        return os.fsdecode(self._client.read_symlink(os.fsencode(path)))

    def set_write_once(self, path: Path, is_write_once: bool = True) -> None:
        """Files that are then created in the directory `path` freeze at their last close."""
        self._client.set_write_once(os.fsencode(path), is_write_once)

    def publish(self, path: Path, *, allow_shared_links: bool = False) -> None:
        """Makes a tree immutable, irreversibly."""
        self._client.publish_tree(os.fsencode(path), allow_shared_links)

    def unpublish(self, path: Path) -> None:
        """Deletes a published tree."""
        self._client.unpublish_tree(os.fsencode(path))

    def is_frozen(self, path: Path) -> bool:
        return self._client.is_frozen(os.fsencode(path))

    def is_published(self, path: Path) -> bool:
        return self._client.is_published(os.fsencode(path))

    def list_volumes(self) -> list[Volume]:
        """Returns the volumes in the order of their paths."""
        return self._client.list_volumes()

    def get_volume_usage(self, path: Path) -> VolumeUsage:
        return self._client.get_volume_usage(os.fsencode(path))

    def create_volume(self, path: Path, permissions: int = 0o755) -> None:
        """This and the next three methods need admin_key_file in the configuration."""
        self._client.create_volume(os.fsencode(path), permissions)

    def convert_to_volume(self, path: Path) -> None:
        """Makes an existing directory a volume. Repeat it after an interruption."""
        self._client.convert_to_volume(os.fsencode(path))

    def set_volume_limits(
        self,
        path: Path,
        *,
        byte_limit: int | None = None,
        inode_limit: int | None = None,
        uid: int | None = None,
    ) -> None:
        """None keeps a limit, and NO_LIMIT removes it. `uid` selects the files of one owner."""
        _check_ranges(NO_LIMIT, byte_limit=byte_limit, inode_limit=inode_limit)
        _check_ranges(2**32 - 1, uid=uid)
        limits = VolumeLimits(byte_limit, inode_limit)
        self._client.set_volume_limits(os.fsencode(path), limits, uid)

    def delete_volume(self, path: Path, *, recursive: bool = False) -> None:
        self._client.delete_volume(os.fsencode(path), recursive)

    def list_snapshots(self, volume: Path) -> list[Snapshot]:
        """Returns the snapshots of the volume whose root is `volume`, oldest first."""
        return self._client.list_snapshots(os.fsencode(volume))

    def list_snapshot_directory(self, volume: Path, name: str, path: Path = "") -> list[str]:
        """`path` starts at the volume's root. No symlink is followed."""
        return self._client.list_snapshot_directory(
            os.fsencode(volume), os.fsencode(name), os.fsencode(path))

    def read_snapshot_file(
        self, volume: Path, name: str, path: Path, offset: int, length: int
    ) -> bytes:
        """Returns fewer than `length` bytes only at the end of the file."""
        _check_ranges(2**63 - 1, offset=offset, length=length)
        return self._client.read_snapshot_file(
            os.fsencode(volume), os.fsencode(name), os.fsencode(path), offset, length)

    def diff_snapshots(self, volume: Path, old_name: str, new_name: str) -> list[SnapshotChange]:
        """Returns the changes from the snapshot `old_name` to the later one, in path order."""
        return self._client.diff_snapshots(
            os.fsencode(volume), os.fsencode(old_name), os.fsencode(new_name))

    def restore_snapshot(
        self, volume: Path, name: str, source_path: Path, new_path: Path, *, resume: bool = False
    ) -> None:
        """Copies `source_path`, which starts at the volume's root, with its metadata.

        `resume` continues an unfinished restore, and keeps its files of equal size and mtime.
        """
        self._client.restore_snapshot(
            os.fsencode(volume), os.fsencode(name), os.fsencode(source_path),
            os.fsencode(new_path), resume)

    def hold_snapshot(self, volume: Path, name: str, holder: str) -> None:
        """Prevents the snapshot's deletion until release_snapshot() with the same `holder`."""
        self._client.hold_snapshot(os.fsencode(volume), os.fsencode(name), os.fsencode(holder))

    def release_snapshot(self, volume: Path, name: str, holder: str) -> None:
        self._client.release_snapshot(os.fsencode(volume), os.fsencode(name), os.fsencode(holder))

    def create_snapshot(self, volume: Path, name: str) -> None:
        """This and the following methods need admin_key_file in the configuration."""
        self._client.create_snapshot(os.fsencode(volume), os.fsencode(name))

    def delete_snapshot(self, volume: Path, name: str) -> None:
        self._client.delete_snapshot(os.fsencode(volume), os.fsencode(name))

    def set_snapshot_schedule(
        self, volume: Path, *, hourly_count: int | None = None, daily_count: int | None = None
    ) -> None:
        """Sets how many snapshots to keep. None keeps a count, and 0 stops that schedule."""
        _check_ranges(2**32 - 1, hourly_count=hourly_count, daily_count=daily_count)
        self._client.set_snapshot_schedule(os.fsencode(volume), hourly_count, daily_count)

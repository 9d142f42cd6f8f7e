"""The client and its namespace operations, named as in the os module."""

from __future__ import annotations

import errno
import io
import os
from collections.abc import Mapping
from typing import IO, Literal, cast, overload

from quorumfs import _native
from quorumfs._native import NO_LIMIT, FileStatus, IfExists, Volume, VolumeLimits, VolumeUsage
from quorumfs.file import File

Path = str | bytes | os.PathLike[str] | os.PathLike[bytes]
BinaryMode = Literal["rb", "r+b", "rb+", "wb", "w+b", "wb+", "ab", "a+b", "ab+", "xb", "x+b", "xb+"]
TextMode = Literal["r", "rt", "r+", "w", "wt", "w+", "a", "at", "a+", "x", "xt", "x+"]

_TEXT_BLOCK_BYTES = 1 << 20
_UNRESOLVABLE_PATH_ERRNOS = {errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG}
_CREATE_MODES = {"w": IfExists.TRUNCATE, "a": IfExists.OPEN, "x": IfExists.FAIL}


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
        if access == "r":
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
        """This and the following methods need admin_key_file in the configuration."""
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
        for name, value, max_value in [
            ("byte_limit", byte_limit, NO_LIMIT),
            ("inode_limit", inode_limit, NO_LIMIT),
            ("uid", uid, 2**32 - 1),
        ]:
            if value is not None and not 0 <= value <= max_value:
                raise ValueError(f"{name} is {value}, expected 0 to {max_value}")
        limits = VolumeLimits(byte_limit, inode_limit)
        self._client.set_volume_limits(os.fsencode(path), limits, uid)

    def delete_volume(self, path: Path, *, recursive: bool = False) -> None:
        self._client.delete_volume(os.fsencode(path), recursive)

"""The library and the mount behind one interface. Paths are relative to the root."""

import contextlib
import errno
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, Protocol

OpenMode = Literal["rb", "r+b", "x+b"]


class File(Protocol):
    def read(self, length: int, offset: int) -> bytes: ...

    def write(self, data: bytes, offset: int) -> None: ...

    def append(self, data: bytes) -> int | None:
        """Returns the offset of `data` if the interface reports it."""

    def truncate(self, size: int) -> None: ...

    def get_size(self) -> int: ...

    def close(self) -> None: ...


class LibraryFile:
    def __init__(self, file: Any) -> None:
        self._file = file

    def read(self, length: int, offset: int) -> bytes:
        return bytes(self._file.pread(length, offset))

    def write(self, data: bytes, offset: int) -> None:
        self._file.pwrite(data, offset)

    def append(self, data: bytes) -> int | None:
        return int(self._file.append(data))

    def truncate(self, size: int) -> None:
        self._file.truncate(size)

    def get_size(self) -> int:
        return int(self._file.stat().size)

    def close(self) -> None:
        self._file.close()


class MountFile:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def read(self, length: int, offset: int) -> bytes:
        return os.pread(self._descriptor, length, offset)

    def write(self, data: bytes, offset: int) -> None:
        fcntl.fcntl(self._descriptor, fcntl.F_SETFL, 0)
        self._check_length(os.pwrite(self._descriptor, data, offset), data)

    def append(self, data: bytes) -> int | None:
        fcntl.fcntl(self._descriptor, fcntl.F_SETFL, os.O_APPEND)
        self._check_length(os.write(self._descriptor, data), data)
        return None

    def truncate(self, size: int) -> None:
        os.ftruncate(self._descriptor, size)

    def get_size(self) -> int:
        return os.fstat(self._descriptor).st_size

    def close(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self._descriptor)

    @staticmethod
    def _check_length(written_length: int, data: bytes) -> None:
        if written_length != len(data):
            raise OSError(f"short write: {written_length} of {len(data)} bytes")


class WritebackFile(MountFile):
    """Each write includes the fsync that acknowledges it."""

    def write(self, data: bytes, offset: int) -> None:
        with self._sync_write():
            super().write(data, offset)

    def append(self, data: bytes) -> int | None:
        with self._sync_write():
            return super().append(data)

    @contextlib.contextmanager
    def _sync_write(self) -> Iterator[None]:
        try:
            yield
        except TimeoutError as error:
            raise OSError(errno.EIO, f"not buffered, after an earlier write's {error}") from error
        os.fsync(self._descriptor)


class Library:
    name = "library"

    def __init__(self, config_path: Path) -> None:
        import quorumfs  # Mounts and the checks do not need the native module.

        self._file_system = quorumfs.FileSystem(config_path)

    def open_file(self, path: str, mode: OpenMode) -> File:
        return LibraryFile(self._file_system.open(f"/{path}", mode))

    def recreate_file(self, path: str) -> None:
        self._file_system.recreate(f"/{path}").close()

    def get_size(self, path: str) -> int:
        return int(self._file_system.stat(f"/{path}").size)

    def list_directory(self, path: str) -> list[str]:
        return list(self._file_system.listdir(f"/{path}"))

    def create_directories(self, path: str) -> None:
        self._file_system.makedirs(f"/{path}")

    def rename_path(self, old_path: str, new_path: str) -> None:
        self._file_system.rename(f"/{old_path}", f"/{new_path}")

    def unlink_file(self, path: str) -> None:
        self._file_system.unlink(f"/{path}")


class Mount:
    name = "mount"
    _file_class = MountFile
    _OPEN_FLAGS = {"rb": os.O_RDONLY, "r+b": os.O_RDWR, "x+b": os.O_RDWR | os.O_CREAT | os.O_EXCL}

    def __init__(self, mount_point: Path) -> None:
        # Relative to a descriptor, calls fail once the mount is dead, and never reach the
        # directory below it.
        self._root = os.open(mount_point, os.O_PATH)
        if os.fstat(self._root).st_dev == mount_point.parent.stat().st_dev:
            raise ValueError(f"mount_point={mount_point} is not mounted")

    def open_file(self, path: str, mode: OpenMode) -> File:
        return self._file_class(os.open(path, self._OPEN_FLAGS[mode], 0o644, dir_fd=self._root))

    def get_size(self, path: str) -> int:
        return os.stat(path, dir_fd=self._root).st_size

    def list_directory(self, path: str) -> list[str]:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=self._root)
        try:
            return os.listdir(descriptor)
        finally:
            os.close(descriptor)

    def create_directories(self, path: str) -> None:
        for directory in [*reversed(Path(path).parents[:-1]), Path(path)]:
            with contextlib.suppress(FileExistsError):
                os.mkdir(directory, dir_fd=self._root)

    def rename_path(self, old_path: str, new_path: str) -> None:
        os.rename(old_path, new_path, src_dir_fd=self._root, dst_dir_fd=self._root)

    def unlink_file(self, path: str) -> None:
        os.unlink(path, dir_fd=self._root)


class WritebackMount(Mount):
    name = "writeback"
    _file_class = WritebackFile


FileSystem = Library | Mount

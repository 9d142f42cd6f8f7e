"""The library and the mount behind one interface. Paths are relative to the root."""

import contextlib
import errno
import os
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO, Literal, Protocol

from . import system_calls

OpenMode = Literal["rb", "r+b", "x+b"]
_Read = Callable[[int, int, int], bytes]
_Write = Callable[[int, bytes, int], int]
# These set O_DIRECT, so they are never buffered.
_ASYNCHRONOUS_WRITES = (system_calls.write_with_aio, system_calls.write_with_io_uring)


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
    """Each read and write uses a random one of the system calls that promise the same result."""

    def __init__(self, descriptor: int, root_descriptor: int, path: str) -> None:
        self._descriptor = descriptor
        self._root_descriptor = root_descriptor
        self._path = path

    def read(self, length: int, offset: int) -> bytes:
        if random.random() < 0.5:
            reads: list[_Read] = [os.pread, system_calls.read_with_vector]
            return random.choice(reads)(self._descriptor, length, offset)
        reads = [system_calls.read_with_aio]
        if system_calls.is_io_uring_available():
            reads.append(system_calls.read_with_io_uring)
        # These return nothing at an offset beyond the size that the kernel last saw.
        data = random.choice(reads)(self._descriptor, length, offset)
        return data or os.pread(self._descriptor, length, offset)

    def transfer(self, length: int, offset: int) -> bytes:
        """Reads through a pipe or another file. The range must end within the last get_size()."""
        if length > system_calls.MAX_PIPE_BYTES or random.random() < 0.2:
            return self._read_with_copy_file_range(length, offset)
        read = random.choice([system_calls.read_with_sendfile, system_calls.read_with_splice])
        try:
            return read(self._descriptor, length, offset)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        with system_calls.add_status_flags(self._descriptor, os.O_DIRECT):
            return read(self._descriptor, length, offset)

    def write(self, data: bytes, offset: int) -> None:
        writes = self._get_plain_writes()
        if len(data) <= system_calls.MAX_PIPE_BYTES:
            writes += [system_calls.write_with_splice, system_calls.write_with_sendfile]
        if system_calls.has_kernel_version(6, 9):
            writes.append(system_calls.write_with_noappend)
        self._call_write(random.choice(writes), data, offset)

    def append(self, data: bytes) -> int | None:
        if random.random() < 0.25:
            append = random.choice([system_calls.write_with_vector, system_calls.write_with_aio])
            self._call_write(append, data, 0, os.RWF_APPEND)
        else:
            write = random.choice(self._get_plain_writes())
            with system_calls.add_status_flags(self._descriptor, os.O_APPEND):
                self._call_write(write, data, 0)
        return None

    def truncate(self, size: int) -> None:
        os.ftruncate(self._descriptor, size)

    def get_size(self) -> int:
        return os.fstat(self._descriptor).st_size

    def close(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self._descriptor)

    def is_frozen(self) -> bool:
        return os.getxattr(self._descriptor, "quorumfs.frozen") == b"1"

    def _read_with_copy_file_range(self, length: int, offset: int) -> bytes:
        path = f"{self._path}.copy{random.getrandbits(64)}"
        target = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DSYNC, dir_fd=self._root_descriptor)
        try:
            byte_count = os.copy_file_range(self._descriptor, target, length, offset, 0)
            return os.pread(target, byte_count, 0)
        finally:
            with contextlib.suppress(OSError):
                os.close(target)
                os.unlink(path, dir_fd=self._root_descriptor)

    @staticmethod
    def _get_plain_writes() -> list[_Write]:
        writes: list[_Write] = [
            os.pwrite, system_calls.write_with_vector, system_calls.write_with_aio,
        ]
        if system_calls.is_io_uring_available():
            writes.append(system_calls.write_with_io_uring)
        return writes

    def _call_write(self, write: Callable[..., int], data: bytes, *arguments: int) -> None:
        try:
            written_length = write(self._descriptor, data, *arguments)
        except OSError as error:
            if error.errno != errno.EOPNOTSUPP or write not in _ASYNCHRONOUS_WRITES:
                raise
            # Its submission overlapped a change of the kernel's size, so it was not applied.
            written_length = system_calls.write_with_vector(self._descriptor, data, *arguments)
        if written_length != len(data):
            raise OSError(f"short write: {written_length} of {len(data)} bytes")


class WritebackFile(MountFile):
    """Each write includes the fsync that acknowledges it."""

    _has_failed_sync = False

    def _call_write(self, write: Callable[..., int], data: bytes, *arguments: int) -> None:
        try:
            super()._call_write(write, data, *arguments)
        except TimeoutError as error:
            # No write is buffered while another thread of the recorder holds a lock.
            if not self._has_failed_sync:
                raise
            raise OSError(errno.EIO, f"not buffered, after an earlier write's {error}") from error
        try:
            os.fsync(self._descriptor)
        except OSError:
            self._has_failed_sync = True
            raise


class Library:
    name = "library"

    def __init__(self, config_path: Path) -> None:
        import quorumfs  # Mounts and the checks do not need the native module.

        self.client = quorumfs.FileSystem(config_path)

    def open_file(self, path: str, mode: OpenMode) -> File:
        return LibraryFile(self.client.open(f"/{path}", mode))

    def open_for_rendering(self, path: str, mode: Literal["wb", "ab"] = "wb") -> Any:
        return self.client.open(f"/{path}", mode)

    def set_write_once(self, path: str) -> None:
        self.client.set_write_once(f"/{path}")

    def is_frozen(self, path: str) -> bool:
        return bool(self.client.is_frozen(f"/{path}"))

    def publish_tree(self, path: str) -> None:
        self.client.publish(f"/{path}")

    def unpublish_tree(self, path: str) -> None:
        self.client.unpublish(f"/{path}")

    def recreate_file(self, path: str) -> None:
        self.client.recreate(f"/{path}").close()

    def get_size(self, path: str) -> int:
        return int(self.client.stat(f"/{path}").size)

    def list_directory(self, path: str) -> list[str]:
        return list(self.client.listdir(f"/{path}"))

    def create_directories(self, path: str) -> None:
        self.client.makedirs(f"/{path}")

    def rename_path(self, old_path: str, new_path: str) -> None:
        self.client.rename(f"/{old_path}", f"/{new_path}")

    def unlink_file(self, path: str) -> None:
        self.client.unlink(f"/{path}")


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
        descriptor = os.open(path, self._OPEN_FLAGS[mode], 0o644, dir_fd=self._root)
        return self._file_class(descriptor, self._root, path)

    def open_for_rendering(self, path: str, mode: Literal["wb", "ab"] = "wb") -> BinaryIO:
        flags = os.O_WRONLY | (os.O_CREAT | os.O_TRUNC if mode == "wb" else os.O_APPEND)
        return open(os.open(path, flags, 0o644, dir_fd=self._root), "wb", buffering=0)

    def open_unnamed_file(self, directory: str) -> BinaryIO:
        flags = os.O_RDWR | os.O_TMPFILE
        return open(os.open(directory, flags, 0o600, dir_fd=self._root), "r+b", buffering=0)

    def set_write_once(self, path: str) -> None:
        os.setxattr(f"/proc/self/fd/{self._root}/{path}", "quorumfs.write_once", b"1")

    def is_frozen(self, path: str) -> bool:
        return os.getxattr(f"/proc/self/fd/{self._root}/{path}", "quorumfs.frozen") == b"1"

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

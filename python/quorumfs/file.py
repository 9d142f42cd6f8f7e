"""The binary file object."""

from __future__ import annotations

import errno
import io
import os
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING

from quorumfs import _native
from quorumfs._native import MAX_TRANSFER_BYTES, FileStatus

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

_BLOCK_BYTES = 4 << 20
_MAX_WRITE_BLOCK_BYTES = 16 << 20
# Far below the deadline of a write, also after the block size has doubled.
_FAST_WRITE_SECONDS = 0.05
_LINE_BLOCK_BYTES = 8 << 10
_ITERATION_BLOCK_BYTES = 1 << 20


def _check_not_negative(name: str, value: int) -> int:
    if value < 0:
        raise OSError(errno.EINVAL, f"{name} must not be negative: {value}")
    return value


class File(io.RawIOBase):
    """An unbuffered handle to one generation of a file, from FileSystem.open().

    A write is durable when it returns, and a read sees every write that was acknowledged before
    it. Threads may share pread(), pwrite() and append(); the other methods use one position.
    """

    def __init__(self, handle: _native.File, name: str, mode: str) -> None:
        self.name = name
        self.mode = mode
        self._handle: _native.File | None = handle
        self._is_readable = "r" in mode or "+" in mode
        self._is_writable = "r" not in mode or "+" in mode
        self._is_appending = "a" in mode
        self._position = 0

    def __repr__(self) -> str:
        return f"<quorumfs.File name={self.name!r} mode={self.mode!r}>"

    def readable(self) -> bool:
        return self._is_readable

    def writable(self) -> bool:
        return self._is_writable

    def seekable(self) -> bool:
        return True

    def close(self) -> None:
        self._handle = None
        super().close()

    def pread(self, length: int, offset: int) -> bytes:
        """Reads up to `length` bytes, and at most MAX_TRANSFER_BYTES, from one file version."""
        return self._get_readable_handle().read(
            _check_not_negative("offset", offset), _check_not_negative("length", length)
        )

    def pwrite(self, data: ReadableBuffer, offset: int) -> None:
        """Writes up to MAX_TRANSFER_BYTES atomically at `offset`, in every mode."""
        self._get_writable_handle().write(_check_not_negative("offset", offset), data)

    def append(self, data: ReadableBuffer) -> int:
        """Appends up to MAX_TRANSFER_BYTES atomically, and returns the offset of `data`."""
        return self._get_writable_handle().append(data)

    def stat(self) -> FileStatus:
        return self._get_handle().get_status()

    def read(self, size: int | None = -1, /) -> bytes:
        """Returns fewer than `size` bytes only at the end of the file."""
        remaining_bytes = 1 << 63 if size is None or size < 0 else size
        block = self._read_block(min(remaining_bytes, MAX_TRANSFER_BYTES))
        if len(block) < MAX_TRANSFER_BYTES:
            return block
        # It grows in place, and small blocks are copied while read-ahead fetches the next ones.
        contents = io.BytesIO()
        while block:
            remaining_bytes -= contents.write(block)
            block = self._read_block(min(remaining_bytes, _BLOCK_BYTES)) if remaining_bytes else b""
        return contents.getvalue()

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, destination: WriteableBuffer, /) -> int:
        byte_count = self._get_readable_handle().read_into(self._position, destination)
        self._position += byte_count
        return byte_count

    def readline(self, size: int | None = -1, /) -> bytes:
        """Costs at least one request. Iteration over the file is much faster."""
        line = next(self._iterate_lines(_LINE_BLOCK_BYTES), b"")
        if size is not None and 0 <= size < len(line):
            self._position -= len(line) - size
            return line[:size]
        return line

    def __iter__(self) -> Iterator[bytes]:
        return self._iterate_lines(_ITERATION_BLOCK_BYTES)

    def write(self, data: ReadableBuffer, /) -> int:
        """Writes all of `data`. That is atomic up to MAX_TRANSFER_BYTES."""
        # A local variable for the handle would keep the file open for the lifetime of a traceback.
        self._get_writable_handle()
        with memoryview(data) as view:
            byte_count = view.nbytes
        # Each block has its own deadline, which a small one meets on a slow network too. The
        # stripes of a large one travel in parallel, so blocks grow while they are written quickly.
        block_bytes = MAX_TRANSFER_BYTES if byte_count <= MAX_TRANSFER_BYTES else _BLOCK_BYTES
        start = 0
        while start < byte_count:
            block = memoryview(data).cast("B")[start:start + block_bytes]
            start_time = time.monotonic()
            if self._is_appending:
                self._position = self.append(block)
            else:
                self.pwrite(block, self._position)
            self._position += len(block)
            start += len(block)
            if time.monotonic() - start_time < _FAST_WRITE_SECONDS:
                block_bytes = min(block_bytes * 2, _MAX_WRITE_BLOCK_BYTES)
            else:
                block_bytes = max(block_bytes // 2, _BLOCK_BYTES)
        return byte_count

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._get_handle()
        if whence == os.SEEK_CUR:
            offset += self._position
        elif whence == os.SEEK_END:
            offset += self.stat().size
        elif whence != os.SEEK_SET:
            raise ValueError(f"whence must be SEEK_SET, SEEK_CUR or SEEK_END: {whence}")
        self._position = _check_not_negative("position", offset)
        return offset

    def truncate(self, size: int | None = None, /) -> int:
        size = self._position if size is None else _check_not_negative("size", size)
        self._get_writable_handle().truncate(size)
        return size

    def _read_block(self, length: int) -> bytes:
        block = self.pread(length, self._position)
        self._position += len(block)
        return block

    def _iterate_lines(self, block_bytes: int) -> Iterator[bytes]:
        while True:
            block = self.pread(block_bytes, self._position)
            if len(block) == block_bytes:
                block = block[:block.rfind(b"\n") + 1]
                if not block and block_bytes == MAX_TRANSFER_BYTES:
                    raise OSError(errno.E2BIG, f"a line exceeds {MAX_TRANSFER_BYTES} bytes")
                if not block:
                    block_bytes = min(block_bytes * 8, MAX_TRANSFER_BYTES)
                    continue
            if not block:
                return
            for line in io.BytesIO(block):
                self._position = expected_position = self._position + len(line)
                yield line
                if self._position != expected_position:
                    break

    def _get_handle(self) -> _native.File:
        if self._handle is None:
            raise ValueError(f"I/O operation on closed file {self.name!r}")
        return self._handle

    def _get_readable_handle(self) -> _native.File:
        if not self._is_readable:
            raise io.UnsupportedOperation(f"mode {self.mode!r} does not allow reading")
        return self._get_handle()

    def _get_writable_handle(self) -> _native.File:
        if not self._is_writable:
            raise io.UnsupportedOperation(f"mode {self.mode!r} does not allow writing")
        return self._get_handle()

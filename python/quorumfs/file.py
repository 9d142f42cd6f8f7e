"""The binary file object."""

from __future__ import annotations

import errno
import io
from collections.abc import Iterator
from typing import TYPE_CHECKING

from quorumfs import _native
from quorumfs._native import MAX_TRANSFER_BYTES, FileStatus

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

_BLOCK_BYTES = 4 << 20
_LINE_BLOCK_BYTES = 8 << 10
_ITERATION_BLOCK_BYTES = 1 << 20


def _check_not_negative(name: str, value: int) -> int:
    if value < 0:
        raise OSError(errno.EINVAL, f"{name} must not be negative: {value}")
    return value


class File(io.RawIOBase):
    """An unbuffered handle to one generation of a file, from FileSystem.open().

    A write is durable when it returns, and a read sees every write that was acknowledged before
    it. Threads may share it; the methods that use its position then run one at a time.
    """

    # No Python code may run in these, where a signal handler could raise after their effect.
    write = _native.write_data
    readinto = _native.read_into
    seek = _native.seek_position

    def __init__(self, handle: _native.File, name: str, mode: str) -> None:
        self.name = name
        self.mode = mode
        self._cursor = _native.FileCursor(handle, mode)
        # Of the changes that leave the position. Each invalidates an iterator's block.
        self._change_count = 0

    def __repr__(self) -> str:
        return f"<quorumfs.File name={self.name!r} mode={self.mode!r}>"

    def readable(self) -> bool:
        return self._cursor.is_readable()

    def writable(self) -> bool:
        return self._cursor.is_writable()

    def seekable(self) -> bool:
        return True

    def close(self) -> None:
        self._cursor.close_file()
        super().close()

    def pread(self, length: int, offset: int) -> bytes:
        """Reads up to `length` bytes, and at most MAX_TRANSFER_BYTES, from one file version."""
        return self._cursor.get_readable_file().read(
            _check_not_negative("offset", offset), _check_not_negative("length", length)
        )

    def pwrite(self, data: ReadableBuffer, offset: int) -> None:
        """Writes up to MAX_TRANSFER_BYTES atomically at `offset`, in every mode."""
        self._cursor.get_writable_file().write(_check_not_negative("offset", offset), data)
        self._change_count += 1

    def append(self, data: ReadableBuffer) -> int:
        """Appends up to MAX_TRANSFER_BYTES atomically, and returns the offset of `data`."""
        offset = self._cursor.get_writable_file().append(data)
        self._change_count += 1
        return offset

    def stat(self) -> FileStatus:
        return self._cursor.get_file().get_status()

    def read(self, size: int | None = -1, /) -> bytes:
        """Returns fewer than `size` bytes only at the end of the file."""
        remaining_bytes = 1 << 63 if size is None or size < 0 else size
        block = self._cursor.read_bytes(min(remaining_bytes, MAX_TRANSFER_BYTES))
        if len(block) < MAX_TRANSFER_BYTES:
            return block
        # It grows in place, and small blocks are copied while read-ahead fetches the next ones.
        contents = io.BytesIO()
        while block:
            remaining_bytes -= contents.write(block)
            length = min(remaining_bytes, _BLOCK_BYTES)
            block = self._cursor.read_bytes(length) if length else b""
        return contents.getvalue()

    def readall(self) -> bytes:
        return self.read()

    def readline(self, size: int | None = -1, /) -> bytes:
        """Costs at least one request. Iteration over the file is much faster."""
        max_length = size if size is not None and size >= 0 else None
        return next(self._iterate_lines(_LINE_BLOCK_BYTES, max_length), b"")

    def __iter__(self) -> Iterator[bytes]:
        """Reads blocks of 1 MiB, each of which has the writes that precede its first line."""
        return self._iterate_lines(_ITERATION_BLOCK_BYTES)

    def truncate(self, size: int | None = None, /) -> int:
        size = self._cursor.get_position() if size is None else _check_not_negative("size", size)
        self._cursor.get_writable_file().truncate(size)
        self._change_count += 1
        return size

    def _iterate_lines(self, block_bytes: int, max_length: int | None = None) -> Iterator[bytes]:
        while True:
            position, change_count = self._cursor.get_position(), self._change_count
            block = self.pread(block_bytes, position)
            if len(block) == block_bytes and (max_length is None or max_length > block_bytes):
                block = block[:block.rfind(b"\n") + 1]
                if not block and block_bytes == MAX_TRANSFER_BYTES:
                    raise OSError(errno.E2BIG, f"a line exceeds {MAX_TRANSFER_BYTES} bytes")
                if not block:
                    block_bytes = min(block_bytes * 8, MAX_TRANSFER_BYTES)
                    continue
            if not block:
                return
            for line in io.BytesIO(block):
                line = line[:max_length]
                if (change_count != self._change_count
                        or not self._cursor.advance_position(position, len(line))):
                    break
                position += len(line)
                yield line

"""Every system call that reads or writes a file, behind the signatures of os.pread and os.pwrite.

Each function makes one attempt, and raises OSError if that fails.
"""

import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import struct
import threading
from collections.abc import Callable, Iterator

RWF_NOAPPEND = 0x20
# One call moves this much through a pipe of the default capacity, at any file offset.
MAX_PIPE_BYTES = 15 * 4096

_IO_SETUP, _IO_SUBMIT, _IO_GETEVENTS = {
    "x86_64": (206, 209, 208), "aarch64": (0, 2, 4),
}[os.uname().machine]
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1
_IO_URING_SETUP, _IO_URING_ENTER = 425, 426
_IORING_OP_OPENAT, _IORING_OP_READ, _IORING_OP_WRITE, _IORING_OP_RENAMEAT = 18, 22, 23, 35
_AT_FDCWD = -100
_IORING_OFF_SQES = 0x10000000
_IORING_ENTER_GETEVENTS = 1
_IORING_ENTER_SQ_WAKEUP = 2
_MAX_AIO_BATCH_LENGTH = 4

_libc = ctypes.CDLL(None, use_errno=True)
_Buffer = ctypes.Array[ctypes.c_char]
# The stubs of mypy 1.0 lack os.splice.
_splice: Callable[..., int] = getattr(os, "splice")


def write_with_vector(descriptor: int, data: bytes, offset: int, flags: int = 0) -> int:
    return os.pwritev(descriptor, [data], offset, flags)


def write_with_noappend(descriptor: int, data: bytes, offset: int) -> int:
    with add_status_flags(descriptor, os.O_APPEND):
        return write_with_vector(descriptor, data, offset, RWF_NOAPPEND)


def write_with_aio(descriptor: int, data: bytes, offset: int, flags: int = 0) -> int:
    return _check_result(submit_aio_writes(descriptor, [(data, offset, flags)])[0])


def submit_aio_writes(descriptor: int, writes: list[tuple[bytes, int, int]]) -> list[int]:
    """Submits each (data, offset, flags) in one call. Returns byte counts or negated errnos."""
    return run_aio(IOCB_CMD_PWRITE, descriptor, [
        (ctypes.create_string_buffer(data, len(data)), offset, flags)
        for data, offset, flags in writes
    ])


def write_with_io_uring(descriptor: int, data: bytes, offset: int, flags: int = 0) -> int:
    buffer = ctypes.create_string_buffer(data, len(data))
    ring = _get_ring(threading.get_native_id())
    return ring.run_request(_IORING_OP_WRITE, descriptor, buffer, offset, flags)


def write_with_splice(descriptor: int, data: bytes, offset: int) -> int:
    with _open_pipe() as (read_end, write_end):
        os.write(write_end, data)
        return _splice(read_end, descriptor, len(data), offset_dst=offset)


def write_with_sendfile(descriptor: int, data: bytes, offset: int) -> int:
    with open(os.memfd_create("source"), "wb", buffering=0) as source:
        source.write(data)
        os.lseek(descriptor, offset, os.SEEK_SET)
        return os.sendfile(descriptor, source.fileno(), 0, len(data))


def read_with_vector(descriptor: int, length: int, offset: int) -> bytes:
    buffer = bytearray(length)
    return bytes(buffer[:os.preadv(descriptor, [buffer], offset)])


def read_with_aio(descriptor: int, length: int, offset: int) -> bytes:
    buffer = ctypes.create_string_buffer(length)
    byte_count = _check_result(run_aio(IOCB_CMD_PREAD, descriptor, [(buffer, offset, 0)])[0])
    return buffer.raw[:byte_count]


def read_with_io_uring(descriptor: int, length: int, offset: int) -> bytes:
    buffer = ctypes.create_string_buffer(length)
    ring = _get_ring(threading.get_native_id())
    byte_count = ring.run_request(_IORING_OP_READ, descriptor, buffer, offset)
    return buffer.raw[:byte_count]


def read_with_splice(descriptor: int, length: int, offset: int) -> bytes:
    with _open_pipe() as (read_end, write_end):
        return os.read(read_end, _splice(descriptor, write_end, length, offset_src=offset))


def read_with_sendfile(descriptor: int, length: int, offset: int) -> bytes:
    with _open_pipe() as (read_end, write_end):
        return os.read(read_end, os.sendfile(write_end, descriptor, offset, length))


def rename_with_io_uring(source: os.PathLike[str], target: os.PathLike[str]) -> None:
    source_path, target_path = (ctypes.create_string_buffer(os.fsencode(path))
                                for path in (source, target))
    ring = _get_ring(threading.get_native_id())
    ring.submit_entry(struct.pack(
        "B3xiQQi36x", _IORING_OP_RENAMEAT, _AT_FDCWD, ctypes.addressof(target_path),
        ctypes.addressof(source_path), _AT_FDCWD,
    ))
    ring.wait_for_result()


def open_with_io_uring(path: os.PathLike[str], flags: int) -> int:
    path_buffer = ctypes.create_string_buffer(os.fsencode(path))
    ring = _get_ring(threading.get_native_id())
    ring.submit_entry(struct.pack(
        "B3xi8xQ4xI32x", _IORING_OP_OPENAT, _AT_FDCWD, ctypes.addressof(path_buffer), flags
    ))
    return ring.wait_for_result()


@functools.cache
def is_io_uring_available() -> bool:
    """A container's seccomp profile or kernel.io_uring_disabled can forbid it."""
    try:
        _get_ring(threading.get_native_id())
    except OSError:
        return False
    return True


def has_kernel_version(major: int, minor: int) -> bool:
    return tuple(map(int, os.uname().release.split(".")[:2])) >= (major, minor)


def has_waiting_asynchronous_io() -> bool:
    """Returns whether AIO and io_uring calls wait in their submission without -o async_dio."""
    return has_kernel_version(7, 3) and not os.uname().release.startswith("7.3.0-rc")


@contextlib.contextmanager
def add_status_flags(descriptor: int, flags: int) -> Iterator[None]:
    old_flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, old_flags | flags)
    try:
        yield
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, old_flags)


@contextlib.contextmanager
def _open_pipe() -> Iterator[tuple[int, int]]:
    read_end, write_end = os.pipe()
    with open(read_end, "rb"), open(write_end, "wb"):
        yield read_end, write_end


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def _call_kernel(number: int, *arguments: int) -> int:
    while True:
        with contextlib.suppress(InterruptedError):
            result = _libc.syscall(*map(ctypes.c_long, (number, *arguments)))
            return _check_result(result if result >= 0 else -ctypes.get_errno())


@functools.cache
def _get_aio_context(thread_id: int) -> int:
    context = ctypes.c_ulong()
    _call_kernel(_IO_SETUP, _MAX_AIO_BATCH_LENGTH, ctypes.addressof(context))
    return context.value


def run_aio(opcode: int, descriptor: int, requests: list[tuple[_Buffer, int, int]]) -> list[int]:
    with start_aio(opcode, descriptor, requests) as results:
        return results


@contextlib.contextmanager
def start_aio(
    opcode: int, descriptor: int, requests: list[tuple[_Buffer, int, int]]
) -> Iterator[list[int]]:
    """Submits each (buffer, offset, flags). The exit waits, and fills the list with the results."""
    results: list[int] = []
    blocks = [
        ctypes.create_string_buffer(struct.pack(
            "QIIHhIQQq16x", index, 0, flags, opcode, 0, descriptor, ctypes.addressof(buffer),
            len(buffer), offset,
        )) for index, (buffer, offset, flags) in enumerate(requests)
    ]
    block_count = len(blocks)
    addresses = (ctypes.c_void_p * block_count)(*map(ctypes.addressof, blocks))
    events = ctypes.create_string_buffer(32 * block_count)
    context = _get_aio_context(threading.get_native_id())
    # Linux 6.12 takes the asynchronous path of FUSE only with O_DIRECT.
    with add_status_flags(descriptor, os.O_DIRECT):
        _call_kernel(_IO_SUBMIT, context, block_count, ctypes.addressof(addresses))
        yield results
        _call_kernel(_IO_GETEVENTS, context, block_count, block_count, ctypes.addressof(events), 0)
    results += [result for _, result in sorted(struct.iter_unpack("Q8xq8x", events.raw))]


class _Ring:
    """An io_uring instance with one request in progress at a time."""

    def __init__(self, entry_count: int = 1, setup_flags: int = 0) -> None:
        parameters = ctypes.create_string_buffer(struct.pack("8xI", setup_flags), 120)
        self._descriptor = _call_kernel(_IO_URING_SETUP, entry_count, ctypes.addressof(parameters))
        (
            self._completion_entry_count, self._submission_tail_offset, index_array_offset,
            self._completion_head_offset, self._completion_tail_offset, self._completions_offset,
        ) = struct.unpack_from("4xI36xI16xI12xII12xI", parameters)
        self._rings = mmap.mmap(self._descriptor, mmap.PAGESIZE)
        struct.pack_into(f"{entry_count}I", self._rings, index_array_offset, *range(entry_count))
        self._entries = mmap.mmap(self._descriptor, 64 * entry_count, offset=_IORING_OFF_SQES)
        self._request_count = 0

    def run_request(
        self, opcode: int, descriptor: int, buffer: _Buffer, offset: int, flags: int = 0
    ) -> int:
        with add_status_flags(descriptor, os.O_DIRECT):
            self.submit_request(opcode, descriptor, buffer, offset, flags)
            return self.wait_for_result()

    def wait_for_result(self) -> int:
        while not self.has_completion():
            _call_kernel(_IO_URING_ENTER, self._descriptor, 0, 1, _IORING_ENTER_GETEVENTS, 0, 0)
        return self.take_result()

    def submit_request(
        self, opcode: int, descriptor: int, buffer: _Buffer, offset: int, flags: int
    ) -> None:
        self.submit_entry(struct.pack(
            "B3xiqQII32x", opcode, descriptor, offset, ctypes.addressof(buffer), len(buffer), flags
        ))

    def submit_entry(self, entry: bytes) -> None:
        offset = 64 * self._request_count % len(self._entries)
        self._entries[offset:offset + 64] = entry
        self._request_count += 1
        struct.pack_into("I", self._rings, self._submission_tail_offset, self._request_count)
        _call_kernel(_IO_URING_ENTER, self._descriptor, 1, 0, _IORING_ENTER_SQ_WAKEUP, 0, 0)

    def has_completion(self) -> bool:
        return self._read_integer(self._completion_tail_offset) == self._request_count

    def take_result(self) -> int:
        completion_index = (self._request_count - 1) % self._completion_entry_count
        result = self._read_integer(self._completions_offset + 16 * completion_index + 8)
        struct.pack_into("I", self._rings, self._completion_head_offset, self._request_count)
        return _check_result(result)

    def _read_integer(self, offset: int) -> int:
        return int(struct.unpack_from("i", self._rings, offset)[0])


@functools.cache
def _get_ring(thread_id: int) -> _Ring:
    return _Ring()

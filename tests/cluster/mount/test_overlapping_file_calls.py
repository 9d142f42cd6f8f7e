"""Overlapping calls of two mounts on one file. Each process changes only its own bytes, so every
serial order gives the same values for them."""

import ctypes
import errno
import fcntl
import mmap
import os
import random

import pytest

from mount_support import FORK_CONTEXT, join_processes, open_descriptor, start_process
from test_file_watches import count_readable_bytes
from test_page_merges import shared_cluster  # noqa: F401
from test_page_writes import pytestmark  # noqa: F401

PROCESS_COUNT, STEP_COUNT = 4, 120
# A slot is a field of the header, or the value of an appended record, which follows its key.
SLOT_LENGTH = 8
HEADER_LENGTH = 2 * PROCESS_COUNT * SLOT_LENGTH
OPERATIONS = ("store_slot", "store_slot", "write_slot", "append_record", "append_record",
              "toggle_lock", "read_status", "rename_link", "check_slots")
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def synchronize_file(descriptor):
    """Return False after a conflict of pages, which a slow mount can have. It fails no write."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        assert error.errno == errno.EIO
        return False
    return True


class FileUser:
    def __init__(self, directory, index, seed):
        self.generator, self.index = random.Random(seed * PROCESS_COUNT + index), index
        self.link_path = directory / f"link{index}"
        os.link(directory / "file", self.link_path)
        self.writer, self.appender, self.reader = (
            os.open(self.link_path, flags)
            for flags in (os.O_WRONLY, os.O_WRONLY | os.O_APPEND, os.O_RDONLY))
        self.map_file()
        self.values = {offset: bytes(SLOT_LENGTH) for offset in
                       range(index * SLOT_LENGTH, HEADER_LENGTH, PROCESS_COUNT * SLOT_LENGTH)}
        self.has_lock = False

    def map_file(self):
        self.descriptor = os.open(self.link_path, os.O_RDWR)
        # Unlike mmap.mmap(), it can reach beyond the end of the file.
        self.address = LIBC.mmap(None, ctypes.c_size_t(1 << 20), mmap.PROT_READ | mmap.PROT_WRITE,
                                 mmap.MAP_SHARED, self.descriptor, ctypes.c_long(0))

    def change_slot(self):
        offset = self.generator.choice([*list(self.values)[:2], max(self.values)])
        self.values[offset] = self.generator.choice(
            [bytes(SLOT_LENGTH), self.generator.randbytes(SLOT_LENGTH)])
        return offset, self.values[offset]

    def store_slot(self):
        offset, value = self.change_slot()
        ctypes.memmove(self.address + offset, value, SLOT_LENGTH)
        if not synchronize_file(self.descriptor):
            os.pwrite(self.writer, value, offset)
            self.map_file()

    def write_slot(self):
        offset, value = self.change_slot()
        os.pwrite(self.writer, value, offset)
        synchronize_file(self.writer)

    def append_record(self):
        key, value = b"<%d %04d>" % (self.index, len(self.values)), b"v" * SLOT_LENGTH
        os.write(self.appender, key + value)
        synchronize_file(self.appender)
        kernel_size = count_readable_bytes(self.reader)
        offset = os.pread(self.reader, 1 << 20, 0).index(key) + len(key)
        assert kernel_size >= offset + SLOT_LENGTH
        self.values[offset] = value
        self.values[offset - len(key)] = key

    def toggle_lock(self):
        self.has_lock = not self.has_lock
        fcntl.flock(self.reader, fcntl.LOCK_SH if self.has_lock else fcntl.LOCK_UN)

    def read_status(self):
        assert self.link_path.stat().st_size >= max(self.values) + SLOT_LENGTH

    def rename_link(self):
        self.link_path = self.link_path.rename(
            self.link_path.with_suffix(f".{self.generator.randrange(100)}"))

    def check_slots(self):
        contents = os.pread(self.reader, 1 << 20, 0)
        assert {offset: contents[offset:offset + SLOT_LENGTH]
                for offset in self.values} == self.values


@pytest.mark.parametrize("seed, attribute", enumerate([None, "buffered", "write_once"]))
def test_overlapping_calls_keep_the_bytes_of_each_process(shared_directories, seed, attribute):
    barrier = FORK_CONTEXT.Barrier(PROCESS_COUNT, timeout=300)

    def run_operations(index):
        try:
            user = FileUser(shared_directories[index % 2], index, seed)
            barrier.wait()
            for _ in range(STEP_COUNT):
                getattr(user, user.generator.choice(OPERATIONS))()
            barrier.wait()
        except BaseException:
            barrier.abort()
            raise
        user.check_slots()

    if attribute:
        os.setxattr(shared_directories[0], f"quorumfs.{attribute}", b"1")
    with open_descriptor(shared_directories[0] / "file", os.O_WRONLY | os.O_CREAT) as creator:
        os.ftruncate(creator, HEADER_LENGTH)
        join_processes(*[start_process(run_operations, index) for index in range(PROCESS_COUNT)],
                       timeout=300)

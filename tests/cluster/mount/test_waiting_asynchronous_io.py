"""AIO and io_uring calls whose threads wait for their requests, as they do from Linux 7.3."""

import ctypes
import errno
import os
import threading
import time

import pytest

from history_checker import system_calls
from mount_support import expect_errno, join_processes, open_descriptor, pause_mount, start_process
from mount_variants import repeat_in_background
from test_asynchronous_io import append_beside_stat_calls, clear_entry, issue_before_inspection
from test_system_calls import requires_io_uring

IORING_OP_WRITEV = 2

pytestmark = [requires_io_uring, pytest.mark.skipif(
    not system_calls.has_waiting_asynchronous_io(), reason="the mount needs FUSE_ASYNC_DIO")]


@pytest.fixture
def paths(shared_directories):
    (shared_directories[0] / "file").touch()
    return [directory / "file" for directory in shared_directories]


def change_entry_in_progress(cluster, opcode, descriptor, buffer, change_entry):
    """Run a request at offset -1, and call change_entry(ring) before the mount can read it."""
    ring = system_calls._Ring()
    thread = threading.Thread(target=ring.run_request, args=(opcode, descriptor, buffer, -1))
    with pause_mount(cluster.get_pid(0, role="client")):
        thread.start()
        time.sleep(0.3)
        change_entry(ring)
    thread.join(60)
    clear_entry(ring)


def set_explicit_offset(ring):
    ring._entries[8:16] = bytes(8)


@pytest.mark.parametrize("length", [2, (3 << 20) + 1])
def test_io_uring_advances_the_file_offset(paths, length):
    blocks = [os.urandom(length) for _ in range(3)]
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        for block in blocks:
            assert system_calls.write_with_io_uring(descriptor, block, -1) == length
        os.lseek(descriptor, 0, os.SEEK_SET)
        assert [system_calls.read_with_io_uring(descriptor, length, -1) for _ in blocks] == blocks
    assert paths[1].read_bytes() == b"".join(blocks)


@pytest.mark.parametrize("change_entry", [clear_entry, set_explicit_offset])
def test_call_whose_entry_is_reused_advances_the_file_offset(shared_cluster, paths, change_entry):
    paths[1].write_bytes(b"......")
    buffer = ctypes.create_string_buffer(2)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        # The first request of a mount would wait for its FUSE_POLL.
        system_calls.read_with_io_uring(descriptor, 1, 5)
        for buffer.raw in (b"ab", b"cd"):
            change_entry_in_progress(
                shared_cluster, system_calls._IORING_OP_WRITE, descriptor, buffer, change_entry)
        assert paths[1].read_bytes() == b"abcd.."
        os.lseek(descriptor, 0, os.SEEK_SET)
        change_entry_in_progress(
            shared_cluster, system_calls._IORING_OP_READ, descriptor, buffer, change_entry)
        assert (buffer.raw, os.read(descriptor, 2)) == (b"ab", b"cd")


def test_short_io_uring_read_is_not_repeated(paths):
    data = os.urandom(3 << 20)
    paths[1].write_bytes(data)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        assert system_calls.read_with_io_uring(descriptor, 4 << 20, 0) == data


def test_short_io_uring_read_is_not_continued_in_a_later_version(paths):
    def shrink_and_overwrite():
        os.pwrite(writer, b"a" * 200, 0)
        os.ftruncate(writer, 100)
        os.pwrite(writer, b"b" * 200, 0)
        os.ftruncate(writer, 100)

    with open_descriptor(paths[0], os.O_RDONLY) as descriptor, \
            open_descriptor(paths[1], os.O_WRONLY) as writer, \
            repeat_in_background(shrink_and_overwrite):
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            try:
                assert len(set(system_calls.read_with_io_uring(descriptor, 200, 0))) <= 1
            except InterruptedError:
                continue


def test_vector_whose_entry_is_reused_is_refused_whole(shared_cluster, paths):
    byte = ctypes.create_string_buffer(b"b")
    buffers = (ctypes.c_size_t * 2 * 1024)(*[(ctypes.addressof(byte), 1)] * 1024)
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor, expect_errno(errno.EOPNOTSUPP):
        issue_before_inspection(shared_cluster, descriptor, 0, 0, clear_entry, buffers,
                                IORING_OP_WRITEV)
    assert paths[1].read_bytes() == b""


def test_writes_of_one_request_succeed_although_their_entries_are_reused(shared_cluster, paths):
    lengths = [4096, 1, 300, 1_000_000]

    def write_blocks():
        with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
            for length in lengths:
                issue_before_inspection(shared_cluster, descriptor, -1, 0, clear_entry,
                                        b"b" * length)

    join_processes(start_process(write_blocks))
    assert paths[1].read_bytes() == b"b" * sum(lengths)


def test_no_aio_append_is_refused_beside_stat_calls(paths):
    assert append_beside_stat_calls(paths, os.RWF_APPEND, 4) == 0


def test_batch_of_large_aio_writes_is_stored(paths):
    length = 22 << 20
    blocks = [bytes([index]) * length for index in range(3)]
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        writes = [(block, index * length, 0) for index, block in enumerate(blocks)]
        assert system_calls.submit_aio_writes(descriptor, writes) == [length] * 3
        with expect_errno(errno.EOPNOTSUPP):
            system_calls.write_with_aio(descriptor, b"x" * (65 << 20), 0)
    is_equal = paths[1].read_bytes() == b"".join(blocks)
    paths[1].unlink()
    assert is_equal

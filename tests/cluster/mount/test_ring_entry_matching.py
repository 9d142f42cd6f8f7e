"""Finished io_uring entries must not affect a later large write."""

import ctypes
import errno
import os
import struct
import time

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import expect_errno, join_processes, open_descriptor, start_process
from test_system_calls import requires_io_uring

MIB = 1 << 20
IORING_OP_WRITEV, IORING_OP_WRITE = 2, 23
IORING_SETUP_SQPOLL, IOSQE_IO_LINK, IOSQE_ASYNC = 2, 4, 16

pytestmark = [requires_io_uring, pytest.mark.skipif(
    not system_calls.has_waiting_asynchronous_io(), reason="the mount needs FUSE_ASYNC_DIO")]


def submit_write(ring, descriptor, buffer, length, offset, opcode=IORING_OP_WRITE):
    ring.submit_entry(struct.pack("B3xiqQII32x", opcode, descriptor, offset,
                                  ctypes.addressof(buffer), length, 0))


@pytest.mark.parametrize("lengths", [(2, 2, 2), (2, 3, 4), (4, 3, 2)], ids=str)
def test_frames_of_different_lengths_share_one_buffer(shared_directories, lengths):
    def write_frames():
        ring, buffer = system_calls._Ring(32), ctypes.create_string_buffer(4 * MIB)
        for index, length in enumerate(lengths):
            buffer.raw = os.urandom(4 * MIB)
            with open_descriptor(shared_directories[0] / f"frame{index}",
                                 os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor:
                submit_write(ring, descriptor, buffer, length * MIB, 0)
                assert ring.wait_for_result() == length * MIB

    join_processes(start_process(write_frames))


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="refused-asynchronous-calls")
def test_large_write_without_o_direct_is_stored_with_its_own_length(shared_directories, tmp_path):
    """The local write makes the worker's counter equal to the length of the finished entry."""
    paths = [shared_directories[0] / "first", tmp_path / "local", shared_directories[0] / "second"]

    def write_files():
        ring, buffer = system_calls._Ring(32), ctypes.create_string_buffer(os.urandom(4 * MIB))
        for path, length in zip(paths, [4 * MIB, 2 * MIB, 2 * MIB]):
            with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
                submit_write(ring, descriptor, buffer, length, 0)
                try:
                    assert ring.wait_for_result() == length == path.stat().st_size
                except OSError as error:
                    assert error.errno == errno.EOPNOTSUPP and path.stat().st_size == 0

    join_processes(start_process(write_files))
    check_known_issue(paths[2].stat().st_size > 0, "a worker's entry cannot be identified")


def test_last_direct_append_of_a_stream_is_shorter(shared_directories):
    def append_blocks():
        ring, buffer = system_calls._Ring(32), ctypes.create_string_buffer(4 * MIB)
        with open_descriptor(shared_directories[0] / "file",
                             os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT) as descriptor:
            for length in (4 * MIB, 4 * MIB, 2 * MIB):
                buffer.raw = os.urandom(4 * MIB)
                submit_write(ring, descriptor, buffer, length, 0)
                assert ring.wait_for_result() == length

    join_processes(start_process(append_blocks))


def test_large_vector_with_o_direct_is_written(shared_directories):
    def write_vector():
        ring, buffer = system_calls._Ring(32), ctypes.create_string_buffer(os.urandom(2 * MIB))
        vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), 2 * MIB)
        with open_descriptor(shared_directories[0] / "file",
                             os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor:
            submit_write(ring, descriptor, vector, 1, 0, IORING_OP_WRITEV)
            assert ring.wait_for_result() == 2 * MIB

    join_processes(start_process(write_vector))


@pytest.mark.parametrize("has_finished_entry", [False, True])
def test_write_changes_no_byte_beyond_its_length(shared_directories, has_finished_entry):
    paths = [directory / "file" for directory in shared_directories]

    def write_prefix():
        first_ring, second_ring = system_calls._Ring(32), system_calls._Ring(1)
        buffer = ctypes.create_string_buffer(b"a" * 4 * MIB)
        with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as descriptor:
            if has_finished_entry:
                submit_write(first_ring, descriptor, buffer, 4 * MIB, 0)
                with expect_errno(errno.EOPNOTSUPP):
                    first_ring.wait_for_result()
            paths[1].write_bytes(b"b" * 4 * MIB)
            submit_write(second_ring, descriptor, buffer, 2 * MIB, 0)
            # IORING_OP_NOP reuses the entry, which the kernel has consumed.
            second_ring.submit_entry(bytes(64))
            while not second_ring.has_completion():
                os.sched_yield()

    join_processes(start_process(write_prefix))
    assert paths[1].read_bytes()[2 * MIB:].count(b"b") == 2 * MIB


@pytest.mark.parametrize("has_common_prefix", [False, True])
@pytest.mark.parametrize("target", ["registered_files", "append"])
def test_write_does_not_store_the_buffer_of_a_later_entry(shared_directories, target,
                                                          has_common_prefix):
    """Two frames start with 1 MiB of zeros. The second write reuses the entry of the first."""
    frames = [(bytes(MIB) if has_common_prefix else os.urandom(MIB)) + os.urandom(MIB)
              for _ in range(2)]
    is_append = target == "append"
    names = ["first", "first" if is_append else "second"]

    def write_frames():
        ring = system_calls._Ring(1)
        descriptors = [os.open(shared_directories[0] / name,
                               os.O_WRONLY | os.O_CREAT | (os.O_APPEND if is_append else 0))
                       for name in names]
        table = (ctypes.c_int * 2)(*descriptors)
        # io_uring_register(2) with IORING_REGISTER_FILES.
        system_calls._call_kernel(427, ring._descriptor, 2, ctypes.addressof(table), 2)
        buffers = [ctypes.create_string_buffer(frame) for frame in frames]
        for index, buffer in enumerate(buffers):
            # The flag 1 is IOSQE_FIXED_FILE.
            ring.submit_entry(struct.pack(
                "BB2xiqQIIQ24x", IORING_OP_WRITE, not is_append,
                descriptors[index] if is_append else index, 0, ctypes.addressof(buffer), 2 * MIB,
                0, index))
        system_calls._call_kernel(426, ring._descriptor, 0, 2, 1, 0, 0)
        results = dict(struct.unpack_from("Qi", ring._rings, ring._completions_offset + 16 * index)
                       for index in range(2))
        data = (shared_directories[1] / "first").read_bytes()[:2 * MIB]
        assert (results[0], len(data)) == (-errno.EOPNOTSUPP, 0)

    join_processes(start_process(write_frames))


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="refused-asynchronous-calls")
def test_aio_batch_of_appends_with_a_common_prefix_is_stored(shared_directories):
    frames = [bytes(MIB) + os.urandom(MIB) for _ in range(2)]
    with open_descriptor(shared_directories[0] / "file",
                         os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
        writes = [(frame, 0, 0) for frame in frames]
        results = system_calls.submit_aio_writes(descriptor, writes)
    is_refused = results == [-errno.EOPNOTSUPP] * 2
    is_equal = (shared_directories[1] / "file").read_bytes() == b"".join(frames * (not is_refused))
    assert is_equal
    check_known_issue(not is_refused, "the request does not say which of the writes it starts")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="refused-asynchronous-calls")
@pytest.mark.parametrize("setup_flags, entry_flags", [(IORING_SETUP_SQPOLL, 0), (0, IOSQE_ASYNC)])
def test_large_direct_write_of_a_kernel_thread_is_stored(
        shared_directories, setup_flags, entry_flags):
    path, data = shared_directories[0] / "file", os.urandom(3 * MIB)

    def write_file():
        ring, buffer = system_calls._Ring(8, setup_flags), ctypes.create_string_buffer(data)
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor:
            ring.submit_entry(struct.pack("BB2xiqQI36x", IORING_OP_WRITE, entry_flags, descriptor,
                                          0, ctypes.addressof(buffer), len(data)))
            try:
                assert ring.wait_for_result() == len(data)
            except OSError as error:
                assert error.errno == errno.EOPNOTSUPP and path.stat().st_size == 0

    join_processes(start_process(write_file))
    check_known_issue(path.stat().st_size > 0, "a worker's entry cannot be identified")
    assert path.read_bytes() == data


def test_linked_write_of_a_polling_thread_does_not_store_a_later_entry(start_cluster):
    def append_blocks():
        ring = system_calls._Ring(8, IORING_SETUP_SQPOLL)
        buffers = [ctypes.create_string_buffer(data, len(data)) for data in (b"header", *blocks)]
        flags = os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_APPEND
        with open_descriptor(path.with_name("header"), flags) as header, \
                open_descriptor(path, flags) as log:
            entries = [struct.pack("BB2xiqQI36x", IORING_OP_WRITE, entry_flags, descriptor, 0,
                                   ctypes.addressof(buffer), len(buffer))
                       for entry_flags, descriptor, buffer
                       in zip((IOSQE_IO_LINK, 0, 0), (header, log, log), buffers)]
            # A chain must be submitted at once.
            ring._entries[:64], ring._request_count = entries[0], 1
            ring.submit_entry(entries[1])
            time.sleep(0.05)
            ring.submit_entry(entries[2])
            wait_until(ring.has_completion)

    cluster = start_cluster(node_count=14)
    path, blocks = cluster.mounts[0] / "log", [bytes(MIB) + byte * MIB for byte in (b"A", b"B")]
    # The last entry is queued during the write of the header.
    for index in range(14):
        cluster.run_command("fault", index, "--disk-delay-ms", 100)
    join_processes(start_process(append_blocks))
    data = path.read_bytes()
    is_expected = data in (b"", *blocks, blocks[0] + blocks[1], blocks[1] + blocks[0])
    assert is_expected, f"A: {data.count(b'A')} bytes, B: {data.count(b'B')} bytes"

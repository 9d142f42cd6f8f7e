"""AIO and io_uring calls whose requests look like those of other calls, with FUSE_ASYNC_DIO."""

import contextlib
import ctypes
import errno
import os
import random
import select
import signal
import socket
import struct
import threading
import time
from collections import Counter
from pathlib import Path

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import (
    FORK_CONTEXT, expect_errno, join_processes, open_descriptor, start_process,
)
from mount_variants import mount_directory, repeat_in_background
from test_system_calls import APPEND_FLAGS, requires_io_uring

IO_URING_REGISTER, IORING_REGISTER_FILES, IOSQE_FIXED_FILE = 427, 2, 1

requires_noappend = pytest.mark.skipif(
    not system_calls.has_kernel_version(6, 9), reason="RWF_NOAPPEND needs Linux 6.9"
)
in_both_modes = pytest.mark.parametrize("uses_async_dio", [False, True], ids=["rw", "async_dio"])


@pytest.fixture
def uses_async_dio():
    return True


@pytest.fixture
def shared_cluster(request, shared_cluster, uses_async_dio):
    return request.getfixturevalue("async_dio_cluster") if uses_async_dio else shared_cluster


@pytest.fixture
def paths(shared_directories):
    (shared_directories[0] / "file").touch()
    return [directory / "file" for directory in shared_directories]


def pause_mount_briefly(cluster):
    pid = cluster.get_pid(0, role="client")
    os.kill(pid, signal.SIGSTOP)
    threading.Timer(0.3, os.kill, [pid, signal.SIGCONT]).start()


@in_both_modes
def test_failed_write_after_a_capability_query_truncates_nothing(paths):
    unmapped_buffer = (ctypes.c_char * 10).from_address(8)
    with open_descriptor(paths[0], os.O_WRONLY | os.O_TRUNC) as descriptor:
        paths[1].write_bytes(b"second")
        assert ctypes.CDLL(None).fgetxattr(descriptor, b"security.capability", None, 0) == -1
        results = system_calls.run_aio(
            system_calls.IOCB_CMD_PWRITE, descriptor, [(unmapped_buffer, 0, 0)]
        )
        assert results == [-errno.EFAULT]
        assert paths[1].read_bytes() == b"second"
        os.ftruncate(descriptor, 3)
        os.posix_fallocate(descriptor, 0, 4)
        assert paths[1].read_bytes() == b"sec\0"


@pytest.mark.skipif(os.geteuid() != 0, reason="the removal needs CAP_SETFCAP")
@in_both_modes
def test_failed_write_after_a_capability_removal_truncates_nothing(paths):
    unmapped_buffer = (ctypes.c_char * 10).from_address(8)
    with open_descriptor(paths[0], os.O_WRONLY | os.O_TRUNC) as descriptor:
        with expect_errno(errno.EOPNOTSUPP):
            os.removexattr(descriptor, "security.capability")
        paths[1].write_bytes(b"second")
        results = system_calls.run_aio(
            system_calls.IOCB_CMD_PWRITE, descriptor, [(unmapped_buffer, 0, 0)]
        )
        assert results == [-errno.EFAULT]
    assert paths[1].read_bytes() == b"second"


@in_both_modes
def test_ftruncate_succeeds_beside_an_overwrite_of_its_thread(paths):
    paths[1].write_bytes(b"old")
    requests = [(ctypes.create_string_buffer(b"new", 3), 0, 0)]
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        for size in range(3, 500):
            with system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests):
                os.ftruncate(descriptor, size)
    assert paths[1].read_bytes() == b"new".ljust(size, b"\0")


@requires_io_uring
@pytest.mark.parametrize("length", [10, (2 << 20) + 100])
@in_both_modes
def test_io_uring_rwf_append_follows_the_appends_of_another_mount(paths, length):
    data = os.urandom(length)
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        paths[1].write_bytes(b"second")
        assert system_calls.write_with_io_uring(descriptor, data, 0, os.RWF_APPEND) == length
        system_calls.write_with_io_uring(descriptor, b"S", 0)
    assert paths[1].read_bytes() == b"Second" + data


@requires_io_uring
@requires_noappend
@in_both_modes
def test_io_uring_rwf_noappend_writes_at_its_offset(paths):
    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
        os.write(descriptor, b"0123")
        system_calls.write_with_io_uring(descriptor, b"HH", 0, system_calls.RWF_NOAPPEND)
    assert paths[1].read_bytes() == b"HH23"


@requires_noappend
@in_both_modes
def test_aio_rwf_noappend_of_a_sleeping_thread_writes_at_its_offset(shared_cluster, paths):
    requests = [(ctypes.create_string_buffer(b"HH", 2), 0, system_calls.RWF_NOAPPEND)]
    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
        os.write(descriptor, b"0123")
        pause_mount_briefly(shared_cluster)
        with system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests):
            time.sleep(1)
    assert paths[1].read_bytes() == b"HH23"


def append_beside_stat_calls(paths, flags, duration_seconds):
    """Check that AIO appends overwrite nothing, and return how many were refused."""
    remote_count = FORK_CONTEXT.Value("i")
    with open_descriptor(paths[0], os.O_WRONLY if flags else APPEND_FLAGS) as first, \
            open_descriptor(paths[1], APPEND_FLAGS) as second:
        def append_remotely():
            os.write(second, b"r")
            remote_count.value += 1

        results = Counter([system_calls.write_with_aio(first, b"l", 0, flags)])
        with repeat_in_background(append_remotely), \
                repeat_in_background(lambda: os.fstat(first), 2):
            end_time = time.monotonic() + duration_seconds
            while time.monotonic() < end_time:
                time.sleep(random.uniform(0, 0.0015))
                results.update(system_calls.submit_aio_writes(first, [(b"l", 0, flags)]))
    assert results.keys() <= {1, -errno.EOPNOTSUPP}
    assert results[-errno.EOPNOTSUPP] <= 1 + results[1] // 20
    contents = paths[1].read_bytes()
    assert (contents.count(b"l"), contents.count(b"r")) == (results[1], remote_count.value)
    return results[-errno.EOPNOTSUPP]


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="refused-aio-overwrite")
@pytest.mark.parametrize("flags", [0, os.RWF_APPEND], ids=["O_APPEND", "RWF_APPEND"])
@in_both_modes
def test_aio_appends_beside_stat_calls_overwrite_nothing(paths, flags):
    check_known_issue(append_beside_stat_calls(paths, flags, 15) == 0, "an append was refused")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="the request equals that of an append")
def test_aio_overwrite_at_an_earlier_size_of_a_growing_file_succeeds(paths):
    refusal_count = FORK_CONTEXT.Value("i")
    buffer = ctypes.create_string_buffer(4096)
    end_time = time.monotonic() + 15

    def write_alternate_blocks(path, first_index):
        with open_descriptor(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT) as descriptor:
            for batch_index in range(first_index, 256, 16):
                with contextlib.ExitStack() as stack:
                    results = [stack.enter_context(system_calls.start_aio(
                        system_calls.IOCB_CMD_PWRITE, descriptor, [(buffer, 4096 * index, 0)]
                    )) for index in range(batch_index, batch_index + 16, 2)]
                assert {result for result, in results} <= {4096, -errno.EOPNOTSUPP}
                if [-errno.EOPNOTSUPP] in results:
                    refusal_count.value += 1

    while time.monotonic() < end_time:
        paths[0].unlink()
        join_processes(*(start_process(write_alternate_blocks, path, index)
                         for index, path in enumerate(paths)))
        check_known_issue(refusal_count.value == 0, "a write without flags was refused")


@in_both_modes
def test_aio_overwrite_at_the_size_before_a_truncation_succeeds(shared_cluster, paths):
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        os.ftruncate(descriptor, 4)
        pause_mount_briefly(shared_cluster)
        system_calls.write_with_aio(descriptor, b"HH", 0)
    assert paths[1].read_bytes() == b"HH\0\0"


def test_append_follows_an_aio_overwrite_that_a_truncation_has_overtaken(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    requests = [(ctypes.create_string_buffer(b"aio", 3), 1, 0)]
    with mount_directory(cluster, Path("file"), "hard,async_dio") as path, \
            open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.write(descriptor, b"....")
        # The metadata keeps its majority, but no data can be stored.
        cluster.pause_nodes(range(11, 14))
        with system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests) as results:
            try:
                os.truncate(cluster.mounts[1] / "file", 1)
                os.fstat(descriptor)
            finally:
                cluster.resume_nodes(range(11, 14))
        assert results == [3]
        os.pwritev(descriptor, [b"!"], 0, os.RWF_APPEND)
        assert path.read_bytes() == b".aio!"


@requires_noappend
@in_both_modes
def test_aio_rwf_noappend_at_an_earlier_size_writes_at_its_offset(shared_cluster, paths):
    def try_overwrite(descriptor):
        pause_mount_briefly(shared_cluster)
        writes = [(b"HH", 0, system_calls.RWF_NOAPPEND)]
        # It is ambiguous for an instant after the kernel's size has changed.
        return system_calls.submit_aio_writes(descriptor, writes) != [-errno.EOPNOTSUPP]

    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
        paths[1].write_bytes(b"0123")
        os.fstat(descriptor)
        wait_until(lambda: try_overwrite(descriptor))
    assert paths[1].read_bytes() == b"HH23"


@requires_noappend
@in_both_modes
def test_aio_rwf_noappend_of_a_running_thread_writes_at_its_offset(paths):
    paths[1].write_bytes(b"0123")
    requests = [(ctypes.create_string_buffer(b"HH", 2), 1, system_calls.RWF_NOAPPEND)]
    observer = start_process(wait_until, lambda: paths[1].read_bytes() != b"0123")
    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor, \
            system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests):
        while observer.is_alive():
            pass
    assert paths[1].read_bytes() == b"0HH3"


def clear_entry(ring):
    ring._entries[:] = bytes(64)


def issue_before_inspection(cluster, descriptor, offset, flags, after_submission, data=b"ring",
                            opcode=system_calls._IORING_OP_WRITE):
    """Submit an entry to io_uring, and call after_submission(ring) while the mount is stopped."""
    # The entry of an earlier test can name the same descriptor number and address.
    clear_entry(system_calls._get_ring(threading.main_thread().native_id))
    ring = system_calls._Ring()
    buffer = ctypes.create_string_buffer(data, len(data)) if isinstance(data, bytes) else data
    pid = cluster.get_pid(0, role="client")
    # The submission would wait for the mount's first FUSE_POLL.
    select.select([], [descriptor], [], 0)
    watchdog = threading.Timer(30, os.kill, [pid, signal.SIGCONT])
    watchdog.start()
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: "\nState:\tT" in Path(f"/proc/{pid}/status").read_text())
        ring.submit_request(opcode, descriptor, buffer, offset, flags)
        after_submission(ring)
    finally:
        watchdog.cancel()
        os.kill(pid, signal.SIGCONT)
    wait_until(ring.has_completion)
    return ring.take_result()


@requires_io_uring
@in_both_modes
def test_io_uring_append_whose_entry_is_reused_overwrites_nothing(shared_cluster, paths):
    def append_and_clear_entry(descriptor):
        issue_before_inspection(
            shared_cluster, descriptor, 0, os.RWF_APPEND, clear_entry
        )

    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        paths[1].write_bytes(b"peer")
        with expect_errno(errno.EOPNOTSUPP):
            append_and_clear_entry(descriptor)
        assert paths[1].read_bytes() == b"peer"
        os.fstat(descriptor)
        append_and_clear_entry(descriptor)
    assert paths[1].read_bytes() == b"peerring"


@requires_io_uring
@pytest.mark.parametrize("old_contents", [b"", b"." * 20], ids=["extending", "overwriting"])
def test_io_uring_writes_at_the_file_offset_whose_entries_are_reused(
    shared_cluster, paths, old_contents
):
    def write_and_clear_entry(descriptor, data):
        issue_before_inspection(shared_cluster, descriptor, -1, 0, clear_entry, data)

    paths[1].write_bytes(old_contents)
    expected = b""
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        for write, data in [
            (write_and_clear_entry, b"first"), (write_and_clear_entry, b"second"), (os.write, b"3"),
        ]:
            try:
                write(descriptor, data)
                expected += data
            except OSError as error:
                assert error.errno == errno.EOPNOTSUPP
    assert expected and paths[1].read_bytes() == expected + old_contents[len(expected):]


@requires_io_uring
def test_finished_entry_does_not_hide_a_reused_one_at_the_file_offset(shared_cluster, paths):
    ring, buffer = system_calls._Ring(), ctypes.create_string_buffer(b"..", 2)
    with open_descriptor(paths[0], os.O_WRONLY | os.O_DIRECT) as descriptor:
        ring.run_request(system_calls._IORING_OP_WRITE, descriptor, buffer, 0)
        for buffer.raw in (b"ab", b"cd"):
            with contextlib.suppress(OSError):
                issue_before_inspection(shared_cluster, descriptor, -1, 0, clear_entry, buffer)
    clear_entry(ring)
    assert paths[1].read_bytes() == b"ab"


@requires_io_uring
@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="the new entry matches the request")
def test_entry_with_an_explicit_offset_does_not_hide_its_predecessor(shared_cluster, paths):
    def set_explicit_offset(ring):
        ring._entries[8:16] = bytes(8)

    # The submission of an extending write would wait for the mount.
    paths[1].write_bytes(b"..")
    with open_descriptor(paths[0], os.O_WRONLY | os.O_DIRECT) as descriptor:
        for data in (b"ab", b"cd"):
            with contextlib.suppress(OSError):
                issue_before_inspection(
                    shared_cluster, descriptor, -1, 0, set_explicit_offset, data)
    check_known_issue(paths[1].read_bytes() != b"cd", "the second write replaced the first")


@requires_io_uring
@in_both_modes
def test_explicit_offset_is_repeated_beside_a_finished_entry(paths):
    def alternate_rings():
        buffer = ctypes.create_string_buffer(b"ab", 2)
        with open_descriptor(paths[0], os.O_RDWR) as descriptor:
            for ring in [system_calls._Ring(entry_count=2) for _ in range(2)] * 3:
                for opcode in (system_calls._IORING_OP_WRITE, system_calls._IORING_OP_READ):
                    assert ring.run_request(opcode, descriptor, buffer, 0) == 2

    join_processes(start_process(alternate_rings))


@requires_io_uring
def test_direct_io_uring_writes_at_the_file_offset_in_a_process_with_aio(shared_cluster, paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_DIRECT) as descriptor:
        system_calls.write_with_aio(descriptor, b"....", 0)
        for data in (b"ab", b"cd"):
            with contextlib.suppress(OSError):
                issue_before_inspection(shared_cluster, descriptor, -1, 0, clear_entry, data)
    assert paths[1].read_bytes().startswith(b"ab")


@requires_io_uring
@requires_noappend
def test_io_uring_rwf_noappend_whose_entry_is_reused_does_not_append(shared_cluster, paths):
    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
        paths[1].write_bytes(b"peer")
        with expect_errno(errno.EOPNOTSUPP):
            issue_before_inspection(
                shared_cluster, descriptor, 0, system_calls.RWF_NOAPPEND, clear_entry)
    assert paths[1].read_bytes() == b"peer"


def read_with_reused_entry(cluster, descriptor, length):
    buffer = ctypes.create_string_buffer(length)
    read_length = issue_before_inspection(
        cluster, descriptor, -1, 0, clear_entry, buffer, system_calls._IORING_OP_READ)
    return buffer.raw[:read_length]


@requires_io_uring
def test_io_uring_read_at_the_file_offset_whose_entry_is_reused_is_refused(shared_cluster, paths):
    paths[1].write_bytes(b"01234567")
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        assert read_with_reused_entry(shared_cluster, descriptor, 4) == b"0123"
        with expect_errno(errno.EOPNOTSUPP):
            read_with_reused_entry(shared_cluster, descriptor, 4)


@requires_io_uring
def test_finished_read_does_not_hide_a_reused_one_at_the_file_offset(shared_cluster, paths):
    def read_beside_finished_entry():
        ring, buffer = system_calls._Ring(), ctypes.create_string_buffer(4)
        with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
            ring.run_request(system_calls._IORING_OP_READ, descriptor, buffer, 0)
            assert os.pread(descriptor, 1, 7) == b"7"
            assert read_with_reused_entry(shared_cluster, descriptor, 4) == b"0123"
            with expect_errno(errno.EOPNOTSUPP):
                read_with_reused_entry(shared_cluster, descriptor, 4)

    paths[1].write_bytes(b"01234567")
    join_processes(start_process(read_beside_finished_entry))


@requires_io_uring
@pytest.mark.parametrize("length", [2, 5 << 20])
@pytest.mark.parametrize("is_closed", [False, True], ids=["open", "closed"])
def test_read_of_a_registered_file_at_the_file_offset_is_refused(paths, length, is_closed):
    def read_registered_file(ring, offset):
        buffer = ctypes.create_string_buffer(length)
        ring.submit_entry(struct.pack("BB6xqQI36x", system_calls._IORING_OP_READ, IOSQE_FIXED_FILE,
                                      offset, ctypes.addressof(buffer), length))
        return ring.wait_for_result()

    def register_and_read():
        ring = system_calls._Ring()
        descriptor = ctypes.c_int(os.open(paths[0], os.O_RDONLY | os.O_DIRECT))
        system_calls._call_kernel(IO_URING_REGISTER, ring._descriptor, IORING_REGISTER_FILES,
                                  ctypes.addressof(descriptor), 1)
        if is_closed:
            os.close(descriptor.value)
        else:
            os.lseek(descriptor.value, 1, os.SEEK_SET)
        with expect_errno(errno.EOPNOTSUPP):
            read_registered_file(ring, -1)
        for offset in (0, 0, 1, 1):
            assert read_registered_file(ring, offset) == length

    os.truncate(paths[1], 2 * length)
    join_processes(start_process(register_and_read))


@requires_io_uring
@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="refused-asynchronous-calls")
def test_read_whose_entry_is_reused_succeeds_beside_a_registered_socket(shared_cluster, paths):
    paths[1].write_bytes(b"0123")
    ring, buffer = system_calls._Ring(), ctypes.create_string_buffer(4)
    receiver, sender = socket.socketpair()
    with receiver, sender, open_descriptor(paths[0], os.O_RDONLY) as file:
        descriptor = ctypes.c_int(receiver.fileno())
        system_calls._call_kernel(IO_URING_REGISTER, ring._descriptor, IORING_REGISTER_FILES,
                                  ctypes.addressof(descriptor), 1)
        ring.submit_entry(struct.pack("BB6xqQI36x", system_calls._IORING_OP_READ, IOSQE_FIXED_FILE,
                                      -1, ctypes.addressof(buffer), len(buffer)))
        try:
            issue_before_inspection(
                shared_cluster, file, 0, 0, clear_entry, b"....", system_calls._IORING_OP_READ)
        except OSError as error:
            check_known_issue(error.errno != errno.EOPNOTSUPP, "the read at offset 0 was refused")
            raise
        finally:
            sender.send(b"done")
            ring.wait_for_result()
            clear_entry(ring)


@requires_io_uring
def test_split_io_uring_read_at_the_file_offset_is_refused(paths):
    length = 5 << 20
    os.truncate(paths[1], 2 * length)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        for _ in range(2):
            assert len(system_calls.read_with_io_uring(descriptor, length, length)) == length
        with expect_errno(errno.EOPNOTSUPP):
            system_calls.read_with_io_uring(descriptor, length, -1)


@requires_io_uring
def test_io_uring_read_at_the_file_offset_between_other_reads_is_refused(paths):
    paths[1].write_bytes(b"abcd")
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        assert os.read(descriptor, 2) == b"ab"
        with expect_errno(errno.EOPNOTSUPP):
            system_calls.read_with_io_uring(descriptor, 2, -1)
        assert os.read(descriptor, 2) == b"cd"


@requires_io_uring
@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="fuse_direct_IO does not advance ki_pos")
def test_io_uring_read_whose_entry_is_reused_advances_the_file_offset(shared_cluster, paths):
    paths[1].write_bytes(b"abcd")
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        assert read_with_reused_entry(shared_cluster, descriptor, 2) == b"ab"
        check_known_issue(os.read(descriptor, 2) == b"cd", "read returned the same bytes")


@requires_io_uring
@pytest.mark.parametrize("header", [b"", b"h" * 65536], ids=["empty", "after_append"])
def test_io_uring_writes_out_of_order_whose_entries_are_reused(shared_cluster, paths, header):
    blocks = [bytes([index]) * 4096 for index in range(7)]
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        if header:
            system_calls.write_with_io_uring(descriptor, header, 0, os.RWF_APPEND)
        for index in (0, 2, 1, 3, 4, 6, 5):
            issue_before_inspection(shared_cluster, descriptor, len(header) + 4096 * index, 0,
                                    clear_entry, blocks[index])
    assert paths[1].read_bytes() == header + b"".join(blocks)


@requires_io_uring
def test_io_uring_overwrite_is_not_taken_for_a_part_of_a_finished_append(shared_cluster, paths):
    header = bytes(2 << 20)

    def write_block(index):
        issue_before_inspection(shared_cluster, descriptor, len(header) + 4096 * index, 0,
                                clear_entry, b"l" * 4096)

    with open_descriptor(paths[0], os.O_WRONLY) as descriptor, \
            open_descriptor(paths[1], os.O_WRONLY) as remote:
        system_calls.write_with_io_uring(descriptor, header, 0, os.RWF_APPEND)
        write_block(0)
        os.pwrite(remote, b"r" * 4096, len(header) + 8192)
        expected_block = b"l" * 4096
        try:
            write_block(1)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP
            expected_block = bytes(4096)
    assert paths[1].read_bytes()[len(header):] == b"l" * 4096 + expected_block + b"r" * 4096


@requires_io_uring
def test_io_uring_at_the_file_offset_is_refused_after_its_submission(shared_cluster, paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_DIRECT) as descriptor:
        os.ftruncate(descriptor, 8)
        with expect_errno(errno.EOPNOTSUPP):
            issue_before_inspection(shared_cluster, descriptor, -1, 0, lambda ring: None)
    assert paths[1].read_bytes() == bytes(8)


@pytest.mark.parametrize("append", [system_calls.write_with_vector, system_calls.write_with_aio])
@pytest.mark.parametrize("offset", [0, 2])
@in_both_modes
def test_overwrite_in_progress_is_not_taken_for_an_append_of_the_same_bytes(
    shared_cluster, paths, append, offset
):
    paths[1].write_bytes(b"....")
    requests = [(ctypes.create_string_buffer(b"XX", 2), offset, 0)]
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        pause_mount_briefly(shared_cluster)
        with system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests):
            append(descriptor, b"XX", 0, os.RWF_APPEND)
    assert paths[1].read_bytes() == (b"..XXXX" if offset else b"XX..XX")


@requires_io_uring
@in_both_modes
def test_finished_io_uring_entry_does_not_misdirect_a_write_of_the_same_buffer(paths):
    buffer = ctypes.create_string_buffer(b"1111", 4)

    def write_through_ring(ring, descriptor, flags):
        return ring.run_request(system_calls._IORING_OP_WRITE, descriptor, buffer, 0, flags)

    def append_beside_finished_overwrite():
        with open_descriptor(paths[0].with_name("frame"), os.O_WRONLY | os.O_CREAT) as descriptor:
            rings = [system_calls._Ring(), system_calls._Ring()]
            write_through_ring(rings[0], descriptor, 0)
        with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
            paths[1].write_bytes(b"peer")
            try:
                write_through_ring(rings[1], descriptor, os.RWF_APPEND)
            except OSError as error:
                # Some kernels repeat the refused write themselves.
                assert error.errno == errno.EOPNOTSUPP
                os.fstat(descriptor)
                write_through_ring(rings[1], descriptor, os.RWF_APPEND)
            assert paths[1].read_bytes() == b"peer1111"
            buffer.raw = b"2222"
            write_through_ring(rings[0], descriptor, 0)

    join_processes(start_process(append_beside_finished_overwrite))
    assert paths[1].read_bytes() == b"22221111"


@requires_io_uring
def test_aio_overwrite_from_the_buffer_of_a_finished_io_uring_append(shared_cluster, paths):
    ring, buffer = system_calls._Ring(), ctypes.create_string_buffer(b"1111", 4)
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        ring.run_request(system_calls._IORING_OP_WRITE, descriptor, buffer, 0, os.RWF_APPEND)
        buffer.raw = b"2222"
        os.ftruncate(descriptor, 6)
        pause_mount_briefly(shared_cluster)
        with system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, [(buffer, 1, 0)]):
            time.sleep(1)
    assert paths[1].read_bytes() == b"12222\0"


@requires_io_uring
def test_io_uring_at_the_file_offset_is_refused(paths):
    paths[1].write_bytes(b"abcd")
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        for length in (2, 3 << 20):
            with expect_errno(errno.EOPNOTSUPP):
                system_calls.write_with_io_uring(descriptor, os.urandom(length), -1)
        with expect_errno(errno.EOPNOTSUPP):
            system_calls.read_with_io_uring(descriptor, 2, -1)
    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
        for data in (b"e", b"f"):
            system_calls.write_with_io_uring(descriptor, data, -1)
    assert paths[1].read_bytes() == b"abcdef"


@requires_io_uring
@pytest.mark.parametrize("opcode", [system_calls._IORING_OP_READ, system_calls._IORING_OP_WRITE],
                         ids=["read", "write"])
@pytest.mark.parametrize("ring_count", [1, 2])
def test_finished_entry_does_not_hide_a_later_one(paths, opcode, ring_count):
    def alternate_offsets():
        rings = [system_calls._Ring(entry_count=4) for _ in range(ring_count)]
        buffer = ctypes.create_string_buffer(2)
        with open_descriptor(paths[0], os.O_RDWR) as descriptor:
            # The entries wrap around the end of the ring.
            for _ in range(4):
                assert rings[0].run_request(opcode, descriptor, buffer, 0) == 2
                for _ in range(2):
                    with expect_errno(errno.EOPNOTSUPP):
                        rings[-1].run_request(opcode, descriptor, buffer, -1)

    paths[1].write_bytes(b"0123")
    join_processes(start_process(alternate_offsets))


def test_execve_with_a_write_in_progress_does_not_block_the_mount(start_cluster):
    cluster = start_cluster(node_count=14, arguments=["--mount-options", "async_dio"])
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"old")
    mount_pid = cluster.get_pid(0, role="client")

    def write_and_execute():
        descriptor = os.open(path, os.O_WRONLY)
        os.set_inheritable(descriptor, True)
        os.kill(mount_pid, signal.SIGSTOP)
        requests = [(ctypes.create_string_buffer(b"new", 3), 0, 0)]
        with system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests):
            os.execvp("true", ["true"])

    process = start_process(write_and_execute)
    for _ in range(15):
        process.join(1)
        os.kill(mount_pid, signal.SIGCONT)
    if process.is_alive():
        cluster.kill_mount(0)
        pytest.fail("the mount and the process wait for each other")
    join_processes(process)
    assert path.read_bytes() == b"new"

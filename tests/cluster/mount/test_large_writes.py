"""Writes that the kernel splits into several requests."""

import contextlib
import ctypes
import errno
import mmap
import os
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from local_cluster import detach_unless_root, kill_process, wait_until
from mount_support import add_mount, expect_errno, join_processes, open_descriptor, start_process
from mount_variants import mount_directory
from test_asynchronous_io import (
    clear_entry, in_both_modes, issue_before_inspection, pause_mount_briefly,
)
from test_system_calls import ASYNCHRONOUS_WRITES, requires_io_uring

LENGTH = (4 << 20) + 100
CREATE_FLAGS = os.O_RDWR | os.O_CREAT

requires_async_dio = pytest.mark.parametrize("uses_async_dio", [True], ids=["async_dio"])


@pytest.fixture
def uses_async_dio():
    return False


@pytest.fixture
def shared_cluster(request, shared_cluster, uses_async_dio):
    return request.getfixturevalue("async_dio_cluster") if uses_async_dio else shared_cluster


def count_torn_files(directories, write, length, flags):
    """Let one thread per directory call write(descriptor, data, 0) on each of several files."""
    barrier = threading.Barrier(2, timeout=60)

    def write_once(path, value):
        with open_descriptor(path, CREATE_FLAGS | flags) as descriptor:
            barrier.wait()
            assert write(descriptor, value * length, 0) == length

    first_data, second_data = b"a" * length, b"b" * length
    expected = [first_data + second_data, second_data + first_data] if flags & os.O_APPEND else [
        first_data, second_data
    ]
    torn_count = 0
    with ThreadPoolExecutor(2) as executor:
        for index in range(8):
            paths = [directory / str(index) for directory in directories]
            list(executor.map(write_once, paths, [b"a", b"b"]))
            torn_count += paths[0].read_bytes() not in expected
            paths[0].unlink()
    return torn_count


def write_small_buffers(descriptor, data, _):
    return os.writev(descriptor, [data[begin:begin + 10] for begin in range(0, len(data), 10)])


@in_both_modes
@pytest.mark.parametrize("write, length, flags", [
    (os.pwrite, LENGTH, 0),
    (lambda descriptor, data, _: os.write(descriptor, data), LENGTH, 0),
    (os.pwrite, LENGTH, os.O_APPEND),
    (write_small_buffers, 3000, os.O_APPEND),
    (system_calls.write_with_aio, LENGTH, os.O_APPEND),
], ids=["pwrite", "write", "append", "writev", "aio"])
def test_concurrent_writes_of_two_mounts_are_not_torn(shared_directories, write, length, flags):
    assert count_torn_files(shared_directories, write, length, flags) == 0


def test_concurrent_appends_of_a_buffering_mount_are_not_torn(shared_cluster, shared_directories):
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, _):
        directories = [mount_point / shared_directories[0].name, shared_directories[1]]
        assert count_torn_files(directories, os.pwrite, LENGTH, os.O_APPEND) == 0


@pytest.mark.parametrize("flags", [0, os.RWF_APPEND], ids=["overwrite", "append"])
def test_vector_above_the_atomic_limit_is_stored_once(shared_directories, flags):
    buffers = [os.urandom(length) for length in (7, 0, (3 << 20) + 1, 63 << 20)]
    first_path, second_path = (directory / "file" for directory in shared_directories)
    with open_descriptor(first_path, CREATE_FLAGS) as descriptor:
        second_path.write_bytes(b"old")
        assert os.pwritev(descriptor, buffers, 3, flags) == sum(map(len, buffers))
    is_equal = second_path.read_bytes() == b"".join([b"old", *buffers])
    first_path.unlink()
    assert is_equal


def submit_with_aio(descriptor, buffer):
    [result] = system_calls.run_aio(system_calls.IOCB_CMD_PWRITE, descriptor, [(buffer, 0, 0)])
    return system_calls._check_result(result)


def submit_with_io_uring(descriptor, buffer):
    ring = system_calls._Ring()
    ring.submit_request(system_calls._IORING_OP_WRITE, descriptor, buffer, 0, 0)
    return ring.wait_for_result()


@contextlib.contextmanager
def block_submission(cluster, directory, submit, flags):
    """Yield the future of a write of 6 MiB, whose last MiB waits for a fault on a stopped mount."""
    length, resident_length = 6 << 20, 5 << 20
    (directory / "source").write_bytes(b"b" * length)
    (directory / "file").write_bytes(b"a" * length)
    with add_mount(cluster) as (mount_point, pid), ThreadPoolExecutor(1) as executor, \
            open_descriptor(mount_point / directory.name / "source", os.O_RDONLY) as source, \
            open_descriptor(directory / "file", os.O_WRONLY | flags) as target:
        mapping = mmap.mmap(source, length, mmap.MAP_PRIVATE)
        mapping.madvise(mmap.MADV_RANDOM, 4 << 20)
        mapping[:resident_length] = b"b" * resident_length
        os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
        os.kill(pid, signal.SIGSTOP)
        try:
            write = executor.submit(submit, target, (ctypes.c_char * length).from_buffer(mapping))
            yield write
            assert not write.done()
        finally:
            os.kill(pid, signal.SIGCONT)
        write.exception(60)


@in_both_modes
@pytest.mark.parametrize("submit, flags", [
    (submit_with_aio, 0), (submit_with_aio, os.O_APPEND),
    pytest.param(submit_with_io_uring, os.O_DIRECT, marks=requires_io_uring),
])
def test_write_whose_submission_waits_is_not_torn(
    shared_cluster, shared_directories, submit, flags
):
    remote_path = shared_directories[1] / "file"
    with block_submission(shared_cluster, shared_directories[0], submit, flags) as write:
        time.sleep(1)
        assert remote_path.read_bytes().count(b"b") == 0
    assert remote_path.read_bytes().count(b"b") == write.result() == 6 << 20


@requires_io_uring
@requires_async_dio
@pytest.mark.parametrize("is_vectored", [False, True])
def test_waiting_io_uring_write_whose_entry_is_reused_is_not_torn(
    shared_cluster, shared_directories, is_vectored
):
    buffer_count, writev_opcode = 1024, 2

    def submit_and_clear_entry(descriptor, buffer):
        opcode = system_calls._IORING_OP_WRITE
        if is_vectored:
            offsets = range(0, len(buffer), len(buffer) // buffer_count)
            opcode, buffer = writev_opcode, (ctypes.c_size_t * 2 * buffer_count)(
                *[(ctypes.addressof(buffer) + offset, 1) for offset in offsets])
        return issue_before_inspection(
            shared_cluster, descriptor, 0, 0, clear_entry, buffer, opcode)

    remote_path = shared_directories[1] / "file"
    directory = shared_directories[0]
    with block_submission(shared_cluster, directory, submit_and_clear_entry, 0) as write:
        time.sleep(1)
        assert remote_path.read_bytes().count(b"b") == 0
    expected_length = buffer_count if is_vectored else 6 << 20
    assert remote_path.read_bytes().count(b"b") == write.result() == expected_length


@pytest.mark.parametrize("options", ["hard", "hard,async_dio"])
def test_split_writes_of_many_threads_do_not_block_each_other(
    shared_cluster, shared_directories, options
):
    thread_count, buffer_count, pwritev_opcode = 600, 1024, 8
    byte = ctypes.create_string_buffer(b"b")
    buffers = (ctypes.c_size_t * 2 * buffer_count)(*[(ctypes.addressof(byte), 1)] * buffer_count)
    barrier = threading.Barrier(thread_count + 1, timeout=60)

    def write_buffers(index):
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            barrier.wait()
            barrier.wait()
            requests = [(buffers, index * buffer_count, 0)]
            return system_calls.run_aio(pwritev_opcode, descriptor, requests)

    (shared_directories[1] / "file").write_bytes(bytes(thread_count * buffer_count))
    with add_mount(shared_cluster, "-o", options) as (mount_point, pid), \
            ThreadPoolExecutor(thread_count) as executor:
        path = mount_point / shared_directories[0].name / "file"
        results = executor.map(write_buffers, range(thread_count))
        barrier.wait()
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(1, os.kill, [pid, signal.SIGCONT]).start()
        barrier.wait()
        assert list(results) == [[buffer_count]] * thread_count


@requires_async_dio
def test_adjacent_aio_writes_above_the_atomic_limit_are_refused(shared_cluster, shared_directories):
    length = 22 << 20
    buffer = ctypes.create_string_buffer(b"b" * length, length)
    with open_descriptor(shared_directories[0] / "file", CREATE_FLAGS) as descriptor:
        os.ftruncate(descriptor, 3 * length)
        pause_mount_briefly(shared_cluster)
        requests = [(buffer, index * length, 0) for index in range(3)]
        results = system_calls.run_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests)
        assert results == [-errno.EOPNOTSUPP] * 3
        assert os.fstat(descriptor).st_blocks == 0


def test_write_whose_submission_times_out_applies_nothing(shared_cluster, shared_directories):
    with mount_directory(shared_cluster, shared_directories[0], "hard,async_dio") as directory, \
            block_submission(shared_cluster, directory, submit_with_aio, 0) as write:
        log_path = shared_cluster.directory / "log" / f"{directory.parent.name}.log"
        wait_until(lambda: "has submitted only" in log_path.read_text(), 30)
    assert write.exception().errno == errno.EIO
    assert (shared_directories[1] / "file").read_bytes().count(b"b") == 0


@requires_io_uring
@pytest.mark.skipif(not system_calls.has_waiting_asynchronous_io(),
                    reason="the mount needs FUSE_ASYNC_DIO")
def test_split_io_uring_write_needs_o_direct(shared_directories):
    with open_descriptor(shared_directories[0] / "file", CREATE_FLAGS) as descriptor:
        with expect_errno(errno.EOPNOTSUPP):
            submit_with_io_uring(descriptor, ctypes.create_string_buffer(LENGTH))
        assert os.fstat(descriptor).st_size == 0
        assert submit_with_io_uring(descriptor, ctypes.create_string_buffer(1_044_480)) == 1_044_480
        assert system_calls.write_with_io_uring(descriptor, bytes(LENGTH), 0) == LENGTH


def test_repeated_call_with_the_same_arguments_is_written_again(shared_directories):
    buffer, expected = bytearray(LENGTH), b""
    with open_descriptor(shared_directories[0] / "file", CREATE_FLAGS) as descriptor:
        for _ in range(3):
            buffer[:] = os.urandom(LENGTH)
            expected += buffer
            assert os.write(descriptor, buffer) == LENGTH
    assert (shared_directories[1] / "file").read_bytes() == expected


def test_short_count_covers_exactly_the_applied_bytes(shared_directories):
    short_length = 3 << 20

    def write_beyond_size_limit(descriptor):
        resource.setrlimit(resource.RLIMIT_FSIZE, (short_length, short_length))
        assert os.write(descriptor, bytes(LENGTH)) == short_length

    def write_partly_unreadable_buffer(descriptor):
        buffer = mmap.mmap(-1, LENGTH)
        page = ctypes.byref(ctypes.c_char.from_buffer(buffer, short_length))
        assert ctypes.CDLL(None).mprotect(page, ctypes.c_size_t(mmap.PAGESIZE), 0) == 0
        assert os.write(descriptor, buffer) == short_length

    for write in (write_beyond_size_limit, write_partly_unreadable_buffer):
        with open_descriptor(shared_directories[0] / write.__name__, CREATE_FLAGS) as descriptor:
            join_processes(start_process(write, descriptor))
        assert (shared_directories[1] / write.__name__).stat().st_size == short_length


def test_write_on_slow_disks_outlasts_its_deadline_and_a_garbage_collection(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    data = os.urandom(20 << 20)
    for index in range(14):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 150)
    process = start_process((cluster.mounts[0] / "file").write_bytes, data)
    process.join(0.5)
    # It closes the segments of the parts that are stored so far.
    cluster.run_command("gc", "run")
    join_processes(process)
    assert (cluster.mounts[1] / "file").read_bytes() == data


def test_mount_can_be_killed_while_it_reads_a_buffer_that_maps_its_own_file(start_cluster):
    cluster = start_cluster(node_count=14)
    data = os.urandom(LENGTH)
    (cluster.mounts[0] / "source").write_bytes(data)
    (cluster.mounts[0] / "unread").write_bytes(data)

    def copy_through_mapping(mount_point, name, should_pause):
        mapping = mmap.mmap(os.open(mount_point / name, os.O_RDONLY), 0, mmap.MAP_PRIVATE)
        target = os.open(mount_point / "target", CREATE_FLAGS)
        if should_pause:
            cluster.pause_nodes(range(14))
        os.writev(target, [bytes(1 << 20), mapping])

    with add_mount(cluster, "-o", "hard") as (mount_point, pid):
        join_processes(start_process(copy_through_mapping, mount_point, "source", False))
        assert (cluster.mounts[0] / "target").read_bytes() == bytes(1 << 20) + data
        process = start_process(copy_through_mapping, mount_point, "unread", True)
        process.join(2)
        assert process.is_alive()
        kill_process(pid)
        process.join(60)
        cluster.resume_nodes(range(14))
        detach_unless_root(mount_point)
        cluster.run_command("mount", mount_point, "--pid-file", mount_point.with_suffix(".pid"))


@pytest.mark.parametrize("write", [os.pwrite, *ASYNCHRONOUS_WRITES])
def test_overwrite_that_fills_the_cluster_applies_nothing(start_cluster, write):
    cluster = start_cluster(
        node_count=14,
        settings={"storage.capacity_bytes": 14_000_000, "storage.journal_bytes": 4 << 20},
    )
    path, length = cluster.mounts[0] / "file", 8 << 20
    with open_descriptor(path, CREATE_FLAGS) as descriptor, pytest.raises(OSError) as caught:
        for value in range(100):
            assert write(descriptor, bytes([value]) * length, 0) == length
    assert caught.value.errno in (errno.ENOSPC, errno.EIO)
    assert path.read_bytes().count(value - 1) == length


def expect_false_short_count(condition):
    return pytest.mark.xfail(condition, raises=KnownIssue, strict=False,
                             reason="known issue false-short-count")


@pytest.mark.parametrize("signal_name, has_watchdog", [
    ("SIGTERM", True),
    pytest.param("SIGKILL", True, marks=expect_false_short_count(
        os.geteuid() != 0 or not system_calls.has_kernel_version(7, 2))),
    pytest.param("SIGKILL", False, marks=expect_false_short_count(True)),
])
def test_result_of_a_large_append_is_true_after_a_signal_to_the_mount(
    start_cluster, signal_name, has_watchdog
):
    cluster = start_cluster(node_count=14, mount_count=2)
    pid, length, results = cluster.get_pid(0, role="client"), 16 << 20, []

    def append_data():
        try:
            results.append(os.write(descriptor, bytes(length)))
        except OSError as error:
            results.append(error)

    def count_received_bytes():
        return int(Path(f"/proc/{pid}/io").read_text().split()[1])

    if not has_watchdog:
        for child_id in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            os.kill(int(child_id), signal.SIGKILL)
    descriptor = os.open(cluster.mounts[0] / "file", CREATE_FLAGS | os.O_APPEND)
    # SIGTERM follows the first request, and SIGKILL one that comes after the commit.
    signal_byte_count = count_received_bytes() + (1 << 19 if signal_name == "SIGTERM" else 5 << 20)
    thread = threading.Thread(target=append_data, daemon=True)
    thread.start()
    deadline = time.monotonic() + 60
    while not results and count_received_bytes() < signal_byte_count:
        assert time.monotonic() < deadline
    os.kill(pid, signal.Signals[signal_name])
    thread.join(60)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    [result], size = results, (cluster.mounts[1] / "file").stat().st_size
    if isinstance(result, OSError):
        assert size in ([0] if result.errno == errno.EIO else [0, length])
    else:
        assert size == length
        check_known_issue(result == length, f"write returned {result} of {length} stored bytes")

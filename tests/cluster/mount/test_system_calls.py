"""System calls other than read and write, and calls by path, while another mount changes a file."""

import contextlib
import ctypes
import errno
import mmap
import os
import shutil
import signal
import socket
import subprocess
import threading

import pytest

from history_checker import system_calls
from local_cluster import wait_until
from mount_support import (
    FORK_CONTEXT, expect_errno, join_processes, open_descriptor, start_process,
)

requires_io_uring = pytest.mark.skipif(
    not system_calls.is_io_uring_available(), reason="io_uring is unavailable"
)
ASYNCHRONOUS_WRITES = [
    system_calls.write_with_aio,
    pytest.param(system_calls.write_with_io_uring, marks=requires_io_uring),
]
WRITES_WITH_FLAGS = [system_calls.write_with_vector, system_calls.write_with_aio]
APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND
LIBC = ctypes.CDLL(None, use_errno=True)


@pytest.fixture
def paths(shared_directories):
    """An empty file, as a path on each of two mounts."""
    (shared_directories[0] / "file").touch()
    return [directory / "file" for directory in shared_directories]


@pytest.mark.parametrize("write", ASYNCHRONOUS_WRITES)
def test_refused_asynchronous_write_keeps_the_appends_of_another_mount(start_cluster, write):
    cluster = start_cluster(node_count=14, mount_count=2)
    first_path, second_path = (mount / "file" for mount in cluster.mounts)
    with open_descriptor(first_path, APPEND_FLAGS) as descriptor:
        os.write(descriptor, b"first")
        with open_descriptor(second_path, APPEND_FLAGS) as second_descriptor:
            os.write(second_descriptor, b" second")
        cluster.pause_nodes(range(11, 14))
        with expect_errno(errno.EIO):
            write(descriptor, b"refused", 0)
        assert second_path.read_bytes() == b"first second"

        # The program's own rollback sends the same request as the kernel's.
        with expect_errno(errno.EIO):
            os.write(descriptor, b"refused")
        os.ftruncate(descriptor, 5)
        assert second_path.read_bytes() == b"first"


def test_asynchronous_write_that_fails_in_the_kernel_truncates_nothing(paths):
    unmapped_buffer = (ctypes.c_char * 10).from_address(8)
    with open_descriptor(paths[0], os.O_WRONLY | os.O_TRUNC) as descriptor:
        paths[1].write_bytes(b"second")
        results = system_calls.run_aio(
            system_calls.IOCB_CMD_PWRITE, descriptor, [(unmapped_buffer, 0, 0)]
        )
    assert results == [-errno.EFAULT]
    assert paths[1].read_bytes() == b"second"


@pytest.mark.parametrize("write", ASYNCHRONOUS_WRITES)
def test_asynchronous_append_of_two_requests_is_stored_in_order(paths, write):
    records = [os.urandom((1 << 20) + 4096) for _ in range(10)]
    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
        for record in records:
            assert write(descriptor, record, 0) == len(record)
    assert paths[1].read_bytes() == b"".join(records)


@pytest.mark.parametrize("write", WRITES_WITH_FLAGS)
def test_rwf_append_follows_the_appends_of_another_mount(paths, write):
    with open_descriptor(paths[0], os.O_WRONLY) as first, \
            open_descriptor(paths[1], os.O_WRONLY) as second:
        for _ in range(5):
            write(first, b"a", 0, os.RWF_APPEND)
            write(second, b"b", 0, os.RWF_APPEND)
        # Without the flag, a write at the size that the kernel last saw is an overwrite.
        write(first, b"X", 5)
    assert paths[0].read_bytes() == b"ababaXabab"


@pytest.mark.skipif(not system_calls.has_kernel_version(6, 9), reason="needs Linux 6.9")
@pytest.mark.parametrize("write", WRITES_WITH_FLAGS)
def test_rwf_noappend_writes_at_its_offset(paths, write):
    with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
        os.write(descriptor, b"0123456789")
        write(descriptor, b"HH", 0, system_calls.RWF_NOAPPEND)
    assert paths[1].read_bytes() == b"HH23456789"


def test_aio_batch_is_refused_only_if_its_append_flags_differ(paths):
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        paths[1].write_bytes(b"0")
        writes = [(b"a", 0, os.RWF_APPEND), (b"b", 0, os.RWF_APPEND)]
        assert system_calls.submit_aio_writes(descriptor, writes) == [1, 1]
        writes.insert(0, (b"c", 0, 0))
        assert system_calls.submit_aio_writes(descriptor, writes) == [-errno.EOPNOTSUPP] * 3
    assert paths[1].read_bytes() == b"0ab"


@pytest.mark.parametrize("write", WRITES_WITH_FLAGS)
def test_rwf_append_covers_every_request_of_a_large_write(paths, write):
    data = os.urandom((2 << 20) + 100)
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        paths[1].write_bytes(b"second")
        assert write(descriptor, data, 0, os.RWF_APPEND) == len(data)
    assert paths[1].read_bytes() == b"second" + data


def test_overwrite_in_flight_does_not_take_the_flags_of_the_next_call(shared_cluster, paths):
    paths[1].write_bytes(b"....")
    mount_pid = shared_cluster.get_pid(0, role="client")
    requests = [(ctypes.create_string_buffer(b"XX", 2), 1, 0)]
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        os.kill(mount_pid, signal.SIGSTOP)
        threading.Timer(0.2, os.kill, [mount_pid, signal.SIGCONT]).start()
        with system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests):
            system_calls.write_with_vector(descriptor, b"YY", 0, os.RWF_APPEND)
    assert paths[1].read_bytes() == b".XX.YY"


def test_asynchronous_write_finishes_while_its_thread_keeps_running(paths):
    paths[1].write_bytes(b"old")
    requests = [(ctypes.create_string_buffer(b"new", 3), 0, 0)]
    observer = start_process(wait_until, lambda: paths[1].read_bytes() == b"new")
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor, \
            system_calls.start_aio(system_calls.IOCB_CMD_PWRITE, descriptor, requests):
        while observer.is_alive():
            pass
    join_processes(observer)


@pytest.mark.parametrize("read", [system_calls.read_with_sendfile, system_calls.read_with_splice])
def test_splicing_read_is_current_or_refused(paths, read):
    paths[1].write_bytes(b"...")
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor, \
            open_descriptor(paths[1], os.O_WRONLY) as second_descriptor:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
        for data in (b"old", b"new"):
            os.pwrite(second_descriptor, data, 0)
            try:
                assert read(descriptor, 3, 0) == data
            except OSError as error:
                assert error.errno == errno.EINVAL
            with system_calls.add_status_flags(descriptor, os.O_DIRECT):
                assert read(descriptor, 3, 0) == data


def test_copy_file_range_between_two_mounts_is_current_or_refused(paths):
    paths[1].write_bytes(b"...")
    target_path = paths[1].with_name("target")
    with open_descriptor(paths[0], os.O_RDONLY) as source, \
            open_descriptor(paths[1], os.O_WRONLY) as second_descriptor, \
            open_descriptor(target_path, os.O_WRONLY | os.O_CREAT) as target:
        for data in (b"old", b"new"):
            os.pwrite(second_descriptor, data, 0)
            try:
                assert os.copy_file_range(source, target, 3, 0, 0) == 3
                assert target_path.read_bytes() == data
            except OSError as error:
                assert error.errno == errno.EINVAL
    subprocess.run(["cp", paths[0], target_path], check=True)
    assert target_path.read_bytes() == b"new"


def test_sendfile_to_a_socket_succeeds_as_web_servers_require(paths):
    sender, receiver = socket.socketpair()
    with sender, receiver:
        for data in (b"old", b"new"):
            paths[1].write_bytes(data)
            with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
                assert os.sendfile(sender.fileno(), descriptor, 0, 3) == 3
            assert receiver.recv(9) == data


def test_copy_that_tries_sendfile_first_succeeds(paths, tmp_path):
    data = os.urandom(300_000)
    paths[0].write_bytes(data)
    assert shutil.copyfile(paths[1], tmp_path / "copy").read_bytes() == data


@pytest.mark.parametrize("read", [
    system_calls.read_with_aio,
    pytest.param(system_calls.read_with_io_uring, marks=requires_io_uring),
])
def test_asynchronous_read_ends_at_the_size_that_another_mount_wrote(paths, read):
    paths[1].write_bytes(b"x")
    data = os.urandom(300_000)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        paths[1].write_bytes(data)
        assert read(descriptor, 4 << 20, 0) == data


def test_copy_file_range_after_fstat_has_the_writes_of_another_mount(paths):
    paths[1].write_bytes(b"old")
    target_path = paths[0].with_name("target")
    with open_descriptor(paths[0], os.O_RDONLY) as source, \
            open_descriptor(target_path, os.O_WRONLY | os.O_CREAT) as target:
        assert os.copy_file_range(source, target, 100, 0, 0) == 3
        paths[1].write_bytes(b"new and longer")
        os.fstat(source)
        assert os.copy_file_range(source, target, 100, 0, 0) == 14
    assert target_path.read_bytes() == b"new and longer"


@pytest.mark.skipif(not system_calls.has_kernel_version(6, 6), reason="needs Linux 6.6")
def test_pages_of_a_mapping_survive_a_short_outage_and_a_loss_stays_reported(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    first_path, second_path = (mount / "file" for mount in cluster.mounts)
    data = os.urandom(16 << 20)
    with open_descriptor(first_path, os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, len(data))
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[:] = data
            cluster.pause_nodes(range(11, 14))
            mapping[:1] = data[:1]
            process = start_process(mapping.flush)
            process.join(3)
            cluster.resume_nodes(range(11, 14))
            join_processes(process)
            assert second_path.read_bytes() == data

            mapping[:4] = b"lost"
            second_path.unlink()
            for _ in range(2):
                with expect_errno(errno.ESTALE):
                    mapping.flush()


@pytest.mark.parametrize("call", [
    lambda path: os.chmod(path, 0o600),
    os.utime,
    lambda path: os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)),
], ids=["chmod", "utime", "open"])
def test_call_by_path_succeeds_while_another_mount_replaces_the_file(paths, call):
    should_stop = FORK_CONTEXT.Event()

    def replace_repeatedly(source_path):
        while not should_stop.is_set():
            os.mknod(source_path)
            source_path.rename(paths[1])

    first_inode = paths[0].stat().st_ino
    processes = [start_process(replace_repeatedly, paths[1].with_name(name)) for name in "ab"]
    with contextlib.ExitStack() as stack:
        stack.callback(join_processes, *processes)
        stack.callback(should_stop.set)
        wait_until(lambda: paths[0].stat().st_ino != first_inode)
        for _ in range(200):
            call(paths[0])


def test_seekdir_to_an_earlier_page_skips_no_entry_after_removals(shared_directories):
    first_directory, second_directory = shared_directories
    names = [f"{index:04}" for index in range(1500)]
    for name in names:
        os.mknod(first_directory / name)
    LIBC.opendir.restype = LIBC.readdir.restype = ctypes.c_void_p
    LIBC.telldir.restype = ctypes.c_long
    stream = ctypes.c_void_p(LIBC.opendir(bytes(first_directory)))

    def read_names():
        name_offset = 19
        entries = iter(lambda: LIBC.readdir(stream), None)
        return (ctypes.string_at(entry + name_offset).decode() for entry in entries)

    try:
        assert names[99] in read_names()
        position = ctypes.c_long(LIBC.telldir(stream))
        assert list(read_names()) == names[100:]
        for name in names[:10]:
            (second_directory / name).unlink()
        LIBC.seekdir(stream, position)
        assert list(read_names()) == names[100:]
    finally:
        LIBC.closedir(stream)

"""The dirty pages of shared mappings, beside signals, exits, timeouts, truncations and locks."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import threading
import time
from pathlib import Path

import pytest

from history_checker import system_calls
from local_cluster import wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, join_processes, open_descriptor, start_process,
)

pytestmark = pytest.mark.skipif(
    not system_calls.has_kernel_version(6, 6), reason="MAP_SHARED needs Linux 6.6"
)
PAUSED_NODES = range(11, 14)
SYNC_FILE_RANGE_WRITE = 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def test_hard_mount_keeps_pages_whose_writeback_a_dying_process_started(start_cluster):
    cluster = start_cluster(node_count=14)
    barrier = FORK_CONTEXT.Barrier(3, timeout=60)

    def store_to_mapping(path, should_synchronize):
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
        assert mapping[:] == b"old"
        barrier.wait()
        barrier.wait()
        mapping[:] = b"new"
        if should_synchronize:
            mapping.flush()
        os._exit(0)

    with add_mount(cluster, "-o", "hard") as (mount_point, _):
        for name in ("killed", "exited"):
            (mount_point / name).write_bytes(b"old")
        killed_process = start_process(store_to_mapping, mount_point / "killed", True)
        exited_process = start_process(store_to_mapping, mount_point / "exited", False)
        barrier.wait()
        cluster.pause_nodes(PAUSED_NODES)
        barrier.wait()
        time.sleep(3)
        killed_process.terminate()
        # The other requests of an exiting process end after 10 s.
        time.sleep(10)
        cluster.resume_nodes(PAUSED_NODES)
        killed_process.join(60)
        join_processes(exited_process)
        for name in ("killed", "exited"):
            assert (mount_point / name).read_bytes() == b"new", name


def test_page_write_is_attempted_just_after_another_request_timed_out(start_cluster):
    # The page stays cached, and so accepts a store, only during the watch's lease.
    cluster = start_cluster(node_count=14, settings={"client.operation_timeout_ms": 4000,
                                                     "metadata.watch_timeout_ms": 20_000})
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"old")
    barrier = FORK_CONTEXT.Barrier(2, timeout=60)

    def fail_fstat_and_end_outage(descriptor):
        with expect_errno(errno.EIO):
            os.fstat(descriptor)
        barrier.wait()
        time.sleep(0.2)
        cluster.resume_nodes(range(14))

    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        assert mapping[:] == b"old"
        cluster.pause_nodes(range(14))
        time.sleep(1)
        mapping[:] = b"new"
        process = start_process(fail_fstat_and_end_outage, descriptor)
        barrier.wait()
        mapping.flush()
        join_processes(process)
    assert path.read_bytes() == b"new"


def test_mount_can_be_killed_while_a_notification_waits_for_a_page_write(start_cluster):
    cluster = start_cluster(node_count=14, settings={"metadata.watch_timeout_ms": 20_000})
    local = cluster.mounts[0] / "file"
    threads_path = Path(f"/proc/{cluster.get_pid(0, 'client')}/task")

    def store_and_lock():
        mapping = mmap.mmap(descriptor := os.open(local, os.O_RDWR), 0)
        # With this lease, a lock call writes the pages by a notification instead of an open.
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        mapping[:] = b"new"
        cluster.pause_nodes(PAUSED_NODES)
        threading.Thread(target=fcntl.flock, args=(descriptor, fcntl.LOCK_EX), daemon=True).start()
        wait_until(lambda: any("folio" in path.read_text()
                               for path in threads_path.glob("*/wchan")))
        cluster.kill_mount(0)

    local.write_bytes(b"old")
    join_processes(start_process(store_and_lock))
    cluster.resume_nodes(PAUSED_NODES)


def test_page_writes_are_not_applied_after_a_truncating_open(shared_directories):
    length = 1 << 20
    for index in range(60):
        first_path, second_path = (directory / str(index) for directory in shared_directories)
        with open_descriptor(first_path, os.O_RDWR | os.O_CREAT) as descriptor:
            os.ftruncate(descriptor, length)
            with mmap.mmap(descriptor, length) as mapping:
                mapping.write(b"o" * length)
                assert ctypes.CDLL(None).sync_file_range(
                    descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE
                ) == 0
                first_path.write_bytes(b"new")
        assert second_path.read_bytes()[:10] == b"new"


@contextlib.contextmanager
def map_file(path):
    with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        yield descriptor, mapping


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_mappings_of_two_mounts_are_coherent_under_a_lock(shared_directories, lock):
    paths = [directory / "counter" for directory in shared_directories]
    paths[0].write_bytes(bytes(mmap.PAGESIZE))

    def increment_counter(path):
        with map_file(path) as (descriptor, mapping):
            for _ in range(50):
                lock(descriptor, fcntl.LOCK_EX)
                mapping[0] += 1
                lock(descriptor, fcntl.LOCK_UN)

    join_processes(*[start_process(increment_counter, path) for path in paths * 2])
    assert paths[0].read_bytes()[0] == 200


def test_page_write_keeps_the_record_that_another_mount_has_locked(shared_directories):
    paths = [directory / "table" for directory in shared_directories]
    paths[0].write_bytes(bytes(mmap.PAGESIZE))

    def increment_record(path, offset):
        with map_file(path) as (descriptor, mapping):
            for _ in range(100):
                fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
                mapping[offset] += 1
                mapping.flush()
                fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, offset)

    join_processes(*[start_process(increment_record, paths[i % 2], i) for i in range(4)])
    assert list(paths[0].read_bytes()[:5]) == [100, 100, 100, 100, 0]


def test_record_that_is_stored_under_a_lock_file_is_not_torn(shared_directories):
    first_path, second_path = (directory / "file" for directory in shared_directories)
    first_path.write_bytes(b"..")
    with map_file(first_path) as (_, mapping), open_descriptor(second_path, os.O_RDWR) as second, \
            open(first_path.with_name("lock"), "w") as lock:
        mapping[:] = b"a1"
        os.pwrite(second, b"a1", 0)
        mapping.flush()
        assert mapping[:] == b"a1"
        os.pwrite(second, b"b2", 0)
        fcntl.flock(lock, fcntl.LOCK_EX)
        mapping[:] = b"a3"
        mapping.flush()
    assert second_path.read_bytes() == b"a3"


def test_open_and_stat_keep_the_pages_of_a_writable_mapping(shared_directories):
    path = shared_directories[0] / "file"
    path.write_bytes(b".")

    def keeps_page(mapping):
        mapping[:] = b"a"
        mapping.flush()
        path.stat()
        path.open().close()
        address, residency = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), ctypes.c_ubyte()
        assert ctypes.CDLL(None).mincore(
            ctypes.c_void_p(address), ctypes.c_size_t(1), ctypes.byref(residency)
        ) == 0
        return residency.value & 1

    with map_file(path) as (_, mapping):
        # A change of leader drops the pages too.
        assert any(keeps_page(mapping) for _ in range(20))


def test_store_keeps_an_append_to_its_page(shared_directories):
    first_path, second_path = (directory / "file" for directory in shared_directories)
    first_path.write_bytes(b"..")
    with map_file(first_path) as (descriptor, mapping), open(second_path, "ab", 0) as second:
        mapping[:1] = b"a"
        second.write(b"b")
        os.fstat(descriptor)
        mapping.flush()
    assert second_path.read_bytes() == b"a.b"


def test_page_write_after_a_punched_hole_keeps_the_record_of_another_mount(shared_directories):
    first_path, second_path = (directory / "file" for directory in shared_directories)
    first_path.write_bytes(b"...")
    with map_file(first_path) as (first, mapping), open_descriptor(second_path, os.O_RDWR) as other:
        fcntl.lockf(first, fcntl.LOCK_EX, 2)
        assert mapping[:] == b"..."
        assert ctypes.CDLL(None).fallocate(
            first, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, ctypes.c_long(1), ctypes.c_long(1)
        ) == 0
        mapping[:1] = b"a"
        os.pwrite(other, b"b", 2)
        mapping.flush()
    assert second_path.read_bytes() == b"a\0b"


def test_store_fails_after_the_loss_of_a_lock_on_another_file(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    first_mount, second_mount = cluster.mounts
    (first_mount / "data").write_bytes(b"...")
    mount_pid = cluster.get_pid(0, role="client")
    with map_file(first_mount / "data") as (_, mapping), \
            open_descriptor(first_mount / "lock", os.O_RDONLY | os.O_CREAT) as first_lock, \
            open_descriptor(second_mount / "lock", os.O_RDONLY) as second_lock:
        fcntl.flock(first_lock, fcntl.LOCK_EX)
        os.kill(mount_pid, signal.SIGSTOP)
        try:
            fcntl.flock(second_lock, fcntl.LOCK_EX)
            (second_mount / "data").write_bytes(b"new")
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        mapping[:] = b"old"
        with expect_errno(errno.EIO):
            mapping.flush()
    assert (second_mount / "data").read_bytes() == b"new"


def test_unlock_writes_many_dirty_pages_within_the_operation_timeout(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    data = os.urandom(4 << 20)
    (cluster.mounts[0] / "file").write_bytes(bytes(len(data)))
    with map_file(cluster.mounts[0] / "file") as (descriptor, mapping):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        # One commit per page would take over 20 s.
        for index in range(14):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 10)
        mapping[:] = data
        start_time = time.monotonic()
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        assert time.monotonic() - start_time < 10
        assert (cluster.mounts[1] / "file").read_bytes() == data


def test_fstat_after_a_remote_write_to_a_dirty_mapping_meets_the_operation_timeout(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    first_path, second_path = (mount / "file" for mount in cluster.mounts)
    data = os.urandom(4 << 20)
    first_path.write_bytes(bytes(len(data)))
    with map_file(first_path) as (descriptor, mapping), open(second_path, "ab", 0) as second:
        # One commit per page would take over 20 s.
        for index in range(14):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 10)
        mapping[:] = data
        second.write(b"appended")
        start_time = time.monotonic()
        os.fstat(descriptor)
        assert time.monotonic() - start_time < 10
    assert second_path.read_bytes() == data + b"appended"


def test_each_of_many_concurrent_unlocks_waits_for_its_pages(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    process_count = 40
    barrier = FORK_CONTEXT.Barrier(process_count + 1, timeout=60)

    def store_under_lock(name):
        (cluster.mounts[0] / name).write_bytes(b"old")
        with map_file(cluster.mounts[0] / name) as (descriptor, mapping):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            mapping[:] = b"new"
            barrier.wait()
            barrier.wait()
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            assert (cluster.mounts[1] / name).read_bytes() == b"new"

    processes = [start_process(store_under_lock, str(index)) for index in range(process_count)]
    barrier.wait()
    cluster.pause_nodes(PAUSED_NODES)
    barrier.wait()
    time.sleep(4)
    cluster.resume_nodes(PAUSED_NODES)
    join_processes(*processes)

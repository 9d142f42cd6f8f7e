"""flock and fcntl locks between mounts."""

import errno
import fcntl
import os
import signal
import struct
import threading
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, join_processes, open_descriptor, start_process,
)

FLOCK_FORMAT = "hhqqi"


@pytest.fixture
def paths(shared_directories):
    (shared_directories[0] / "file").write_bytes(b"0")
    return [directory / "file" for directory in shared_directories]


def try_flock(descriptor, operation=fcntl.LOCK_EX):
    try:
        fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def find_conflict(descriptor, start, length):
    """Return (type, start, length) of a lock that prevents an exclusive one, or None."""
    query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, start, length, 0)
    lock_type, _, start, length, _ = struct.unpack(
        FLOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_GETLK, query))
    return None if lock_type == fcntl.F_UNLCK else (lock_type, start, length)


def test_flock_excludes_another_mount_until_close(paths):
    with open_descriptor(paths[1], os.O_RDWR) as second:
        with open_descriptor(paths[0], os.O_RDWR) as first:
            assert try_flock(first, fcntl.LOCK_SH) and try_flock(second, fcntl.LOCK_SH)
            assert not try_flock(second)
            fcntl.flock(second, fcntl.LOCK_UN)
            assert try_flock(first)
            assert not try_flock(second, fcntl.LOCK_SH)
        fcntl.flock(second, fcntl.LOCK_EX)


def test_fcntl_locks_cover_ranges_and_end_with_any_close(paths):
    with open_descriptor(paths[0], os.O_RDWR) as first, \
            open_descriptor(paths[1], os.O_RDWR) as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 100, 100)
        fcntl.lockf(first, fcntl.LOCK_UN, 20, 140)
        assert find_conflict(second, 150, 0) == (fcntl.F_WRLCK, 160, 40)
        assert find_conflict(second, 140, 20) is None
        assert try_flock(second)
        with expect_errno(errno.EAGAIN):
            fcntl.lockf(second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 199)
        os.close(os.dup(first))
        assert find_conflict(second, 0, 0) is None


def test_open_file_description_lock_ends_with_the_last_close(paths):
    with open_descriptor(paths[1], os.O_RDWR) as second:
        with open_descriptor(paths[0], os.O_RDWR) as first:
            lock = struct.pack(FLOCK_FORMAT, fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
            fcntl.fcntl(first, fcntl.F_OFD_SETLK, lock)
            os.close(os.dup(first))
            assert find_conflict(second, 0, 0) == (fcntl.F_RDLCK, 0, 0)
        fcntl.lockf(second, fcntl.LOCK_EX)


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
def test_counter_under_a_blocking_lock_loses_no_increment(paths, lock_function):
    def increment_counter(path):
        with open_descriptor(path, os.O_RDWR) as descriptor:
            for _ in range(25):
                lock_function(descriptor, fcntl.LOCK_EX)
                os.pwrite(descriptor, b"%d" % (int(os.pread(descriptor, 10, 0)) + 1), 0)
                lock_function(descriptor, fcntl.LOCK_UN)

    join_processes(*(start_process(increment_counter, path) for path in paths * 2))
    assert paths[0].read_bytes() == b"100"


def test_signal_interrupts_the_wait_for_a_lock(paths):
    def wait_with_alarm():
        def raise_timeout(*_):
            raise TimeoutError

        signal.signal(signal.SIGALRM, raise_timeout)
        with open_descriptor(paths[1], os.O_RDWR) as descriptor, pytest.raises(TimeoutError):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            fcntl.flock(descriptor, fcntl.LOCK_EX)

    with open_descriptor(paths[0], os.O_RDWR) as holder:
        assert try_flock(holder)
        join_processes(start_process(wait_with_alarm))


def test_lock_of_a_killed_process_is_released(paths):
    is_locked = FORK_CONTEXT.Event()

    def hold_lock():
        fcntl.lockf(os.open(paths[0], os.O_RDWR), fcntl.LOCK_EX)
        is_locked.set()
        signal.pause()

    holder = start_process(hold_lock)
    assert is_locked.wait(30)
    holder.kill()
    holder.join()
    with open_descriptor(paths[1], os.O_RDWR) as descriptor:
        assert find_conflict(descriptor, 0, 0) is None


def test_paused_mount_loses_its_lock_and_cannot_write_under_it(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2,
                            settings={"metadata.lock_timeout_ms": 2000})
    paths = [mount / "file" for mount in cluster.mounts]
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as first, \
            open_descriptor(paths[1], os.O_RDWR) as second:
        assert try_flock(first)
        os.kill(cluster.get_pid(0, role="client"), signal.SIGSTOP)
        try:
            wait_until(lambda: try_flock(second), description="the lock to expire")
        finally:
            os.kill(cluster.get_pid(0, role="client"), signal.SIGCONT)
        os.write(second, b"second")
        with expect_errno(errno.EIO):
            os.write(first, b"first")
        assert paths[1].read_bytes() == b"second"
        fcntl.flock(first, fcntl.LOCK_UN)
        os.write(first, b"first")


def test_sigterm_to_the_mount_gives_a_waiter_enotconn(shared_cluster, paths):
    is_open = FORK_CONTEXT.RawValue("b")

    def wait_for_lock(path):
        descriptor = os.open(path, os.O_RDWR)
        is_open.value = True
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        except OSError as error:
            os._exit(errno.ENOTCONN if error.errno == errno.ENOTCONN else 1)

    with open_descriptor(paths[1], os.O_RDWR) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with add_mount(shared_cluster) as (mount_point, _):
            path = mount_point / paths[0].parent.name / "file"
            process = start_process(wait_for_lock, path)
            status_path = Path(f"/proc/{process.pid}/status")
            wait_until(lambda: is_open.value and "\nState:\tS" in status_path.read_text())
            # The mount receives its requests in order.
            path.stat()
        process.join(60)
    assert process.exitcode == errno.ENOTCONN


@pytest.mark.parametrize("size", [0, 200])
def test_lock_of_a_write_only_descriptor_is_relative_to_the_current_size(paths, size):
    paths[0].write_bytes(bytes(100))
    with open_descriptor(paths[0], os.O_WRONLY) as first, \
            open_descriptor(paths[1], os.O_WRONLY) as second:
        os.ftruncate(second, size)
        fcntl.lockf(first, fcntl.LOCK_EX, -10, 30, os.SEEK_END)
        query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        conflict = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(second, fcntl.F_GETLK, query))
        assert conflict[2:4] == (size + 20, 10)
        fcntl.lockf(first, fcntl.LOCK_UN, -10, 30, os.SEEK_END)
        fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_unlock_of_a_write_only_descriptor_is_relative_to_the_current_size(paths):
    with open_descriptor(paths[0], os.O_WRONLY) as first, \
            open_descriptor(paths[1], os.O_WRONLY) as second:
        fcntl.lockf(first, fcntl.LOCK_EX)
        os.ftruncate(second, 100)
        fcntl.lockf(first, fcntl.LOCK_UN, 0, 0, os.SEEK_END)
        query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        length = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(second, fcntl.F_GETLK, query))[3]
    assert length == 100


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue unlock-at-old-size")
def test_unlock_during_an_outage_is_relative_to_the_current_size(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1])
    with open_descriptor(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT) as first, \
            open_descriptor(cluster.mounts[1] / "log", os.O_WRONLY) as second:
        os.ftruncate(first, 1)
        fcntl.lockf(first, fcntl.LOCK_EX)
        os.ftruncate(second, 100)
        cluster.pause_nodes(range(14))
        resumption = threading.Timer(2, cluster.resume_nodes, [range(14)])
        resumption.start()
        fcntl.lockf(first, fcntl.LOCK_UN, 0, 0, os.SEEK_END)
        resumption.join()
        query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        length = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(second, fcntl.F_GETLK, query))[3]
    assert length in (1, 100)
    check_known_issue(length == 100, "the unlock began at the size of the grant")


def test_unlock_relative_to_the_end_is_completed_after_an_outage(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1])
    with open_descriptor(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT) as first, \
            open_descriptor(cluster.mounts[1] / "log", os.O_WRONLY) as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 0, 0, os.SEEK_END)
        cluster.pause_nodes(range(14))
        try:
            with expect_errno(errno.ETIMEDOUT):
                fcntl.lockf(first, fcntl.LOCK_UN, 0, 0, os.SEEK_END)
        finally:
            cluster.resume_nodes(range(14))
        query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        wait_until(lambda: struct.unpack(
            FLOCK_FORMAT, fcntl.fcntl(second, fcntl.F_GETLK, query))[0] == fcntl.F_UNLCK)

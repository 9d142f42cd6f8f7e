"""Calls that the kernel answers without a request, after another client has changed the file."""

import contextlib
import errno
import fcntl
import mmap
import os
import re
import signal
import subprocess
import sys
import termios
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from conftest import run_cluster
from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from library_support import run_python_program
from local_cluster import has_active_thread, wait_until
from mount_support import (
    add_mount, join_processes, open_descriptor, pause_mount, run_as_user, start_process,
)
from mount_variants import repeat_in_background
from test_mappings_beside_calls import delay_change
from test_monitoring import list_metrics_addresses
from test_page_writes import map_file

# The renewal interval of 5 s, and the search for a new leader.
MAX_UPDATE_SECONDS = 10
PARTITION_MASK = 4095
LONG_TIMEOUT_SETTINGS = {
    "metadata.watch_timeout_ms": 20_000, "client.write_timeout_ms": 30_000,
    "client.operation_timeout_ms": 30_000,
    "experiment.leader_balancing": False, "experiment.replica_balancing": False,
    "replication.election_timeout_ms": 3000, "replication.slow_leader_threshold_ms": 0,
    "replication.takeover_timeout_ms": 0,
}


@pytest.fixture
def three_mounts(start_cluster):
    """Yield a file's local, remote and watched path, and the process id of the last one's mount.

    A pause of that mount delays a remote write for 1.5 s, and a local change for 20 s.
    """
    cluster = start_cluster(node_count=14, mount_count=2, settings=LONG_TIMEOUT_SETTINGS)
    config, count = re.subn(r"(write_timeout_ms *= *)[\d_]+", r"\g<1>2000",
                            cluster.config_path.read_text())
    assert count == 1
    (config_path := cluster.directory / "remote.toml").write_text(config)
    with add_mount(cluster, "--config", config_path) as (remote_root, _):
        roots = (cluster.mounts[0], remote_root, cluster.mounts[1])
        yield *(root / "file" for root in roots), cluster.get_pid(1, "client")


@pytest.fixture(scope="module")
def shared_cluster():
    """No reader times out and no leader changes in this cluster, even on a loaded machine."""
    with run_cluster(node_count=14, mount_count=2, settings=LONG_TIMEOUT_SETTINGS) as cluster:
        yield cluster


def count_copied_bytes(descriptor):
    return os.copy_file_range(descriptor, descriptor, 100, 0, 1000)


def count_readable_bytes(descriptor):
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)


def count_aio_bytes(descriptor):
    return len(system_calls.read_with_aio(descriptor, 100, 0))


def read_with_sendfile(descriptor):
    """Return None if the mount refuses the call."""
    try:
        return system_calls.read_with_sendfile(descriptor, 3, 0)
    except OSError as error:
        assert error.errno == errno.EINVAL


@pytest.mark.parametrize("count_bytes", [count_copied_bytes, count_readable_bytes, count_aio_bytes])
def test_idle_descriptor_sees_the_append_of_another_mount(shared_directories, count_bytes):
    flags = os.O_RDWR | os.O_CREAT | os.O_DIRECT
    with open_descriptor(shared_directories[0] / "file", flags) as descriptor:
        (shared_directories[1] / "file").write_bytes(b"data")
        assert count_bytes(descriptor) == 4


def test_size_is_current_after_each_change(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    with open_descriptor(remote, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer, \
            open_descriptor(local, os.O_RDONLY) as reader:
        for size in range(1, 30):
            os.write(writer, b"x")
            assert count_readable_bytes(reader) == size
        os.posix_fallocate(writer, 0, 5000)
        assert count_readable_bytes(reader) == 5000
        os.ftruncate(writer, 7)
        assert count_readable_bytes(reader) == 7


def test_reopened_file_is_watched(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    with open_descriptor(remote, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer, \
            ThreadPoolExecutor(1) as executor:
        for size in range(2, 60, 2):
            concurrent_write = executor.submit(os.write, writer, b"x")
            os.close(os.open(local, os.O_RDONLY))
            with open_descriptor(local, os.O_RDONLY) as reader:
                concurrent_write.result(60)
                assert count_readable_bytes(reader) == size - 1
                os.write(writer, b"x")
                assert count_readable_bytes(reader) == size


def test_size_includes_the_concurrent_appends_of_both_mounts(shared_directories):
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as executor:
        writers, readers = (
            [stack.enter_context(open_descriptor(directory / "file", flags))
             for directory in shared_directories]
            for flags in (os.O_WRONLY | os.O_CREAT | os.O_APPEND, os.O_RDONLY)
        )
        for size in range(2, 60, 2):
            list(executor.map(os.write, writers, [b"a", b"b"], timeout=60))
            assert [count_readable_bytes(reader) for reader in readers] == [size, size]


def test_size_is_current_after_an_open_during_an_append(shared_directories):
    with ThreadPoolExecutor(1) as executor:
        for index in range(10):
            local, remote = (directory / str(index) for directory in shared_directories)
            with open(local, "ab", 0) as appender:
                remote.write_bytes(b"r")
                start_time = time.monotonic()
                append = executor.submit(appender.write, bytes(4_000_000))
                time.sleep(index * 0.001)
                with open_descriptor(local, os.O_RDONLY) as reader:
                    size = append.result(60) + 1
                    # An append of over 1 s does not wait for the update.
                    assert count_readable_bytes(reader) == size or time.monotonic() > start_time + 1
                    wait_until(lambda: count_readable_bytes(reader) == size)


def test_size_is_current_after_competing_creations(shared_directories):
    def open_and_append(path):
        start_time = time.monotonic()
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND)
        open_durations.append(time.monotonic() - start_time)
        os.write(descriptor, b"x")
        os.lseek(descriptor, 0, os.SEEK_SET)
        return descriptor

    open_durations = []
    with ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as stack:
        for index in range(20):
            paths = [directory / str(index) for directory in shared_directories]
            descriptors = list(executor.map(open_and_append, paths, timeout=60))
            for descriptor in descriptors:
                stack.callback(os.close, descriptor)
            assert list(map(count_readable_bytes, descriptors)) == [2, 2]
    # A creation that waits for its own reply ends at the registration timeout of 2 s.
    assert sum(duration >= 2 for duration in open_durations) < 10


def test_append_follows_an_aio_write_that_overlapped_a_truncation(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    with open_descriptor(local, os.O_RDWR | os.O_CREAT | os.O_DIRECT) as descriptor, \
            open_descriptor(remote, os.O_WRONLY) as truncator, ThreadPoolExecutor(1) as executor:
        append_count = 0
        for _ in range(40):
            os.ftruncate(descriptor, 1_000_000)
            truncation = executor.submit(os.ftruncate, truncator, 1)
            system_calls.write_with_aio(descriptor, b"w" * 900_000, 2)
            truncation.result(60)
            size = remote.stat().st_size
            try:
                system_calls.write_with_aio(descriptor, b"a", 0, os.RWF_APPEND)
            except OSError as error:
                assert error.errno == errno.EOPNOTSUPP
                continue
            assert remote.stat().st_size == size + 1
            append_count += 1
    assert append_count > 0


def test_concurrent_truncations_do_not_wait_for_each_other(shared_directories):
    with open_descriptor(shared_directories[0] / "file", os.O_RDWR | os.O_CREAT) as first, \
            open_descriptor(shared_directories[1] / "file", os.O_RDWR) as second, \
            ThreadPoolExecutor(2) as executor:
        for size in range(1, 10):
            # A cycle of waits would last for metadata.watch_timeout_ms.
            list(executor.map(os.ftruncate, [first, second], [size, size + 100], timeout=19))


def test_size_is_current_after_concurrent_allocations(shared_directories):
    with open_descriptor(shared_directories[0] / "file", os.O_RDWR | os.O_CREAT) as first, \
            open_descriptor(shared_directories[1] / "file", os.O_RDWR) as second, \
            ThreadPoolExecutor(2) as executor:
        for size in range(2, 20, 2):
            list(executor.map(os.posix_fallocate, [first, second], [0, 0], [size - 1, size],
                              timeout=60))
            assert [count_readable_bytes(first), count_readable_bytes(second)] == [size, size]


def test_size_is_not_too_small_during_a_concurrent_truncation(shared_directories):
    def truncate_and_read_size(descriptor, size, other_descriptor):
        os.ftruncate(descriptor, size)
        return count_readable_bytes(other_descriptor)

    with open_descriptor(shared_directories[0] / "file", os.O_RDWR | os.O_CREAT) as first, \
            open_descriptor(shared_directories[1] / "file", os.O_RDWR) as second, \
            ThreadPoolExecutor(2) as executor:
        for index in range(1, 10):
            sizes = [index, index + 100]
            results = executor.map(truncate_and_read_size, [first, second], sizes, [second, first],
                                   timeout=60)
            assert min(results) >= index
            size = (shared_directories[1] / "file").stat().st_size
            wait_until(lambda: count_readable_bytes(first) == size, MAX_UPDATE_SECONDS)


def test_size_is_current_after_a_truncation_beside_a_write(shared_directories):
    with open_descriptor(shared_directories[0] / "file", os.O_RDWR | os.O_CREAT) as writer, \
            open_descriptor(shared_directories[1] / "file", os.O_WRONLY) as truncator, \
            ThreadPoolExecutor(1) as executor:
        for index in range(40):
            write = executor.submit(os.pwrite, writer, b"x", 100 + index)
            time.sleep(index % 10 * 0.0005)
            os.ftruncate(truncator, index)
            write.result(60)
            assert count_readable_bytes(writer) == os.fstat(truncator).st_size


def test_truncating_open_of_the_library_updates_the_size(shared_cluster, shared_directories):
    program = "import sys, quorumfs; quorumfs.FileSystem().open(sys.argv[1], 'wb').close()"
    path = shared_directories[0] / "file"
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        # A new directory is in another partition than its parent, and so than the file's inode.
        for name in ("renamed", "first/file", "second/file"):
            (shared_directories[0] / name).parent.mkdir(exist_ok=True)
            path = path.rename(shared_directories[0] / name)
            os.pwrite(descriptor, b"data", 0)
            run_python_program(shared_cluster, program, f"/{shared_directories[0].name}/{name}")
            assert count_readable_bytes(descriptor) == 0


def test_sendfile_sees_the_write_of_another_mount(shared_directories):
    (shared_directories[1] / "file").write_bytes(b"old")
    with open_descriptor(shared_directories[0] / "file", os.O_RDONLY) as reader, \
            open_descriptor(shared_directories[1] / "file", os.O_WRONLY) as writer, \
            mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == b"old"
        for index in range(10):
            os.pwrite(writer, b"%03d" % index, 0)
            assert read_with_sendfile(reader) in (b"%03d" % index, None)
            assert mapping[:] == b"%03d" % index


def test_mounts_with_dirty_pages_do_not_wait_for_each_other(shared_directories):
    paths = [directory / "file" for directory in shared_directories]
    paths[0].write_bytes(bytes(2 * mmap.PAGESIZE))
    with open(paths[0], "r+b") as first, mmap.mmap(first.fileno(), 0) as first_mapping, \
            open(paths[1], "r+b") as second, mmap.mmap(second.fileno(), 0) as second_mapping:
        first_mapping[0], second_mapping[-1] = 1, 2
        start_time = time.monotonic()
        first_mapping.flush()
        second_mapping.flush()
        # A cycle of waits would last for metadata.watch_timeout_ms.
        assert time.monotonic() - start_time < 20
    assert paths[0].read_bytes() == b"\1" + bytes(2 * mmap.PAGESIZE - 2) + b"\2"


def test_page_faults_do_not_wait_for_the_appends_of_two_mounts(shared_directories):
    def append_beside_faults(directory):
        with open(directory / "file", "a+b", 0) as file, ThreadPoolExecutor(1) as executor, \
                mmap.mmap(file.fileno(), 1, prot=mmap.PROT_READ) as mapping:
            for _ in range(5):
                start_time, append = time.monotonic(), executor.submit(file.write, b"x")
                while not append.done():
                    assert mapping[:] == b"x"
                    time.sleep(0.0001)
                # A cycle of waits would last for metadata.watch_timeout_ms.
                assert append.result() == 1 and time.monotonic() - start_time < 19

    (shared_directories[0] / "file").write_bytes(b"x")
    join_processes(*[start_process(append_beside_faults, path) for path in shared_directories])


def test_size_is_current_after_a_page_write(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    remote.write_bytes(b"old")
    with open_descriptor(local, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = b"new"
        # Its update finds the page dirty.
        os.truncate(remote, 5)
        mapping.flush()
        os.truncate(remote, 10)
        assert count_readable_bytes(descriptor) == 10


def test_size_is_current_during_a_page_write(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    size = 16 << 20
    remote.touch()
    os.truncate(remote, size)
    with open_descriptor(local, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = b"x" * size
        os.truncate(remote, size + 1)
        assert count_readable_bytes(descriptor) == size + 1


def test_bytes_are_current_after_a_page_write(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    remote.write_bytes(b"..")
    with map_file(local) as (_, mapping), open_descriptor(remote, os.O_WRONLY) as writer:
        mapping[:1] = b"a"
        # Its update finds the page dirty. Another value would be a conflict.
        os.pwrite(writer, b".", 1)
        mapping.flush()
        assert mapping[:1] == b"a"
        os.pwrite(writer, b"c", 1)
        assert mapping[1:] == b"c"


def test_appends_of_another_mount_leave_earlier_dirty_pages_unwritten(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    local.write_bytes(bytes(mmap.PAGESIZE))

    def keeps_dirty_page(value):
        mapping[0] = value
        log.write(b"x")
        # This would wait for a page write that the append has started.
        mapping[1] = value
        return remote.read_bytes()[0] != value

    with map_file(local) as (_, mapping), open(remote, "ab", 0) as log:
        # The kernel's periodic writeback writes the page too.
        assert sum(map(keeps_dirty_page, range(1, 21))) >= 10


def test_mapping_has_the_appended_bytes_that_fstat_reports(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    remote.write_bytes(b"x" * mmap.PAGESIZE)
    with map_file(local) as (descriptor, mapping), open(remote, "ab", 0) as log:
        log.truncate(1)
        with repeat_in_background(lambda: log.write(b"x")):
            while (size := os.fstat(descriptor).st_size) < 150:
                assert mapping[size - 1:size] == b"x"


def truncate_file(descriptor, _):
    os.ftruncate(descriptor, 8)


def write_locked_records(descriptor, mapping):
    """Each record is a separate commit."""
    for offset in range(0, 8, 2):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
    mapping[::2] = b"xxxx"
    os.fsync(descriptor)


@pytest.mark.parametrize("change_file", [truncate_file, write_locked_records])
def test_asynchronous_reads_see_an_append_during_a_local_change(three_mounts, change_file):
    local, remote, watched, watcher_pid = three_mounts
    local.write_bytes(b"." * 8)
    with map_file(local) as (descriptor, mapping), open(remote, "ab", 0) as log, open(watched), \
            open_descriptor(local, os.O_RDONLY | os.O_DIRECT) as reader, \
            delay_change(watcher_pid, change_file, descriptor, mapping):
        for offset in (8, 8 + 2 * mmap.PAGESIZE):
            log.write(b"a" * 2 * mmap.PAGESIZE)
            assert count_readable_bytes(reader) == offset + 2 * mmap.PAGESIZE
            assert system_calls.read_with_aio(reader, 1, offset + mmap.PAGESIZE) == b"a"
            if system_calls.is_io_uring_available():
                assert system_calls.read_with_io_uring(reader, 1, offset + mmap.PAGESIZE) == b"a"
    assert local.read_bytes()[8:] == b"a" * 4 * mmap.PAGESIZE


def test_mapping_sees_an_overwrite_during_a_local_truncation(three_mounts):
    local, remote, watched, watcher_pid = three_mounts
    local.write_bytes(b"." * mmap.PAGESIZE)
    with map_file(local) as (descriptor, mapping), open(remote, "r+b", 0) as file, open(watched), \
            delay_change(watcher_pid, os.ftruncate, descriptor, mmap.PAGESIZE):
        # The update for this write lasts until the truncation returns.
        os.pwrite(file.fileno(), b"a", mmap.PAGESIZE)
        assert mapping[:1] == b"."
        file.write(b"b")
        assert mapping[:1] == b"b"


@pytest.mark.skipif(os.geteuid() != 0, reason="switching users needs root")
def test_new_owner_changes_the_mode_through_a_readable_descriptor(shared_directories):
    with open_descriptor(shared_directories[0] / "file", os.O_RDONLY | os.O_CREAT) as descriptor:
        os.chown(shared_directories[1] / "file", 5001, 5001)
        run_as_user(5001, lambda: os.fchmod(descriptor, 0o600))
    assert (shared_directories[1] / "file").stat().st_mode & 0o777 == 0o600


def write_until_acknowledged(descriptor, data):
    """Return the duration of the attempt that succeeded."""
    def attempt_write():
        start_time = time.monotonic()
        with contextlib.suppress(OSError):
            os.pwrite(descriptor, data, 0)
            return time.monotonic() - start_time

    return wait_until(attempt_write)


@pytest.fixture
def open_file_in_private_cluster(start_cluster):
    """A cluster with default timeouts, a reader on its first mount and a writer on its second."""
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1])
    with open_descriptor(cluster.mounts[1] / "file", os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(cluster.mounts[0] / "file", os.O_RDONLY) as reader:
        write_until_acknowledged(writer, b"x")
        yield cluster, reader, writer


def read_during_pause(reader, writer, process_ids):
    """Return the data of an AIO read that starts after an acknowledged write."""
    fcntl.fcntl(reader, fcntl.F_SETFL, os.O_DIRECT)
    with ThreadPoolExecutor(1) as executor:
        with contextlib.ExitStack() as stack:
            for process_id in process_ids:
                stack.enter_context(pause_mount(process_id))
            assert write_until_acknowledged(writer, b"data") < 2
            read = executor.submit(system_calls.read_with_aio, reader, 3, 1)
            time.sleep(0.5)
        data = read.result(60)
    wait_until(lambda: system_calls.read_with_aio(reader, 3, 1) == b"ata", MAX_UPDATE_SECONDS)
    return data


def test_paused_mount_does_not_report_the_old_size(open_file_in_private_cluster):
    cluster, reader, writer = open_file_in_private_cluster
    assert read_during_pause(reader, writer, [cluster.get_pid(0, "client")]) == b"ata"
    assert os.lseek(reader, 0, os.SEEK_END) == 4
    with open_descriptor(cluster.mounts[0] / "file", os.O_WRONLY | os.O_APPEND) as appender:
        os.write(appender, b"!")
        assert os.lseek(appender, 0, os.SEEK_CUR) == 5


def test_calls_that_start_during_a_pause_get_the_exact_size(open_file_in_private_cluster):
    cluster, reader, _ = open_file_in_private_cluster

    def append_byte():
        with open_descriptor(cluster.mounts[0] / "file", os.O_WRONLY | os.O_APPEND) as appender:
            os.write(appender, b"!")
            return os.lseek(appender, 0, os.SEEK_CUR)

    with ThreadPoolExecutor(2) as executor:
        with pause_mount(cluster.get_pid(0, "client")):
            seek = executor.submit(os.lseek, reader, 0, os.SEEK_END)
            append = executor.submit(append_byte)
            time.sleep(1)
        assert seek.result(60) in (1, 2) and append.result(60) == 2


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="fuse_direct_IO trusts the kernel's size")
def test_mount_that_is_paused_with_its_watchdog_does_not_report_the_old_size(
    open_file_in_private_cluster
):
    cluster, reader, writer = open_file_in_private_cluster
    pid = cluster.get_pid(0, "client")
    child_ids = [int(child_id) for path in Path(f"/proc/{pid}/task").glob("*/children")
                 for child_id in path.read_text().split()]
    data = read_during_pause(reader, writer, [*child_ids, pid])
    check_known_issue(data == b"ata", "an AIO read ended at the old size")


def slow_down_first_mount(cluster):
    process_id = cluster.get_pid(0, "client")

    def pause_reader():
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.08)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.01)

    return repeat_in_background(pause_reader)


def test_slow_mount_does_not_report_the_old_size(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1],
                            settings=LONG_TIMEOUT_SETTINGS | {"metadata.watch_timeout_ms": 1000})
    stale_count = 0
    with open_descriptor(cluster.mounts[1] / "file", os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(cluster.mounts[0] / "file", os.O_RDONLY) as reader, \
            slow_down_first_mount(cluster):
        for size in range(1, 41):
            write_until_acknowledged(writer, bytes(size))
            stale_count += count_readable_bytes(reader) != size
    # On an overloaded machine, a single update can exceed the timeout.
    assert stale_count == 0 or sum_counter(cluster, "metadata_watch_timeouts_total") > 0


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="an append is slower than predicted")
def test_concurrent_appends_beside_a_slow_reader_meet_the_deadline(open_file_in_private_cluster):
    cluster, _, writer = open_file_in_private_cluster
    fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)
    with slow_down_first_mount(cluster), ThreadPoolExecutor(64) as executor:
        seconds = max(executor.map(write_until_acknowledged, [writer] * 64, [b"x"] * 64))
    assert seconds <= 4
    check_known_issue(seconds <= 2, f"an append took {seconds:.2f} s")


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_nodes"])
def test_size_is_current_after_a_leader_failure(open_file_in_private_cluster, fault):
    cluster, reader, writer = open_file_in_private_cluster
    getattr(cluster, fault)(cluster.get_leader_indexes()[:1])
    write_until_acknowledged(writer, b"data")
    assert count_readable_bytes(reader) == 4


def test_open_refreshes_a_writable_mapping_after_a_leader_failure(open_file_in_private_cluster):
    cluster, _, writer = open_file_in_private_cluster
    path = cluster.mounts[0] / "file"
    with open_descriptor(path, os.O_RDWR) as descriptor, \
            mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"x"
        # Unlike a kill, this closes no connection.
        cluster.pause_nodes(cluster.get_leader_indexes()[:1])
        write_until_acknowledged(writer, b"y")
        assert path.read_bytes() == b"y"
        assert mapping[:] == b"y"


def read_counter(metrics_address, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{metrics_address}/metrics", timeout=30) as response:
        return sum(float(line.split()[-1]) for line in response.read().decode().splitlines()
                   if line.startswith(f"quorumfs_{name}"))


def sum_counter(cluster, name):
    return sum(read_counter(address, name) for address in list_metrics_addresses(cluster))


def test_mount_that_has_timed_out_loses_its_next_session_too(start_cluster):
    """Otherwise it would not register again after a notification that is lost."""
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1],
                            settings=LONG_TIMEOUT_SETTINGS | {"metadata.watch_timeout_ms": 100})
    process_id = cluster.get_pid(0, "client")
    for index in range(4):
        with open_descriptor(cluster.mounts[1] / str(index), os.O_WRONLY | os.O_CREAT) as writer, \
                open_descriptor(cluster.mounts[0] / str(index), os.O_RDONLY) as reader:
            with pause_mount(process_id):
                write_until_acknowledged(writer, b"x")
            wait_until(lambda: count_readable_bytes(reader) == 1)
    assert sum_counter(cluster, "metadata_watch_timeouts_total") >= 3


def test_size_is_current_after_the_leader_exits(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1],
                            settings=LONG_TIMEOUT_SETTINGS)
    with open_descriptor(cluster.mounts[1] / "file", os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(cluster.mounts[0] / "file", os.O_RDONLY) as reader:
        for size, signal_number in enumerate([signal.SIGKILL, signal.SIGTERM], 1):
            process_id = cluster.get_pid(cluster.get_leader_indexes()[0])
            os.kill(process_id, signal_number)
            wait_until(lambda: not has_active_thread(process_id))
            write_until_acknowledged(writer, bytes(size))
            assert count_readable_bytes(reader) == size


def test_size_is_current_after_the_leader_is_paused(start_cluster):
    # The election and the new leader's wait for watches end before the reader's next renewal.
    settings = LONG_TIMEOUT_SETTINGS | {"metadata.watch_timeout_ms": 2500,
                                        "replication.election_timeout_ms": 1000}
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--partitions", 1],
                            settings=settings)
    with open_descriptor(cluster.mounts[1] / "file", os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(cluster.mounts[0] / "file", os.O_RDONLY) as reader:
        leader_indexes = cluster.get_leader_indexes()[:1]
        # The reader's acknowledgement renews its session.
        os.fchmod(writer, 0o600)
        cluster.pause_nodes(leader_indexes)
        write_until_acknowledged(writer, b"data")
        assert count_readable_bytes(reader) == 4


def reset_connections(pid, node_address):
    """Return the number of TCP connections from the process to the node that were reset."""
    sockets = subprocess.check_output(["ss", "-Htnp", "dst", node_address], text=True, timeout=60)
    addresses = [line.split()[3:5] for line in sockets.splitlines() if f"pid={pid}," in line]
    return sum(bool(subprocess.run(["ss", "-HtK", "src", local, "dst", remote], timeout=60,
                                   capture_output=True).stdout) for local, remote in addresses)


def test_mount_that_has_reconnected_is_notified(shared_cluster, shared_directories):
    """The changes of another file reopen the connection before the mount notices its end."""
    reader_directory, writer_directory = shared_directories
    with open_descriptor(writer_directory / "log", os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(reader_directory / "other", os.O_WRONLY | os.O_CREAT) as other, \
            open_descriptor(reader_directory / "log", os.O_RDONLY) as reader, \
            repeat_in_background(lambda: os.pwrite(other, b"x", 0)):
        timeout_count = sum_counter(shared_cluster, "metadata_watch_timeouts_total")
        status = shared_cluster.get_report("status")
        leader = status["partitions"][os.fstat(reader).st_ino & PARTITION_MASK]["leader"]
        address = next(node["address"] for node in status["nodes"] if node["name"] == leader)
        for size in range(1, 6):
            if reset_connections(shared_cluster.get_pid(0, "client"), address) == 0:
                pytest.skip("ss cannot reset a connection")
            os.ftruncate(writer, size)
            assert count_readable_bytes(reader) == size
            assert sum_counter(shared_cluster, "metadata_watch_timeouts_total") == timeout_count

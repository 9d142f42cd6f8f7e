"""A mount with -o hard during outages."""

import errno
import fcntl
import os
import resource
import signal

import pytest

from history_checker import system_calls
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, join_processes, open_descriptor, start_process,
)

# Longer than a write's 2 s and the retries of a buffered write on a default mount.
OUTAGE_SECONDS = 13
APPEND_FLAGS = os.O_RDWR | os.O_CREAT | os.O_APPEND


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, settings={"client.operation_timeout_ms": 3000})


def start_calls_in_outage(cluster, mount_point, calls, should_lock=False):
    """Pause all nodes, and run each call in a process, on a descriptor of the file of its name."""
    barrier = FORK_CONTEXT.Barrier(len(calls) + 1, timeout=60)

    def run_call(name):
        with open_descriptor(mount_point / name, APPEND_FLAGS) as descriptor:
            os.write(descriptor, b"before ")
            os.fsync(descriptor)
            if should_lock:
                fcntl.lockf(descriptor, fcntl.LOCK_EX)
            barrier.wait()
            barrier.wait()
            calls[name](descriptor)

    processes = [start_process(run_call, name) for name in calls]
    barrier.wait()
    cluster.pause_nodes(range(14))
    barrier.wait()
    return processes


@pytest.mark.parametrize("options", ["hard", "hard,writeback"])
def test_calls_wait_for_the_end_of_an_outage_and_apply_once(cluster, options):
    data = os.urandom((2 << 20) + 100)

    def read_file(descriptor):
        assert os.pread(descriptor, 100, 0) == b"before "

    with add_mount(cluster, "-o", options) as (mount_point, _):
        processes = start_calls_in_outage(cluster, mount_point, {
            "write": lambda descriptor: os.write(descriptor, data),
            "aio": lambda descriptor: system_calls.write_with_aio(descriptor, data, 0),
            "read": read_file,
            "lock": lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX),
            "truncate": lambda descriptor: os.ftruncate(descriptor, 2),
            "mkdir": lambda _: (mount_point / "directory").mkdir(),
            "rename": lambda _: (mount_point / "rename").rename(mount_point / "renamed"),
        })
        processes[0].join(OUTAGE_SECONDS)
        assert all(process.is_alive() for process in processes)
        cluster.resume_nodes(range(14))
        join_processes(*processes)
        for name in ("write", "aio"):
            assert (mount_point / name).read_bytes() == b"before " + data
        assert (mount_point / "truncate").read_bytes() == b"be"
        assert (mount_point / "renamed").exists() and (mount_point / "directory").is_dir()


@pytest.mark.parametrize("options", ["hard", "hard,writeback"])
def test_callers_are_killable_during_an_outage(cluster, options):
    def write_and_sync(descriptor):
        os.write(descriptor, b"data")
        os.fsync(descriptor)

    with add_mount(cluster, "-o", options) as (mount_point, _):
        processes = start_calls_in_outage(cluster, mount_point, {
            "close": lambda descriptor: os.write(descriptor, b"data"),
            "fsync": write_and_sync,
            "aio": lambda descriptor: system_calls.write_with_aio(descriptor, b"data", 0),
            "read": lambda descriptor: os.pread(descriptor, 100, 0),
            "aio_read": lambda descriptor: system_calls.read_with_aio(descriptor, 100, 0),
            "lock": lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX),
            "mkdir": lambda _: (mount_point / "directory").mkdir(),
        }, should_lock=True)
        processes[0].join(4)
        for process in processes:
            process.kill()
        for process in processes:
            process.join(5)
            assert process.exitcode == -signal.SIGKILL
        cluster.resume_nodes(range(14))
        with open_descriptor(mount_point / "close", os.O_RDWR) as descriptor:
            join_processes(start_process(fcntl.lockf, descriptor, fcntl.LOCK_EX))


def test_every_fatal_signal_ends_a_waiting_write(cluster):
    def write_with_sigint_handler(descriptor):
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        for signal_number in (signal.SIGQUIT, signal.SIGABRT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_DFL)
        signal.signal(signal.SIGINT, lambda *_: None)
        os.write(descriptor, b"data")

    names = ["SIGQUIT", "SIGABRT", "SIGINT SIGTERM"]
    with add_mount(cluster, "-o", "hard") as (mount_point, _):
        calls = dict.fromkeys(names, write_with_sigint_handler)
        processes = start_calls_in_outage(cluster, mount_point, calls)
        for name, process in zip(names, processes):
            for signal_name in name.split():
                process.join(1)
                os.kill(process.pid, signal.Signals[signal_name])
            process.join(5)
            assert process.exitcode == -signal.Signals[signal_name]


def test_write_to_a_deleted_file_fails_while_storage_is_unavailable(cluster):
    with add_mount(cluster, "-o", "hard") as (mount_point, _), \
            open_descriptor(mount_point / "file", APPEND_FLAGS) as descriptor:
        def write_and_expect_failure():
            with expect_errno(errno.ESTALE):
                os.write(descriptor, b"data")

        cluster.pause_nodes(range(11, 14))
        process = start_process(write_and_expect_failure)
        try:
            process.join(3)
            assert process.is_alive()
            (cluster.mounts[0] / "file").unlink()
            join_processes(process, timeout=5)
        finally:
            cluster.resume_nodes(range(11, 14))

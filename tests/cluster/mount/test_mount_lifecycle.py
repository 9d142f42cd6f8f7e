"""Starting and stopping a mount, and its behaviour while the cluster is away."""

import errno
import os
import re
import shlex
import signal
import subprocess
import time

import pytest

from local_cluster import BINARY, REPOSITORY_DIRECTORY, kill_process, wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, is_process_running, join_processes, open_descriptor,
    start_process,
)


def try_write(descriptor, data):
    try:
        return os.pwrite(descriptor, data, 0)
    except OSError as error:
        assert error.errno in (errno.EIO, errno.ETIMEDOUT)
        return 0


def test_invalid_arguments_are_refused_with_their_cause(shared_cluster, tmp_path):
    (tmp_path / "file").touch()
    for arguments, expected_text in [
        ([tmp_path / "absent"], "No such file or directory"),
        ([tmp_path / "file"], "is not a directory"),
        ([tmp_path, "-o", "writback"], "unknown mount option 'writback'"),
        ([tmp_path, "--log-file", tmp_path / "log"], "is below the mount point"),
        ([tmp_path, "--log-file", tmp_path.with_name("absent") / "log"], "absent/log"),
        ([shared_cluster.mounts[0]], "is mounted already"),
    ]:
        result = shared_cluster.run_command("mount", *arguments, check=False)
        assert result.returncode == 1 and expected_text in result.stderr
        assert not os.path.ismount(tmp_path)


def test_read_only_mount_refuses_changes(shared_cluster):
    with add_mount(shared_cluster, "-o", "ro") as (mount_point, _), expect_errno(errno.EROFS):
        (mount_point / "file").touch()


def test_termination_unmounts_while_a_file_is_open(shared_cluster, shared_directories):
    directory = shared_directories[0]
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, pid):
        descriptor = os.open(mount_point / directory.name / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"x" * 10_000_000)
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(pid))
        assert os.listdir(mount_point) == []
        with expect_errno(errno.ENOTCONN):
            os.close(descriptor)
    assert (directory / "file").stat().st_size == 10_000_000


def test_foreground_mount_exits_when_unmounted(shared_cluster, tmp_path):
    process = subprocess.Popen(
        [BINARY, "mount", "--foreground", "--config", shared_cluster.config_path, tmp_path])
    try:
        wait_until(lambda: os.path.ismount(tmp_path))
        subprocess.run(["fusermount3", "-u", tmp_path], check=True)
        assert process.wait(30) == 0
    finally:
        process.terminate()


def is_mount_unit_ready(mount_point):
    """Run the unit's ExecStartPost. Without MAINPID, it checks the mount point only once."""
    unit = (REPOSITORY_DIRECTORY / "packaging/quorumfs-mount@.service").read_text()
    command = re.search("^ExecStartPost=(.*) %f", unit, re.MULTILINE)[1].replace("$$", "$")
    return subprocess.run([*shlex.split(command), mount_point], env={}).returncode == 0


def test_dead_mount_is_replaced(shared_cluster, shared_directories):
    with add_mount(shared_cluster) as (mount_point, pid):
        kill_process(pid)
        assert not is_mount_unit_ready(mount_point)
        shared_cluster.run_command(
            "mount", mount_point, "--pid-file", mount_point.with_suffix(".pid"))
        assert is_mount_unit_ready(mount_point)
        assert (mount_point / shared_directories[0].name).is_dir()


# Without a partition, nothing proves that a sent write under a lease will not be recovered.
OUTAGE_ERRORS = [(False, [errno.EIO]), (True, [errno.EIO, errno.ETIMEDOUT])]


@pytest.mark.parametrize("uses_leases, expected_errors", OUTAGE_ERRORS)
def test_open_file_survives_a_restart_of_every_node(start_cluster, uses_leases, expected_errors):
    cluster = start_cluster(node_count=14, settings={"client.use_write_leases": uses_leases})
    mount_pid = cluster.get_pid(0, role="client")
    with open_descriptor(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.write(descriptor, b"before")
        cluster.kill_nodes(range(14))
        with expect_errno(*expected_errors):
            os.write(descriptor, b" refused")
        cluster.start()
        assert os.pread(descriptor, 100, 0) == b"before"
        wait_until(lambda: try_write(descriptor, b"after!"))
        assert os.pread(descriptor, 100, 0) == b"after!"
    assert cluster.get_pid(0, role="client") == mount_pid


@pytest.mark.parametrize("uses_leases, expected_errors", OUTAGE_ERRORS)
def test_queued_writers_fail_in_time_and_readers_are_killable_during_an_outage(
        start_cluster, uses_leases, expected_errors):
    cluster = start_cluster(node_count=14, settings={
        "client.operation_timeout_ms": 600_000, "client.use_write_leases": uses_leases})
    unknown_count = FORK_CONTEXT.Value("i")
    is_reading = FORK_CONTEXT.Event()

    def append_and_expect_failure():
        start_time = time.monotonic()
        with expect_errno(*expected_errors):
            try:
                os.write(descriptor, b"failed")
            except TimeoutError:
                with unknown_count.get_lock():
                    unknown_count.value += 1
                raise
        assert time.monotonic() - start_time < 2

    def read_file():
        signal.signal(signal.SIGUSR1, lambda *_: None)
        is_reading.set()
        os.pread(descriptor, 100, 0)

    flags = os.O_RDWR | os.O_CREAT | os.O_APPEND
    with open_descriptor(cluster.mounts[0] / "file", flags) as descriptor:
        os.write(descriptor, b"before")
        cluster.pause_nodes(range(14))
        join_processes(*[start_process(append_and_expect_failure) for _ in range(16)])

        reader = start_process(read_file)
        assert is_reading.wait(30)
        for signal_number in (signal.SIGUSR1, signal.SIGKILL):
            reader.join(0.3)
            assert reader.is_alive()
            os.kill(reader.pid, signal_number)
        reader.join(10)
        assert reader.exitcode == -signal.SIGKILL

        cluster.resume_nodes(range(14))
        wait_until(lambda: try_write(descriptor, b" after"))
        assert os.pread(descriptor, 200, 0) in [
            b"before" + count * b"failed" + b" after" for count in range(unknown_count.value + 1)]


def test_callers_queued_on_a_directory_do_not_time_out_one_by_one(start_cluster):
    timeout_ms = 3500
    cluster = start_cluster(node_count=14, settings={"client.operation_timeout_ms": timeout_ms})
    # The directory's permissions stay cached, so that the callers get as far as its lock.
    with add_mount(cluster, "-o", "attribute_timeout_ms=600000") as (mount_point, _):
        mount_point.stat()
        cluster.pause_nodes(range(14))

        def create_and_expect_failure(index):
            with expect_errno(errno.EIO):
                (mount_point / str(index)).mkdir()

        start_time = time.monotonic()
        join_processes(*[start_process(create_and_expect_failure, index) for index in range(8)])
        assert time.monotonic() - start_time < 4 * timeout_ms / 1000
        cluster.resume_nodes(range(14))
